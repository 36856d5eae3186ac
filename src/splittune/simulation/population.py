"""Which messages each simulated phone holds."""

import heapq
import itertools
import math
import random
from collections import defaultdict
from collections.abc import Collection
from typing import NamedTuple

from splittune.config.simulation import FleetSettings
from splittune.errors import ConfigurationError
from splittune.simulation.corpus import Corpus, compute_corpus_digest

MESSAGE_COUNT_SIGMA = 1.0
"""Of the logarithm of a load-test phone's message count: the busiest 10% hold 39% of the messages."""
MAX_RATIO_TO_MEAN = 20


class _Segment(NamedTuple):
    """Consecutive messages of one user."""

    user: str
    messages: Collection[str]
    indexes: range


class Population:
    """Deterministic, so that fleets on several machines and resumed fleets agree on every phone's text."""

    def __init__(self, corpus: Corpus, settings: FleetSettings) -> None:
        self.phone_count = settings.phones or len(corpus)
        self._settings = settings
        self._corpus = corpus
        if settings.mean_messages_per_phone is None:
            self._segments = _divide_messages(corpus, self.phone_count)
        else:
            self._all_messages = list(itertools.chain.from_iterable(corpus.values()))

    def count_messages(self, phone_index: int) -> int:
        mean_count = self._settings.mean_messages_per_phone
        if mean_count is None:
            return sum(len(segment.indexes) for segment in self._segments[phone_index])
        ratio = random.Random(phone_index).lognormvariate(-(MESSAGE_COUNT_SIGMA**2) / 2, MESSAGE_COUNT_SIGMA)
        return math.ceil(mean_count * min(ratio, MAX_RATIO_TO_MEAN))

    def get_messages(self, phone_index: int) -> list[str]:
        """Return every message that the phone holds at any time."""
        if self._settings.mean_messages_per_phone is None:
            return [
                text
                for _, messages, indexes in self._segments[phone_index]
                for text in itertools.islice(messages, indexes.start, indexes.stop)
            ]
        messages = self._all_messages
        start = random.Random(f"start {phone_index}").randrange(len(messages))
        return [
            messages[(start + offset) % len(messages)] for offset in range(self.count_messages(phone_index))
        ]

    def get_current_messages(self, phone_index: int, night_index: int) -> list[str]:
        """Return the phone's text in one night. Between nights, its next messages replace random ones."""
        messages = self.get_messages(phone_index)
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
        return current

    def describe_assignment(self) -> dict[str, str]:
        """Return a description for each user, which changes if one of the user's messages changes phones."""
        if (mean_count := self._settings.mean_messages_per_phone) is not None:
            return dict.fromkeys(self._corpus, f"phones with mean_messages_per_phone={mean_count}")
        phones_by_user = defaultdict[str, list[str]](list)
        for phone_index, segments in enumerate(self._segments):
            message_count = self.count_messages(phone_index)
            for user, messages, indexes in segments:
                description = f"phone {phone_index}"
                if len(indexes) < len(messages):
                    part = list(itertools.islice(messages, indexes.start, indexes.stop))
                    description += f" (text digest {compute_corpus_digest({user: part})[:16]})"
                if self._settings.nights > 1:
                    # Another count changes the deletions between nights, which restores deleted messages.
                    description += f" with {message_count} messages"
                phones_by_user[user].append(description)
        return {user: ", ".join(phones) for user, phones in phones_by_user.items()}

    def select_harmful_phones(self, seed: int) -> list[int]:
        harmful_count = round(self.phone_count * self._settings.harmful_fraction)
        return random.Random(f"harm {seed}").sample(range(self.phone_count), harmful_count)


def _divide_messages(users: Corpus, phone_count: int) -> list[list[_Segment]]:
    """Give every message to one phone. Users share a phone, or the largest are halved, to fit the count."""
    segments = [_Segment(user, messages, range(len(messages))) for user, messages in users.items()]
    if phone_count <= len(users):
        return [segments[index::phone_count] for index in range(phone_count)]
    message_count = sum(len(segment.indexes) for segment in segments)
    if phone_count > message_count:
        raise ConfigurationError(f"phones is {phone_count}, but the data has only {message_count} messages")
    largest_first = sorted((-len(segment.indexes), index) for index, segment in enumerate(segments))
    while len(segments) < phone_count:
        index = heapq.heappop(largest_first)[1]
        user, messages, indexes = segments[index]
        middle = len(indexes) // 2
        segments[index] = _Segment(user, messages, indexes[:middle])
        segments.append(_Segment(user, messages, indexes[middle:]))
        for changed_index in (index, len(segments) - 1):
            heapq.heappush(largest_first, (-len(segments[changed_index].indexes), changed_index))
    return [[segment] for segment in segments]
