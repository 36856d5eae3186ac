"""The time behind the alert `SplittuneCertificateExpires`."""

import datetime
import time

import pytest

from splittune.run import certificates
from splittune.run.certificates import compute_expiry_time, create_authority, issue_server_certificate


def call_with_lifetime(day_count, function, *arguments):
    create_builder = certificates._create_builder
    with pytest.MonkeyPatch.context() as patch:
        lifetime = datetime.timedelta(days=day_count)
        patch.setattr(certificates, "_create_builder", lambda *values: create_builder(*values[:3], lifetime))
        return function(*arguments)


@pytest.mark.parametrize(("authority_days", "certificate_days"), [(10, 300), (300, 10)])
def test_expiry_time_is_the_earliest_on_the_path_to_the_authority(tmp_path, authority_days, certificate_days):
    authority = call_with_lifetime(authority_days, create_authority)
    unused_pem, _ = call_with_lifetime(1, create_authority)
    pem, _ = call_with_lifetime(certificate_days, issue_server_certificate, *authority, ["localhost"])
    (path := tmp_path / "certificate.pem").write_text(f"# {unused_pem}{pem}")
    remaining_seconds = compute_expiry_time(path, unused_pem + authority[0]) - time.time()
    assert round(remaining_seconds / 86400) == 10
