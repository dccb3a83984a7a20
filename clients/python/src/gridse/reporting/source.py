"""Reads aggregates of any range in parts that fit a response, and describes their elements."""

import itertools
import math
from collections import deque
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

import pandas as pd

from gridse.client import AggregateTable, Client
from gridse.errors import RequestError

_ROWS_PER_REQUEST = 600_000
_ROW_LIMIT_TEXT = "the response would have over"
_MAX_PART_COUNT = 256
_CONCURRENT_REQUEST_COUNT = 3
_MAX_ID = 2**31 - 1
# A branch belongs to the feeder of this node.
_BRANCH_NODE_KEYS = dict.fromkeys(("line", "asym_line", "generic_branch", "transformer"), "to_node") | {
    "three_winding_transformer": "node_2"
}


def _describe_elements(client: Client, version: int) -> tuple[pd.DataFrame, pd.DataFrame, dict[str, Any]]:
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


def _add_replaced_rows(frame: pd.DataFrame, other: pd.DataFrame, own_ids: dict[int, int]) -> pd.DataFrame:
    """`own_ids` has the index in `other` by that in the result."""
    found = {new_id: own_id for new_id, own_id in own_ids.items() if own_id in other.index}
    rows = other.loc[list(found.values())]
    return _add_missing_rows(frame, rows.set_axis(pd.Index(list(found), dtype="int64", name="id")))


def get_id_column(table: AggregateTable) -> str:
    return "branch_id" if table == "loadings" else "bus_id"


class AggregateSource:
    """IDs, names and feeders are those of the newest topology version, unless add_former_elements adds the element."""

    def __init__(self, client: Client) -> None:
        self.client = client
        latest = client.get_topology("latest")
        self.model_version: int = latest["model_version"]
        self.buses, self.branches, extension = _describe_elements(client, latest["topology_version"])
        self.newest_bus_ids = self.buses.index
        self.is_three_phase = bool(extension.get("three_phase"))
        # By the first snapshot of a model: the names by the text of an element's ID.
        self._names_by_start: dict[int, dict[str, str]] = {0: extension.get("names", {})}
        # By the unused ID that stands for a removed element whose own ID was taken: its model's version, and that ID.
        self.former_ids: dict[int, tuple[int, int]] = {}
        summary = client.get_aggregates(0, 0, "service_voltages").attrs
        self.interval_ms: int = summary["interval_ms"]
        self.complete_time_ms: int = summary["complete_time_ms"]
        self.line_voltage_start_ms: int = summary["line_voltage_start_ms"]
        # An active alarm has lasted until this time.
        self.alarm_time_ms: int = client.get_alarms().evaluated_snapshot_id or 0

    def _skip_empty_start(self, table: AggregateTable, from_ms: int) -> int:
        """Return `from_ms`, or a later time before which it has no rows. A long range takes many requests."""
        cluster_start_ms = self.client.subscribe(after=1).last_snapshot_id - self.interval_ms
        if from_ms >= cluster_start_ms:
            return from_ms
        try:
            is_empty = self.client.get_aggregates(from_ms, cluster_start_ms, table).empty
        except RequestError as error:
            if _ROW_LIMIT_TEXT not in str(error):
                raise
            is_empty = False
        return cluster_start_ms if is_empty else from_ms

    def add_former_elements(self, from_ms: int, end_ms: int) -> None:
        """Add each element that only models from `from_ms` on have had, as the last of those describes it."""
        models = [model for model in self.client.list_models() if model.topology_version <= self.model_version]
        self._names_by_start = {models[0].effective_snapshot_id: self._names_by_start[0]}
        # The buses and the branches that wait for the last model that has them: their IDs in it, by those of the rows.
        replaced_ids: tuple[dict[int, int], dict[int, int]] = {}, {}
        for successor, model in itertools.pairwise(models):
            if successor.effective_snapshot_id <= from_ms:
                break
            buses, branches, extension = _describe_elements(self.client, model.topology_version)
            replaced_ids[0].update(self._add_replaced_ids("aggregates", model.topology_version, from_ms, end_ms))
            replaced_ids[1].update(self._add_replaced_ids("loadings", model.topology_version, from_ms, end_ms))
            self.buses = _add_missing_rows(_add_replaced_rows(self.buses, buses, replaced_ids[0]), buses)
            self.branches = _add_missing_rows(_add_replaced_rows(self.branches, branches, replaced_ids[1]), branches)
            self._names_by_start.setdefault(model.effective_snapshot_id, extension.get("names", {}))
            self.is_three_phase |= bool(extension.get("three_phase"))

    def _add_replaced_ids(self, table: AggregateTable, version: int, from_ms: int, end_ms: int) -> dict[int, int]:
        """Give an unused ID to each element whose own was taken after the model `version`. Return its own by that."""
        frames = self._read_range(table, from_ms, end_ms - 1, model_version=version, replaced="true")
        own_ids = sorted({int(own_id) for rows in frames for own_id in rows[get_id_column(table)].unique()})
        used_ids = {*self.buses.index, *self.branches.index, *self.former_ids} if own_ids else set()
        unused_ids = itertools.filterfalse(used_ids.__contains__, range(_MAX_ID, 0, -1))
        ids = dict(zip(unused_ids, own_ids, strict=False))
        self.former_ids |= {unused_id: (version, own_id) for unused_id, own_id in ids.items()}
        return ids

    def find_name(self, element_id: int, time_ms: int | None) -> str | None:
        """Return the name that the model of `time_ms`, or the newest, gives `element_id`."""
        names = (names for start_ms, names in self._names_by_start.items() if time_ms is None or start_ms <= time_ms)
        return next(names, {}).get(str(element_id))

    def list_line_voltage_buses(self) -> set[int]:
        """Return the buses whose limits apply between the phases, by the newest aggregates."""
        last_ms = min(self.alarm_time_ms, self.complete_time_ms)
        parts = self.read_parts("service_voltages", max(last_ms - 2 * self.interval_ms, 0), last_ms)
        return {bus_id for rows in parts for bus_id in rows.loc[rows["is_line_voltage"], "bus_id"]}

    def read_bus_rows(self, table: AggregateTable, from_ms: int, to_ms: int, bus_id: int) -> pd.DataFrame:
        version, own_id = self.former_ids.get(bus_id, (self.model_version, bus_id))
        return self._read_rows(table, from_ms, to_ms, model_version=version, bus=own_id).assign(bus_id=bus_id)

    def _read_rows(self, table: AggregateTable, from_ms: int, to_ms: int, **options: Any) -> pd.DataFrame:
        return pd.concat(self._read_range(table, from_ms, to_ms, **options), ignore_index=True)

    def _read_range(self, table: AggregateTable, from_ms: int, to_ms: int, **options: Any) -> Iterator[pd.DataFrame]:
        """Divide the range while it has too many rows, as after shorter intervals."""
        try:
            yield self.client.get_aggregates(from_ms, to_ms, table, **options)
        except RequestError as error:
            if _ROW_LIMIT_TEXT not in str(error) or from_ms == to_ms:
                raise
            middle_ms = (from_ms + to_ms) // 2
            yield from self._read_range(table, from_ms, middle_ms, **options)
            yield from self._read_range(table, middle_ms + 1, to_ms, **options)

    def _read_replaced_rows(self, table: AggregateTable, from_ms: int, to_ms: int) -> Iterator[pd.DataFrame]:
        column = get_id_column(table)
        for version, entries in itertools.groupby(self.former_ids.items(), lambda entry: entry[1][0]):
            unused_ids = {own_id: unused_id for unused_id, (_, own_id) in entries}
            for rows in self._read_range(table, from_ms, to_ms, model_version=version, replaced="true"):
                known = rows[rows[column].isin(unused_ids)]
                if not known.empty:
                    yield known.assign(**{column: known[column].map(unused_ids).astype(rows[column].dtype)})

    def read_parts(self, table: AggregateTable, from_ms: int, to_ms: int) -> Iterator[pd.DataFrame]:
        """Yield at least one frame. Together they have the intervals that start in the inclusive range."""
        from_ms = min(self._skip_empty_start(table, from_ms), to_ms)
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
                    options = {"part": (part, part_count), "model_version": self.model_version}
                    pending.append(executor.submit(self._read_rows, table, first_ms, last_ms, **options))
                    if len(pending) == _CONCURRENT_REQUEST_COUNT:
                        yield pending.popleft().result()
            yield from (request.result() for request in pending)
        yield from self._read_replaced_rows(table, from_ms, to_ms)
