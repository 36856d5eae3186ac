"""When a phone returns its free heap memory to the system (journal/process-memory.md)."""

from splittune.processes import measure_resident_bytes, release_free_memory

MAX_GROWTH_BYTES = 64 << 20
"""Growth of the resident set that a phone with steps in flight keeps. Released pages cost page faults."""
MAX_IDLE_GROWTH_BYTES = 16 << 20
"""The same without a step in flight. Faulting this much in again takes as long as a small model's step."""


class HeapTrimmer:
    def __init__(self) -> None:
        self.trim_heap()

    @property
    def exceeds_idle_growth(self) -> bool:
        return self._growth_bytes > MAX_IDLE_GROWTH_BYTES

    def trim_heap(self) -> None:
        """Call when no step is in flight, since the phone may then wait for a long time."""
        release_free_memory()
        self._trimmed_resident_bytes = measure_resident_bytes()
        self._growth_bytes = 0

    def limit_growth(self) -> None:
        """Call after each computation, since passes in flight fragment the heap."""
        self._growth_bytes = measure_resident_bytes() - self._trimmed_resident_bytes
        if self._growth_bytes > MAX_GROWTH_BYTES:
            self.trim_heap()
