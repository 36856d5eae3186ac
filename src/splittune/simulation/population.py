"""Which messages each simulated phone holds."""

import heapq
import itertools
import math
import random
from collections.abc import Mapping

from splittune.config.simulation import FleetSettings
from splittune.errors import ConfigurationError

MESSAGE_COUNT_SIGMA = 1.0
"""Of the logarithm of a load-test phone's message count: the busiest 10% hold 39% of the messages."""
MAX_RATIO_TO_MEAN = 20


class Population:
    """Deterministic, so that fleets on several machines and resumed fleets agree on every phone's text."""

    def __init__(self, messages: Mapping[str, list[str]], settings: FleetSettings) -> None:
        self.phone_count = settings.phones or len(messages)
        self._mean_message_count = settings.mean_messages_per_phone
        if self._mean_message_count is None:
            self._groups = _divide_messages(list(messages.values()), self.phone_count)
        else:
            self._corpus = list(itertools.chain.from_iterable(messages.values()))

    def get_messages(self, phone_index: int) -> list[str]:
        if self._mean_message_count is None:
            return self._groups[phone_index]
        random_source = random.Random(phone_index)
        ratio = random_source.lognormvariate(-(MESSAGE_COUNT_SIGMA**2) / 2, MESSAGE_COUNT_SIGMA)
        message_count = math.ceil(self._mean_message_count * min(ratio, MAX_RATIO_TO_MEAN))
        start = random_source.randrange(len(self._corpus))
        return [self._corpus[(start + offset) % len(self._corpus)] for offset in range(message_count)]


def _divide_messages(users: list[list[str]], phone_count: int) -> list[list[str]]:
    """Give every message to one phone. Users share a phone, or the largest are halved, to fit the count."""
    if phone_count <= len(users):
        return [
            list(itertools.chain.from_iterable(users[index::phone_count])) for index in range(phone_count)
        ]
    message_count = sum(map(len, users))
    if phone_count > message_count:
        raise ConfigurationError(f"phones is {phone_count}, but the data has only {message_count} messages")
    groups = list(users)
    largest_first = sorted((-len(group), index) for index, group in enumerate(groups))
    while len(groups) < phone_count:
        index = heapq.heappop(largest_first)[1]
        middle = len(groups[index]) // 2
        groups.append(groups[index][middle:])
        groups[index] = groups[index][:middle]
        for changed_index in (index, len(groups) - 1):
            heapq.heappush(largest_first, (-len(groups[changed_index]), changed_index))
    return groups
