"""The snapshots of a run, shared by all its threads."""

import itertools
import math
import threading
from collections.abc import Iterator

from gridse_check.promises.workload.client import get_time_ms
from gridse_check.promises.workload.scenarios import Scenario


class Schedule:
    """Snapshot k after `first_snapshot_id` has scenario k modulo the scenario count."""

    def __init__(self, period_ms: int, scenarios: list[Scenario], start_time_ms: int | None = None) -> None:
        self.period_ms = period_ms
        start_time_ms = start_time_ms or self.get_current_snapshot_id() + 2 * period_ms
        self.first_snapshot_id = math.ceil(start_time_ms / period_ms) * period_ms
        self.scenario_count = len(scenarios)
        self.stop_event = threading.Event()
        self._scenarios = scenarios

    def get_current_snapshot_id(self) -> int:
        return int(get_time_ms()) // self.period_ms * self.period_ms

    def get_scenario(self, snapshot_id: int) -> Scenario:
        return self._scenarios[(snapshot_id - self.first_snapshot_id) // self.period_ms % self.scenario_count]

    def sleep_until(self, time_ms: float) -> bool:
        """Returns True at `time_ms`, or False as soon as the run is stopped."""
        return not self.stop_event.wait((time_ms - get_time_ms()) / 1000)

    def sleep_periods(self, period_count: float) -> bool:
        return self.sleep_until(get_time_ms() + period_count * self.period_ms)

    def iterate_snapshot_ids(self) -> Iterator[int]:
        return itertools.count(self.first_snapshot_id, self.period_ms)
