"""The kinds of store that a URL can name. No error quotes a URL, which may contain a password."""

import contextlib
import enum
import os
import re
from pathlib import Path
from urllib.parse import unquote

from splittune.errors import ConfigurationError

FILE_PREFIX = "file:"
SQLITE_PREFIX = "sqlite:///"
REPLICAS_PREFIX = "splittune://"

# What `splittune store` wrote to its file `url` while its members were PostgreSQL servers.
_FORMER_REPLICAS_PATTERN = re.compile(
    r"postgresql://splittune:(?P<password>[0-9a-f]{48})@(?P<hosts>[^,/]+,[^,/]+,[^,/]+)/splittune"
    r"\?target_session_attrs=read-write&sslmode=require&channel_binding=require(&.*)?"
)
_REPLICAS_PATTERN = re.compile(REPLICAS_PREFIX + r"(?P<password>[0-9a-f]{48})@(?P<hosts>[^/?]+)/?")


class StoreKind(enum.Enum):
    DIRECTORY = enum.auto()
    BUCKET = enum.auto()
    POSTGRESQL = enum.auto()
    REPLICAS = enum.auto()


def get_store_kind(url: str) -> StoreKind:
    """Raises ConfigurationError if `url` names no store."""
    if _split_path(url)[1]:
        return StoreKind.DIRECTORY
    if re.match(r"(s3|gs|az)://[^/?]", url):
        return StoreKind.BUCKET
    if url.startswith(REPLICAS_PREFIX) or _FORMER_REPLICAS_PATTERN.fullmatch(url):
        return StoreKind.REPLICAS
    if url.startswith(("postgresql://", "postgres://")):
        return StoreKind.POSTGRESQL
    raise ConfigurationError(
        "the store url must be file:PATH, s3://BUCKET/PREFIX (or gs://, az://), "
        "postgresql://USER@HOSTS/DATABASE, or the content of the file `url` that `splittune store` writes"
    )


def require_reference_url(url: str) -> None:
    with contextlib.suppress(ConfigurationError):
        if get_store_kind(url) is not StoreKind.POSTGRESQL and Path(_split_path(url)[1] or "/").is_absolute():
            return
    raise ConfigurationError(
        "store.reference_url must be file:PATH with an absolute path, s3://BUCKET/PREFIX (or gs://, az://), "
        "or the content of the file `url` that `splittune store` writes"
    )


def require_literal_path(url: str, base_directory: Path) -> None:
    """Refuse a new store whose path is probably meant to be expanded or decoded, which it never is."""
    path = _split_path(url)[1]
    if (path.startswith("~") or unquote(path) != path) and not (base_directory / path).exists():
        raise ConfigurationError(
            f"the path {path} is taken literally, with its ~ and % characters; write the "
            "directory's absolute path without escapes, or create it first if that is its name"
        )


def parse_location(location: str, base_directory: Path) -> str:
    """Return the absolute URL of a directory or a store's URL."""
    if "://" not in location and not location.startswith(FILE_PREFIX):
        if re.match(r"[^/]+:(/|~|$)", location):
            raise ConfigurationError(
                f"the location begins with {location.partition(':')[0]}: and is no store's URL; write "
                "s3://BUCKET/PREFIX for a bucket, or begin a directory's path with ./"
            )
        location = FILE_PREFIX + re.sub("^/+", "/", location)
    require_literal_path(location, base_directory)
    return resolve_store_url(location, base_directory)


def resolve_store_url(url: str, base_directory: Path) -> str:
    """Return `url` with an absolute path, if it has a path that is relative to `base_directory`."""
    prefix, path = _split_path(url)
    directory = base_directory.resolve()
    # The directory need not exist yet, and each spelling of a store's path must give one name.
    while path.startswith("../"):
        directory, path = directory.parent, path.removeprefix("../")
    return f"{prefix}{directory / path}" if path else url


def rebase_store_url(url: str, old_directory: Path, new_directory: Path) -> str:
    """Return the URL that names from `new_directory` the store that `url` names from `old_directory`."""
    prefix, path = _split_path(url)
    if not path or Path(path).is_absolute():
        return url
    return prefix + os.path.relpath((old_directory / path).resolve(), new_directory.resolve())


def get_store_directory(url: str) -> Path:
    """Return the directory of a `file:` or `sqlite:` URL. The latter's is beside the file that it names."""
    prefix, path = _split_path(url)
    return Path(f"{path}.objects" if prefix == SQLITE_PREFIX else path).absolute()


def parse_replicas_url(url: str) -> tuple[str, list[str]]:
    """Return the password, and each replica as `HOST` or `HOST:PORT`."""
    match = _REPLICAS_PATTERN.fullmatch(url) or _FORMER_REPLICAS_PATTERN.fullmatch(url)
    if match is None:
        raise ConfigurationError(
            f"the store url must be {REPLICAS_PREFIX}PASSWORD@HOST,HOST,HOST with a password of 48 "
            "hexadecimal digits; copy it from the file `url` in a replica's state directory"
        )
    return match["password"], match["hosts"].split(",")


def _split_path(url: str) -> tuple[str, str]:
    """Return the scheme and the path, which is taken literally. Both are empty if `url` has no path."""
    if url.startswith(SQLITE_PREFIX):
        return SQLITE_PREFIX, url.removeprefix(SQLITE_PREFIX)
    # In `file://HOST/PATH`, the first segment would be mistaken for a directory.
    if match := re.fullmatch(r"file:(?://(?=/)|(?!//))(.*)", url, re.DOTALL):
        return FILE_PREFIX, match[1]
    return "", ""
