"""Reads aggregates of any range in parts that fit a response, and describes their elements."""

import itertools
import math
from collections import deque
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any, Literal

import pandas as pd

from gridse.client import AggregateTable, Client
from gridse.errors import RequestError

_ROWS_PER_REQUEST = 600_000
_ROW_LIMIT_TEXT = "the response would have over"
_MAX_PART_COUNT = 256
_CONCURRENT_REQUEST_COUNT = 3
# A branch belongs to the feeder of this node.
_BRANCH_NODE_KEYS = dict.fromkeys(("line", "asym_line", "generic_branch", "transformer"), "to_node") | {
    "three_winding_transformer": "node_2"
}


def _describe_elements(
    client: Client, version: int | Literal["latest"]
) -> tuple[pd.DataFrame, pd.DataFrame, dict[str, Any]]:
    """Return the buses and the branches of a topology version by ID, and its network's `gridse` object."""
    network = client.get_network(version)
    extension = network.get("gridse", {})

    def list_elements(component: str) -> pd.DataFrame:
        frame = pd.DataFrame(network["data"][component], columns=network["attributes"].get(component))
        names = frame["id"].astype(str).map(extension.get("names", {}))
        return frame.assign(name=names.astype("string")).set_index("id")

    zones = client.get_topology(version)["zones"]
    feeder_ids = {bus_id: zone["feeder_id"] for zone in zones for bus_id in zone["bus_ids"]}
    buses = list_elements("node")[["name", "u_rated"]].astype({"u_rated": float})
    buses["feeder_id"] = buses.index.map(feeder_ids).astype("Int64")
    branches = [pd.DataFrame(buses.iloc[:0], columns=["name", "feeder_id"])]
    for component, node_key in _BRANCH_NODE_KEYS.items():
        if network["data"].get(component):
            frame = list_elements(component)
            branches.append(pd.DataFrame({"name": frame["name"], "feeder_id": frame[node_key].map(feeder_ids)}))
    return buses, pd.concat(branches).astype({"feeder_id": "Int64"}), extension


def _add_missing_rows(frame: pd.DataFrame, other: pd.DataFrame) -> pd.DataFrame:
    return pd.concat([frame, other[~other.index.isin(frame.index)]])


class AggregateSource:
    """Names and feeders are those of the newest topology version, unless add_former_elements has added the element."""

    def __init__(self, client: Client) -> None:
        self.client = client
        self.buses, self.branches, extension = _describe_elements(client, "latest")
        self.newest_bus_ids = self.buses.index
        self.is_three_phase = bool(extension.get("three_phase"))
        # By the text of an element's ID.
        self.names: dict[str, str] = extension.get("names", {})
        summary = client.get_aggregates(0, 0, "service_voltages").attrs
        self.interval_ms: int = summary["interval_ms"]
        self.complete_time_ms: int = summary["complete_time_ms"]
        self.line_voltage_start_ms: int = summary["line_voltage_start_ms"]
        # An active alarm has lasted until this time.
        self.alarm_time_ms: int = client.get_alarms().evaluated_snapshot_id or 0

    def add_former_elements(self, from_ms: int, end_ms: int) -> None:
        """Add each element that only the earlier models of the range have, as the newest of those describes it."""
        models = self.client.list_models()
        for successor, model in itertools.pairwise(models):
            if successor.effective_snapshot_id > from_ms and model.effective_snapshot_id < end_ms + self.interval_ms:
                buses, branches, extension = _describe_elements(self.client, model.topology_version)
                self.buses = _add_missing_rows(self.buses, buses)
                self.branches = _add_missing_rows(self.branches, branches)
                self.names = extension.get("names", {}) | self.names
                self.is_three_phase |= bool(extension.get("three_phase"))

    def list_line_voltage_buses(self) -> set[int]:
        """Return the buses whose limits apply between the phases, by the newest aggregates."""
        last_ms = min(self.alarm_time_ms, self.complete_time_ms)
        parts = self.read_parts("service_voltages", max(last_ms - 2 * self.interval_ms, 0), last_ms)
        return {bus_id for rows in parts for bus_id in rows.loc[rows["is_line_voltage"], "bus_id"]}

    def read_rows(self, table: AggregateTable, from_ms: int, to_ms: int, **options: Any) -> pd.DataFrame:
        """Use the newest model's IDs. Divide the range while it has too many rows, as after shorter intervals."""
        try:
            return self.client.get_aggregates(from_ms, to_ms, table, newest_ids="true", **options)  # type: ignore[arg-type]
        except RequestError as error:
            if _ROW_LIMIT_TEXT not in str(error) or from_ms == to_ms:
                raise
        middle_ms = (from_ms + to_ms) // 2
        halves = ((from_ms, middle_ms), (middle_ms + 1, to_ms))
        return pd.concat([self.read_rows(table, *half, **options) for half in halves], ignore_index=True)

    def read_parts(self, table: AggregateTable, from_ms: int, to_ms: int) -> Iterator[pd.DataFrame]:
        """Yield at least one frame. Together they have the intervals that start in the inclusive range."""
        to_ms = max(min(to_ms, self.complete_time_ms), from_ms)
        series_count = len(self.branches if table == "loadings" else self.buses) + 1
        if self.is_three_phase and table in {"phases", "service_voltages"}:
            series_count *= 3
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
                    pending.append(executor.submit(self.read_rows, table, first_ms, last_ms, part=(part, part_count)))
                    if len(pending) == _CONCURRENT_REQUEST_COUNT:
                        yield pending.popleft().result()
            yield from (request.result() for request in pending)
