"""Keeps the files that the operator gives to phones consistent, and free of private keys."""

import dataclasses

from splittune.errors import ConfigurationError
from splittune.files import read_text_file, replace_file
from splittune.protocol.enrolment_file import (
    decode_enrolment_file,
    encode_enrolment_file,
    read_enrolment_file,
    write_enrolment_file,
)
from splittune.run.certificates import require_loadable_authority
from splittune.run.directory import RunDirectory

_KEY_MARKER = "PRIVATE KEY-----"


def read_package_urls(run: RunDirectory) -> tuple[str, ...]:
    """A run of release 0.1.0 has no `enrolment.json`."""
    return read_enrolment_file(run.enrolment_path).package_urls if run.enrolment_path.exists() else ()


def update_enrolment_file(run: RunDirectory) -> None:
    """Write `enrolment.json` from `phone/`, unless phones could not use the result."""
    require_loadable_authority(run.bundle.authority_pem)
    content = encode_enrolment_file(run.bundle, read_package_urls(run))
    decode_enrolment_file(content.decode(), f"the enrolment file for {run.phone_path}")
    replace_file(run.enrolment_path, content)


def synchronize_authority(run: RunDirectory) -> list[str]:
    """Leave only the certificates of `phone/authority.pem` in it and in `enrolment.json`. Return warnings.

    A server's run directory may be read-only, so a failure is a warning too.
    """
    certificates = run.bundle.authority_pem
    authority_path = run.phone_path / "authority.pem"
    warnings = []
    try:
        authority_text = read_text_file(authority_path)
        enrolment = read_enrolment_file(run.enrolment_path) if run.enrolment_path.exists() else None
        texts = {authority_text, enrolment.authority_pem if enrolment else ""}
        if texts_with_keys := [text for text in texts if _KEY_MARKER in text]:
            warnings.append(
                f"The files for phones in {run.path} held a private key, so every phone that got them has "
                "it. Change the certificate authority."
            )
            _save_removed_keys(run, texts_with_keys)
            warnings.append(f"The key is now in {run.removed_keys_path}.")
        if _KEY_MARKER in authority_text:
            replace_file(authority_path, certificates.encode())
        if enrolment and enrolment.authority_pem != certificates:
            require_loadable_authority(certificates)
            bundle = dataclasses.replace(enrolment.create_bundle(run.phone_path), authority_pem=certificates)
            write_enrolment_file(run.enrolment_path, bundle, enrolment.package_urls)
            warnings.append(f"{run.enrolment_path} now matches {authority_path}. Give it to phones again.")
    except (OSError, ConfigurationError) as error:
        warnings.append(f"cannot update {authority_path} or {run.enrolment_path}: {error}")
    return warnings


def _save_removed_keys(run: RunDirectory, texts: list[str]) -> None:
    """The operator may have no other copy of the keys."""
    path = run.removed_keys_path
    path.parent.mkdir(mode=0o700, exist_ok=True)
    saved_texts = [read_text_file(path)] if path.exists() else []
    replace_file(path, "\n".join([*saved_texts, *texts]).encode())
