"""Reads aggregates of any range in parts that fit a response, and describes their elements."""

import math
from collections import deque
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor

import pandas as pd

from gridse.client import AggregateTable, Client

_ROWS_PER_REQUEST = 600_000
_MAX_PART_COUNT = 256
_CONCURRENT_REQUEST_COUNT = 3
# A branch belongs to the feeder of this node.
_BRANCH_NODE_KEYS = dict.fromkeys(("line", "asym_line", "generic_branch", "transformer"), "to_node") | {
    "three_winding_transformer": "node_2"
}


class AggregateSource:
    """Names and feeders are those of the newest topology version."""

    def __init__(self, client: Client) -> None:
        self.client = client
        self._network = client.get_network()
        self.is_three_phase = bool(self._network.get("gridse", {}).get("three_phase"))
        # By the text of an element's ID.
        self.names: dict[str, str] = self._network.get("gridse", {}).get("names", {})
        zones = client.get_topology()["zones"]
        feeder_ids = {bus_id: zone["feeder_id"] for zone in zones for bus_id in zone["bus_ids"]}
        self.buses = self._list_elements("node")[["name", "u_rated"]]
        self.buses["feeder_id"] = self.buses.index.map(feeder_ids).astype("Int64")
        branches = [pd.DataFrame(self.buses.iloc[:0], columns=["name", "feeder_id"])]
        for component, node_key in _BRANCH_NODE_KEYS.items():
            if self._network["data"].get(component):
                frame = self._list_elements(component)
                branches.append(pd.DataFrame({"name": frame["name"], "feeder_id": frame[node_key].map(feeder_ids)}))
        self.branches: pd.DataFrame = pd.concat(branches).astype({"feeder_id": "Int64"})
        summary = client.get_aggregates(from_ms=0, to_ms=0).attrs
        self.interval_ms: int = summary["interval_ms"]
        self.complete_time_ms: int = summary["complete_time_ms"]
        # An active alarm has lasted until this time.
        self.alarm_time_ms: int = client.get_alarms().evaluated_snapshot_id or 0

    def _list_elements(self, component: str) -> pd.DataFrame:
        frame = pd.DataFrame(self._network["data"][component], columns=self._network["attributes"].get(component))
        return frame.assign(name=frame["id"].astype(str).map(self.names).astype("string")).set_index("id")

    def read_parts(self, table: AggregateTable, from_ms: int, to_ms: int) -> Iterator[pd.DataFrame]:
        """Yield at least one frame. Together they have the intervals that start in the inclusive range."""
        to_ms = max(min(to_ms, self.complete_time_ms), from_ms)
        series_count = len(self.branches if table == "loadings" else self.buses) * (3 if table == "phases" else 1) + 1
        window_length = min(
            (to_ms - from_ms) // self.interval_ms + 1, max(_ROWS_PER_REQUEST * _MAX_PART_COUNT // series_count, 1)
        )
        part_count = 2 ** (math.ceil(series_count * window_length / _ROWS_PER_REQUEST) - 1).bit_length()
        part_count = min(part_count, _MAX_PART_COUNT)
        window_ms = window_length * self.interval_ms
        pending: deque[Future[pd.DataFrame]] = deque()
        with ThreadPoolExecutor(_CONCURRENT_REQUEST_COUNT) as executor:
            for first_ms in range(from_ms, to_ms + 1, window_ms):
                last_ms = min(first_ms + window_ms - 1, to_ms)
                for part in range(part_count):
                    pending.append(
                        executor.submit(self.client.get_aggregates, first_ms, last_ms, table, part=(part, part_count))
                    )
                    if len(pending) == _CONCURRENT_REQUEST_COUNT:
                        yield pending.popleft().result()
            yield from (request.result() for request in pending)
