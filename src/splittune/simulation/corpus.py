"""The text of many users, held compactly."""

import hashlib
import json
from collections import defaultdict
from collections.abc import Callable, Collection, Iterator, Mapping
from dataclasses import dataclass
from pathlib import Path

from splittune.config.data import DataFileSettings
from splittune.errors import NoMessagesError
from splittune.phone.data.reader import iterate_rows

_PROGRESS_USER_COUNT = 1000
_TERMINATOR = b"\xff"
"""It never occurs in UTF-8."""

Corpus = Mapping[str, Collection[str]]
"""Each user's messages."""


class PackedMessages(Collection[str]):
    """One user's messages in one buffer. A list would add about 60 bytes to each."""

    def __init__(self) -> None:
        self.buffer = bytearray()
        self._locale_starts: dict[int, str] = {}
        """The offsets in `buffer` at which the locale changes."""

    def append_message(self, text: str, locale: str) -> None:
        if locale != next(reversed(self._locale_starts.values()), ""):
            self._locale_starts[len(self.buffer)] = locale
        self.buffer += text.encode() + _TERMINATOR

    def list_locales(self) -> list[str]:
        """Return each message's locale."""
        offsets = [0, *self._locale_starts, len(self.buffer)]
        return [
            locale
            for locale, start, end in zip(
                ["", *self._locale_starts.values()], offsets, offsets[1:], strict=False
            )
            for _ in range(self.buffer.count(_TERMINATOR, start, end))
        ]

    def iterate_with_locales(self) -> Iterator[tuple[str, str]]:
        return zip(self, self.list_locales(), strict=True)

    def __len__(self) -> int:
        return self.buffer.count(_TERMINATOR)

    def __iter__(self) -> Iterator[str]:
        return map(bytearray.decode, self.buffer.split(_TERMINATOR)[:-1])

    def __contains__(self, text: object) -> bool:
        return any(message == text for message in self)


@dataclass(frozen=True)
class ObservedCorpus(Corpus):
    """Reports the progress of each iteration over a corpus of many users."""

    corpus: Corpus
    task: str
    on_progress: Callable[[str, float], None]

    def __len__(self) -> int:
        return len(self.corpus)

    def __getitem__(self, user: str) -> Collection[str]:
        return self.corpus[user]

    def __iter__(self) -> Iterator[str]:
        for user_count, user in enumerate(self.corpus, start=1):
            if user_count % _PROGRESS_USER_COUNT == 0:
                self.on_progress(self.task, user_count / len(self.corpus))
            yield user


@dataclass(frozen=True)
class LocaleLists(Mapping[str, list[str]]):
    """The locale of each message, listed for one user at a time."""

    corpus: Mapping[str, PackedMessages]

    def __len__(self) -> int:
        return len(self.corpus)

    def __getitem__(self, user: str) -> list[str]:
        return self.corpus[user].list_locales()

    def __iter__(self) -> Iterator[str]:
        return iter(self.corpus)


def read_corpus(
    path: Path,
    settings: DataFileSettings,
    on_progress: Callable[[str, float], None],
    accepts_locale: Callable[[str], bool] = lambda locale: True,
) -> dict[str, PackedMessages]:
    corpus = defaultdict[str, PackedMessages](PackedMessages)
    task = f"Reading {path.name}"
    for user, text, locale in iterate_rows(path, settings, lambda fraction: on_progress(task, fraction)):
        if accepts_locale(locale):
            corpus[user].append_message(text, locale)
    if not corpus:
        raise NoMessagesError(f"{path}: no usable samples; no row has a locale of the run")
    return dict(corpus)


def split_by_locale(corpus: Mapping[str, PackedMessages]) -> dict[str, dict[str, PackedMessages]]:
    """Return each locale's users, with their messages in that locale."""
    parts = defaultdict[str, dict[str, PackedMessages]](lambda: defaultdict(PackedMessages))
    for user, messages in corpus.items():
        for text, locale in messages.iterate_with_locales():
            parts[locale][user].append_message(text, locale)
    return {locale: dict(parts[locale]) for locale in sorted(parts)}


def compute_corpus_digest(corpus: Corpus) -> str:
    """Return the SHA-256 of the JSON array of each user's array of messages."""
    digest = hashlib.sha256(b"[")
    for index, messages in enumerate(corpus.values()):
        digest.update(b", " if index else b"")
        digest.update(json.dumps(list(messages)).encode())
    digest.update(b"]")
    return digest.hexdigest()
