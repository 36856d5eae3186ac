"""`user_sums.json`: a run's sums for each held-out user, from which `compare` pairs two runs."""

from collections.abc import Sequence
from pathlib import Path

import msgspec

from splittune.errors import ConfigurationError
from splittune.evaluation.groups import GroupResult, UserResult, compare_groups
from splittune.evaluation.sums import EvaluationSums
from splittune.files import DECODE_ERRORS, replace_file

USER_SUMS_FILE_NAME = "user_sums.json"


class UserKey(msgspec.Struct, array_like=True, frozen=True, order=True):
    """One user's text in one locale."""

    user_index: int
    """Among the users' sorted names."""
    locale: str
    user_token_count: int
    """In all locales."""


UserSums = dict[UserKey, EvaluationSums]


class _UserSumsFile(msgspec.Struct):
    text_digest: str
    sums: list[tuple[UserKey, EvaluationSums]]


def add_sums(sums: UserSums) -> EvaluationSums:
    return sum(sums.values(), EvaluationSums())


def compare_user_sums(baseline: UserSums, sums: UserSums) -> tuple[GroupResult, ...]:
    return compare_groups(
        [
            UserResult(key.user_index, key.locale, key.user_token_count, baseline[key], sums[key])
            for key in sums
        ]
    )


def write_user_sums(directory: Path, text_digest: str, sums: UserSums) -> None:
    content = _UserSumsFile(text_digest, list(sums.items()))
    replace_file(directory / USER_SUMS_FILE_NAME, msgspec.json.encode(content))


def compare_reported_runs(
    directories: Sequence[Path], text_digest: str | None
) -> list[tuple[GroupResult, ...]]:
    """Return each run's groups against the first run, or nothing unless all reports had the same users."""
    sums = [_read_user_sums(directory / USER_SUMS_FILE_NAME, text_digest) for directory in directories]
    if not sums[0] or any(item.keys() != sums[0].keys() for item in sums):
        return []
    return [compare_user_sums(sums[0], item) for item in sums]


def _read_user_sums(path: Path, text_digest: str | None) -> UserSums:
    if not path.exists():
        return {}
    try:
        content = msgspec.json.decode(path.read_bytes(), type=_UserSumsFile)
    except DECODE_ERRORS as error:
        raise ConfigurationError(f"{path} is damaged ({error}); run `splittune report` again") from None
    return dict(content.sums) if content.text_digest == text_digest else {}
