"""Which messages each simulated phone holds."""

import heapq
import itertools
import math
import random
import statistics
from collections.abc import Collection, Mapping, Sequence
from typing import NamedTuple

from splittune.config.simulation import FleetSettings
from splittune.errors import ConfigurationError
from splittune.simulation.corpus import Corpus, PackedMessages

MESSAGE_COUNT_SIGMA = 1.0
"""Of the logarithm of a load-test phone's message count: the busiest 10% hold 39% of the messages."""
MAX_RATIO_TO_MEAN = 20
MISSING_INDEX = -1


class Segment(NamedTuple):
    """Messages of one user on one phone."""

    user: str
    messages: Collection[str]
    indexes: Sequence[int]
    """Those that appear over the nights. `MISSING_INDEX` marks a deleted one, so that no other moves."""
    added_indexes: Sequence[int] = ()
    """Those that the file gained during the run. The phone holds them in every night."""


class Population:
    """Deterministic, so that fleets on several machines and resumed fleets agree on every phone's text."""

    def __init__(
        self, corpus: Corpus, settings: FleetSettings, segments: Mapping[int, list[Segment]] | None = None
    ) -> None:
        """`segments` is by phone index. By default, the users are divided in their order."""
        self._settings = settings
        phone_count = settings.phones or len(corpus)
        if settings.mean_messages_per_phone is None:
            segments = divide_messages(corpus, phone_count) if segments is None else segments
        else:
            self._all_messages = list(itertools.chain.from_iterable(corpus.values()))
        self._segments = segments or {}
        self.phone_indexes: Collection[int] = range(phone_count) if segments is None else segments.keys()
        self.phone_count = len(self.phone_indexes)
        self._index_count = max(self.phone_indexes, default=-1) + 1

    def count_messages(self, phone_index: int) -> int:
        mean_count = self._settings.mean_messages_per_phone
        if mean_count is None:
            return sum(
                len(indexes) - indexes.count(MISSING_INDEX) + len(added_indexes)
                for _, _, indexes, added_indexes in self._segments[phone_index]
            )
        ratio = random.Random(phone_index).lognormvariate(-(MESSAGE_COUNT_SIGMA**2) / 2, MESSAGE_COUNT_SIGMA)
        return math.ceil(mean_count * min(ratio, MAX_RATIO_TO_MEAN))

    def get_messages(self, phone_index: int) -> list[str]:
        """Return every message that the phone holds at any time."""
        scheduled, added = self._read_messages(phone_index)
        return [text for text in scheduled if text is not None] + added

    def get_current_messages(self, phone_index: int, night_index: int) -> list[str]:
        """Return the phone's text in one night. Between nights, its next messages replace random ones."""
        messages, added = self._read_messages(phone_index)
        change_count = self._settings.nights - 1
        held_count = math.ceil(len(messages) / (1 + change_count * self._settings.replaced_text_fraction))
        current = messages[:held_count]
        next_index = held_count
        random_source = random.Random(f"text {phone_index}")
        for change_number in range(1, min(night_index, change_count) + 1):
            end_index = held_count + (len(messages) - held_count) * change_number // change_count
            deleted_indexes = set(random_source.sample(range(held_count), end_index - next_index))
            current = [text for index, text in enumerate(current) if index not in deleted_indexes]
            current += messages[next_index:end_index]
            next_index = end_index
        return [text for text in current if text is not None] + added

    def get_main_locale(self, phone_index: int) -> str:
        """Return the commonest locale of the phone's first user."""
        messages = next((segment.messages for segment in self._segments.get(phone_index, ())), None)
        return (
            statistics.mode(messages.list_locales())
            if isinstance(messages, PackedMessages) and messages
            else ""
        )

    def select_harmful_phones(self, seed: int) -> list[int]:
        harmful_count = round(self._index_count * self._settings.harmful_fraction)
        return random.Random(f"harm {seed}").sample(range(self._index_count), harmful_count)

    def _read_messages(self, phone_index: int) -> tuple[list[str | None], list[str]]:
        """Return the texts of the segments' `indexes` and `added_indexes`."""
        if self._settings.mean_messages_per_phone is not None:
            texts = self._all_messages
            start = random.Random(f"start {phone_index}").randrange(len(texts))
            return [
                texts[(start + offset) % len(texts)] for offset in range(self.count_messages(phone_index))
            ], []
        scheduled: list[str | None] = []
        added: list[str] = []
        for _, messages, indexes, added_indexes in self._segments[phone_index]:
            texts = list(messages)
            scheduled += [None if index == MISSING_INDEX else texts[index] for index in indexes]
            added += [texts[index] for index in added_indexes]
        return scheduled, added


def divide_messages(users: Corpus, phone_count: int) -> dict[int, list[Segment]]:
    """Give every message to one phone. Users share a phone, or the largest are halved, to fit the count."""
    segments = [Segment(user, messages, range(len(messages))) for user, messages in users.items()]
    if phone_count <= len(users):
        return {index: segments[index::phone_count] for index in range(phone_count)}
    message_count = sum(len(segment.indexes) for segment in segments)
    if phone_count > message_count:
        raise ConfigurationError(f"phones is {phone_count}, but the data has only {message_count} messages")
    largest_first = sorted((-len(segment.indexes), index) for index, segment in enumerate(segments))
    while len(segments) < phone_count:
        index = heapq.heappop(largest_first)[1]
        user, messages, indexes, _ = segments[index]
        middle = len(indexes) // 2
        segments[index] = Segment(user, messages, indexes[:middle])
        segments.append(Segment(user, messages, indexes[middle:]))
        for changed_index in (index, len(segments) - 1):
            heapq.heappush(largest_first, (-len(segments[changed_index].indexes), changed_index))
    return {index: [segment] for index, segment in enumerate(segments)}
