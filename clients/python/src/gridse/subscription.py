"""A cursor over the outcomes of consecutive snapshots."""

from collections.abc import Callable, Iterator

from .results import Outcome


class Subscription(Iterator[Outcome]):
    """Yields every outcome once and in order, and blocks until the next one is decided.

    It buffers nothing, so a slow consumer falls behind but misses nothing. After an UnavailableError, iterating again
    continues with the same snapshot. To resume in another process, pass `last_snapshot_id` to Client.subscribe.
    """

    def __init__(
        self,
        last_snapshot_id: int,
        period_ms: int,
        wait_for_decision: Callable[[int], int],
        read_outcome: Callable[[int], Outcome],
    ) -> None:
        """`wait_for_decision` waits a limited time for a snapshot after its argument, and returns the newest ID."""
        self.last_snapshot_id = last_snapshot_id
        self._decided_id = last_snapshot_id
        self._period_ms = period_ms
        self._wait_for_decision = wait_for_decision
        self._read_outcome = read_outcome

    def __next__(self) -> Outcome:
        while self._decided_id <= self.last_snapshot_id:
            self._decided_id = self._wait_for_decision(self.last_snapshot_id)
        outcome = self._read_outcome(self.last_snapshot_id + self._period_ms)
        self.last_snapshot_id = outcome.snapshot_id
        return outcome
