"""The deployment's record of the certificate authorities that its runs' directories have given to phones.

Each directory has its own `authority.pem`, so only the store can show that one of them is out of date.
"""

import hashlib

import msgspec

from splittune.errors import ConfigurationError
from splittune.ledger.client import Ledger
from splittune.protocol.manifest import PhoneBundle, split_certificates

_REMOVED_KEY_PREFIX = "removed-authority/"


def record_authorities(ledger: Ledger, bundle: PhoneBundle) -> None:
    """Record which authorities the bundle's directory has removed or added since its last call."""
    key, digests = f"authorities/{bundle.run_id.hex()}", _hash_authorities(bundle)
    stored = ledger.read_metadata().get(key)
    previous_digests = msgspec.msgpack.decode(stored, type=set[str]) if stored else digests
    for digest in sorted(previous_digests ^ digests):
        ledger.write_metadata(_REMOVED_KEY_PREFIX + digest, None if digest in digests else b"")
    ledger.write_metadata(key, msgspec.msgpack.encode(sorted(digests)))


def require_current_authorities(ledger: Ledger, bundle: PhoneBundle) -> None:
    if ledger.read_metadata().keys() & {_REMOVED_KEY_PREFIX + digest for digest in _hash_authorities(bundle)}:
        raise ConfigurationError(
            f"{bundle.directory / 'authority.pem'} has an authority that was removed in another run's "
            "directory. Copy phone/authority.pem, server/certificate.pem and server/key.pem from there"
        )


def _hash_authorities(bundle: PhoneBundle) -> set[str]:
    return {hashlib.sha256(pem.encode()).hexdigest() for pem in split_certificates(bundle.authority_pem)}
