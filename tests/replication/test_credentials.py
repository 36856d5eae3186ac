import pytest
from cryptography import x509
from cryptography.exceptions import InvalidSignature
from psycopg.conninfo import conninfo_to_dict

from splittune.errors import ConfigurationError
from splittune.replication.credentials import build_store_url, write_tls_files
from splittune.replication.settings import MemberSettings, parse_address

SECRET = "s" * 32


def create_settings(directory, address="a", peers=("b", "c"), secret=SECRET):
    directory.mkdir(exist_ok=True)
    return MemberSettings(
        address=parse_address(address),
        peers=tuple(map(parse_address, peers)),
        directory=directory,
        secret=secret,
    )


def test_url_names_all_members_in_any_order_and_hides_the_secret():
    members = [parse_address(text) for text in ("C", " a:6000", "10.0.0.2")]
    parameters = conninfo_to_dict(build_store_url(members, SECRET))
    assert build_store_url(members, SECRET) == build_store_url(members[::-1], SECRET)
    assert (parameters["host"], parameters["port"]) == ("10.0.0.2,a,c", "5440,6000,5440")
    assert parameters["target_session_attrs"] == "read-write"
    assert SECRET not in build_store_url(members, SECRET)


def test_members_trust_each_other_only_with_the_same_secret(tmp_path):
    first = write_tls_files(create_settings(tmp_path / "a"))
    second = write_tls_files(create_settings(tmp_path / "b", "b", ("c", "a")))
    foreign = write_tls_files(create_settings(tmp_path / "c", "c", ("a", "b"), secret="t" * 32))
    authority = x509.load_pem_x509_certificate(first.authority.read_bytes())
    x509.load_pem_x509_certificate(second.certificate.read_bytes()).verify_directly_issued_by(authority)
    with pytest.raises(InvalidSignature):
        x509.load_pem_x509_certificate(foreign.certificate.read_bytes()).verify_directly_issued_by(authority)
    assert first.key.stat().st_mode & 0o077 == 0


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ({"peers": ("b",)}, "peers is"),
        ({"peers": ("a", "b")}, "peers is"),
        ({"address": "a:port"}, "HOST:PORT"),
        ({"address": "a:65533"}, "port is 65533"),
        ({"address": "a b"}, "host is 'a b'"),
        ({"secret": "short"}, "secret has 5 characters"),
    ],
)
def test_invalid_settings_are_named(tmp_path, arguments, message):
    with pytest.raises(ConfigurationError, match=message):
        create_settings(tmp_path, **arguments)
