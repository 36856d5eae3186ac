"""The rotations of a deployment's secrets. No value here is enough to authenticate or to sign."""

import enum

import msgspec


class SecretKind(enum.StrEnum):
    ADMIN_SECRET = "admin-secret"
    """Its values are SHA-256 hashes, as are those of `ENROLMENT_SECRET`."""
    ENROLMENT_SECRET = "enrolment-secret"
    SIGNING_KEY = "signing-key"
    """Its values are salts for the key in `server.json`."""
    TOKEN_KEY = "token-key"
    """Its values are Ed25519 public keys. Once there is one, a new phone needs an enrolment token."""


class Rotation(msgspec.Struct, frozen=True, array_like=True):
    kind: SecretKind
    value: bytes
    keeps_previous: bool = False
    """Whether the values that were valid before stay valid."""
