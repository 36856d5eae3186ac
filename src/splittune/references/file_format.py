"""The encrypted form of one reference.

File: magic and format version (4 bytes), nonce (12), AES-256-GCM ciphertext, tag (16).
Plaintext: the MessagePack array [links, digest, derived]. Associated data: magic, phone ID and batch ID.
"""

import hmac
import os

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from splittune.codec.interface import Reference
from splittune.references.chain import compute_chain_digest

_MAGIC = b"STR\x01"
_NONCE_BYTES = 12
_HEADER_BYTES = len(_MAGIC) + _NONCE_BYTES
_CHUNK_BYTES = 1 << 18
_PLAINTEXT_ENCODER = msgspec.msgpack.Encoder()
_PLAINTEXT_DECODER = msgspec.msgpack.Decoder(tuple[tuple[bytes, ...], bytes, bytes])


def _derive_key(key: bytes) -> bytes:
    return hmac.digest(key, b"splittune reference file", "sha256")


def _build_associated_data(phone_id: bytes, batch_id: bytes) -> bytes:
    return _MAGIC + msgspec.msgpack.encode((phone_id, batch_id))


def encrypt_reference(reference: Reference, phone_id: bytes, batch_id: bytes, key: bytes) -> bytearray:
    """It encrypts in place, because a phone has no memory for several copies of a merged page."""
    nonce = os.urandom(_NONCE_BYTES)
    content = bytearray(_MAGIC + nonce)
    _PLAINTEXT_ENCODER.encode_into((reference.links, reference.digest, reference.derived), content, -1)
    encryptor = Cipher(algorithms.AES(_derive_key(key)), modes.GCM(nonce)).encryptor()
    encryptor.authenticate_additional_data(_build_associated_data(phone_id, batch_id))
    for start in range(_HEADER_BYTES, len(content), _CHUNK_BYTES):
        content[start : start + _CHUNK_BYTES] = encryptor.update(content[start : start + _CHUNK_BYTES])
    content += encryptor.finalize() + encryptor.tag
    return content


def decrypt_reference(
    content: bytes, phone_id: bytes, batch_id: bytes, root_digest: bytes, key: bytes
) -> Reference | None:
    """Return None if `content` is corrupt, or has another format version, key, phone, batch or root."""
    if len(content) < _HEADER_BYTES or not content.startswith(_MAGIC):
        return None
    nonce = content[len(_MAGIC) : _HEADER_BYTES]
    ciphertext = memoryview(content)[_HEADER_BYTES:]
    try:
        plaintext = AESGCM(_derive_key(key)).decrypt(
            nonce, ciphertext, _build_associated_data(phone_id, batch_id)
        )
    except InvalidTag:
        return None
    links, digest, derived = _PLAINTEXT_DECODER.decode(plaintext)
    return Reference(links, digest, derived) if compute_chain_digest(root_digest, links) == digest else None
