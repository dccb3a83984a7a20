"""The results of requests, and the decoder of binary columns (docs/http-api.md)."""

import json
import struct
from dataclasses import dataclass, field, fields
from typing import Any, Literal, Self, TypeAlias

import numpy as np
import pandas as pd

from .errors import GridseError

BINARY_MEDIA_TYPE = "application/vnd.gridse.columns"
FORMAT_VERSION = 1
PREAMBLE = struct.Struct("<4sIQ")


@dataclass(frozen=True, eq=False)
class _Record:
    @classmethod
    def from_json(cls, document: dict[str, Any]) -> Self:
        """Ignore unknown members, which a newer gateway may add."""
        return cls(**{member.name: document[member.name] for member in fields(cls) if member.name in document})


@dataclass(frozen=True, eq=False)
class Estimate(_Record):
    """A published snapshot. Each table is indexed by `id`, and has NaN where a value is not known.

    `too_late_for` has the first and last earlier snapshot that lack a change which was reported late.
    """

    snapshot_id: int
    topology_version: int
    missing_streams: list[str]
    conflicting_streams: list[str]
    tables: dict[str, pd.DataFrame] = field(repr=False)
    too_late_for: dict[str, int] | None = None

    @property
    def buses(self) -> pd.DataFrame:
        return self.tables["buses"]

    @property
    def zones(self) -> pd.DataFrame:
        return self.tables["zones"]

    @property
    def phases(self) -> pd.DataFrame:
        """The voltages of a per-phase estimate, indexed by `bus_id` and `phase`."""
        if "phases" not in self.tables:
            raise GridseError(f"snapshot {self.snapshot_id} has no table of phases; its network is balanced")
        return self.tables["phases"].set_index("phase", append=True)


@dataclass(frozen=True)
class Skip(_Record):
    """A snapshot that has no estimate. `too_late_for` is as in Estimate."""

    snapshot_id: int
    reason: str
    too_late_for: dict[str, int] | None = field(default=None, compare=False)


@dataclass(frozen=True)
class Expired:
    """A published snapshot that is older than the cluster's retention."""

    snapshot_id: int
    reason: str


Outcome: TypeAlias = Estimate | Skip | Expired


@dataclass(frozen=True, eq=False)
class Study(_Record):
    """A power flow of the changed network that starts from one estimate (docs/studies.md)."""

    snapshot_id: int
    topology_version: int
    lost_load: dict[str, float]
    restored_load: dict[str, float]
    assumptions: list[str]
    unknown_bus_count: int
    tables: dict[str, pd.DataFrame] = field(repr=False)

    @property
    def buses(self) -> pd.DataFrame:
        return self.tables["buses"]

    @property
    def branches(self) -> pd.DataFrame:
        return self.tables["branches"]

    @property
    def violations(self) -> pd.DataFrame:
        return self.tables["violations"].reset_index()

    @property
    def possible_violations(self) -> pd.DataFrame:
        return self.tables["possible_violations"].reset_index()


@dataclass(frozen=True)
class TopologyChange(_Record):
    """A durable change. `too_late_for` has the first and last published snapshot that should have reflected it."""

    topology_version: int
    effective_snapshot_id: int
    request_id: str
    author: str
    too_late_for: dict[str, int] | None = None


@dataclass(frozen=True)
class ModelActivation(_Record):
    """A topology version that replaced the network model (docs/models.md). The initial model has no author."""

    topology_version: int
    effective_snapshot_id: int
    model_sha256: str
    author: str | None = None
    difference: dict[str, Any] | None = None
    request_id: str | None = None


@dataclass(frozen=True)
class ProfileUpload(_Record):
    """An accepted meter file. `load_count` is the number of all profiles after it. A dry run has no version."""

    row_count: int
    load_count: int
    time_zone: str
    ignored_columns: list[str]
    topology_version: int | None = None
    effective_snapshot_id: int | None = None


@dataclass(frozen=True)
class Alarm(_Record):
    """One feeder's violation of one kind of limit (docs/alarms.md)."""

    id: int
    kind: Literal["undervoltage", "overvoltage", "overload", "unreported_opening", "unbalance"]
    feeder_id: int
    state: Literal["active", "cleared"]
    raised_snapshot_id: int
    cleared_snapshot_id: int | None
    observed_snapshot_id: int
    element_id: int
    value: float
    limit: float
    peak_value: float
    element_count: int
    data_missing: bool
    suspect: bool
    acknowledged: bool
    acknowledged_by: str | None
    acknowledged_time_ms: int | None
    sigma: float | None = None
    unconfirmed: bool = False
    probable_cause: dict[str, Any] | None = None
    uncertain_recovery: bool = False
    phase: int | None = None


@dataclass(frozen=True)
class AlarmList(_Record):
    """The alarms after `evaluated_snapshot_id`, newest first. Every area is evaluated up to `complete_snapshot_id`."""

    evaluated_snapshot_id: int | None
    untracked_element_count: int
    alarms: list[Alarm]
    complete_snapshot_id: int | None = None
    unevaluated_snapshots: dict[str, int] | None = None
    dropped_alarm_count: int = 0


def decode_report(body: bytes) -> tuple[dict[str, Any], dict[str, pd.DataFrame]]:
    """Return the metadata and the tables, each indexed by its first column."""
    magic, version, header_size = PREAMBLE.unpack_from(body.ljust(PREAMBLE.size))
    if (magic, version) != (b"GSEC", FORMAT_VERSION):
        raise GridseError(f"expected a response of format GSEC version {FORMAT_VERSION}, got {magic} version {version}")
    data_offset = PREAMBLE.size + header_size
    header = json.loads(body[PREAMBLE.size : data_offset])
    tables = {}
    for table in header["tables"]:
        columns: dict[str, Any] = {}
        for column in table["columns"]:
            values = np.frombuffer(body, column["dtype"], table["row_count"], data_offset + column["offset"])
            columns[column["name"]] = _decode_labels(values, column["labels"]) if "labels" in column else values
        tables[table["name"]] = pd.DataFrame(columns).set_index(next(iter(columns)))
    return header["metadata"], tables


def decode_outcome(body: bytes) -> Outcome:
    metadata, tables = decode_report(body)
    if metadata["status"] == "skipped":
        return Skip.from_json(metadata)
    return Estimate.from_json(metadata | {"tables": tables})


def _decode_labels(codes: Any, labels: list[str]) -> Any:
    """Return a pandas.Categorical in which the empty label is NaN."""
    return pd.Categorical.from_codes(codes, pd.Index(labels)).set_categories(sorted(filter(None, labels)))
