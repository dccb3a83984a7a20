"""The record of a run: one SQLite file with the network, every operation, and each distinct body once."""

import contextlib
import hashlib
import sqlite3
import threading
import zlib
from collections import deque
from collections.abc import Iterator
from enum import StrEnum
from http import HTTPStatus
from pathlib import Path
from typing import Any, NamedTuple

from gridse_check.promises.bodies import Document, decode_body

FORMAT_VERSION = 7

FINAL_READER = "final reader"
"""The client that reads everything again after the load has ended."""


class Kind(StrEnum):
    FRAME = "frame"
    CHANGE = "change"
    TOPOLOGY_LOG = "topology_log"
    TOPOLOGY = "topology"
    CALIBRATION = "calibration"
    LATEST = "latest"
    SUBSCRIPTION = "subscription"
    EVENT = "event"
    ESTIMATE = "estimate"
    ZONE = "zone"
    NEIGHBORS = "neighbors"
    AREAS = "areas"
    INPUTS = "inputs"
    FROZEN = "frozen"
    SENSORS = "sensors"
    WEIGHTS = "weights"
    AUDIT = "audit"
    FLOWS = "flows"
    CSV = "csv"
    BINARY = "binary"
    HISTORY = "history"
    ALARMS = "alarms"
    ALARM_LOG = "alarm_log"
    ALARM_SETTINGS = "alarm_settings"
    ACKNOWLEDGEMENT = "acknowledgement"
    ACTIVATION = "activation"
    CALIBRATION_LOG = "calibration_log"
    CALIBRATION_CHANGE = "calibration_change"
    AGGREGATES = "aggregates"
    SOURCES = "sources"
    DEVICE_STATES = "device_states"
    TELEMETRY = "telemetry"


class Operation(NamedTuple):
    """One request and its response, or one event.

    Attributes:
        start_ms: Unix time on a clock that never steps, as is `end_ms`.
        status: The HTTP status, or None if no response arrived. The request may then have taken effect or not.
        snapshot_id: The ID in the request or, for `latest` and events, in the response.
    """

    client: str
    kind: Kind
    gateway_index: int
    path: str
    start_ms: float
    end_ms: float
    status: int | None
    snapshot_id: int | None
    request_digest: str
    response_digest: str

    @property
    def is_ok(self) -> bool:
        return self.status == HTTPStatus.OK

    def __str__(self) -> str:
        return f"{self.path} ({self.client}, gateway {self.gateway_index}, {self.start_ms:.0f} to {self.end_ms:.0f} ms)"


class Run(NamedTuple):
    """The workload sent the snapshots from `first_snapshot_id` to `last_snapshot_id`, both included.

    The record of an area has an `area_id` and no network. Aggregates were read if it has `aggregate_interval_ms`.
    """

    period_ms: int
    first_snapshot_id: int
    last_snapshot_id: int
    network_digest: str | None = None
    scope_digest: str | None = None
    area_id: int | None = None
    aggregate_interval_ms: int | None = None

    @property
    def is_filtered(self) -> bool:
        return self.scope_digest is not None or self.area_id is not None

    @property
    def snapshot_ids(self) -> range:
        return range(self.first_snapshot_id, self.last_snapshot_id + 1, self.period_ms)


def _format_placeholders(count: int) -> str:
    return ", ".join("?" * count)


_INSERT_OPERATION = f"INSERT INTO operations VALUES ({_format_placeholders(len(Operation._fields))})"
_SCHEMA = f"""
    PRAGMA user_version = {FORMAT_VERSION};
    CREATE TABLE run ({", ".join(Run._fields)});
    CREATE TABLE bodies (digest PRIMARY KEY, compressed);
    CREATE TABLE operations ({", ".join(Operation._fields)});
    CREATE INDEX operations_by_snapshot ON operations (snapshot_id);
"""


class Record:
    """All methods are thread-safe. Operations are inserted in batches, so that recording does not delay the load."""

    def __init__(self, connection: sqlite3.Connection) -> None:
        self._connection = connection
        self._lock = threading.Lock()
        self._pending_operations: deque[Operation] = deque()
        self._stored_digests: set[str] = set()

    def execute_sql(self, statement: str, *parameters: object) -> list[Any]:
        with self._lock:
            if operations := [self._pending_operations.popleft() for _ in range(len(self._pending_operations))]:
                self._connection.executemany(_INSERT_OPERATION, operations)
            return self._connection.execute(statement, parameters).fetchall()

    def commit_changes(self) -> None:
        self.execute_sql("COMMIT")
        self.execute_sql("BEGIN")

    def add_body(self, body: bytes) -> str:
        """Returns the digest under which `body` is stored."""
        digest = hashlib.blake2b(body, digest_size=16).hexdigest()
        if digest not in self._stored_digests:
            self._stored_digests.add(digest)
            self.execute_sql("INSERT OR IGNORE INTO bodies VALUES (?, ?)", digest, zlib.compress(body, level=1))
        return digest

    def add_operation(self, operation: Operation) -> None:
        self._pending_operations.append(operation)

    def add_run(self, run: Run) -> None:
        self.execute_sql(f"INSERT INTO run VALUES ({_format_placeholders(len(run))})", *run)

    def read_run(self) -> Run:
        if not (rows := self.execute_sql("SELECT * FROM run")):
            raise ValueError("the record is incomplete: its workload did not start")
        return Run(*rows[0])

    def read_body(self, digest: str) -> bytes:
        ((compressed,),) = self.execute_sql("SELECT compressed FROM bodies WHERE digest = ?", digest)
        return zlib.decompress(compressed)

    def read_document(self, digest: str) -> Document:
        return decode_body(self.read_body(digest))

    def read_operations(self, *kinds: Kind, snapshot_id: int | None = None) -> list[Operation]:
        """Returns the operations of `kinds` in the order of `end_ms`: all of them, or those of `snapshot_id`."""
        condition = f"kind IN ({_format_placeholders(len(kinds))})"
        if snapshot_id is not None:
            condition += f" AND snapshot_id = {snapshot_id:d}"
        rows = self.execute_sql(f"SELECT * FROM operations WHERE {condition} ORDER BY end_ms, rowid", *kinds)
        return [Operation(*row) for row in rows]

    def read_responses(self, kind: Kind, snapshot_id: int | None = None) -> list[Document]:
        """Returns the distinct bodies of the successful operations, oldest first."""
        operations = self.read_operations(kind, snapshot_id=snapshot_id)
        digests = dict.fromkeys(operation.response_digest for operation in operations if operation.is_ok)
        return [self.read_document(digest) for digest in digests]


@contextlib.contextmanager
def open_record(path: Path) -> Iterator[Record]:
    """Yields an existing record. Additions are committed on exit, also after an exception."""
    with contextlib.closing(sqlite3.connect(path.resolve(strict=True), check_same_thread=False)) as connection:
        (version,) = connection.execute("PRAGMA user_version").fetchone()
        if version != FORMAT_VERSION:
            raise ValueError(f"{path}: expected a record with format version {FORMAT_VERSION}, got {version}")
        connection.execute("BEGIN")
        record = Record(connection)
        try:
            yield record
        finally:
            record.commit_changes()


def create_record(path: Path) -> None:
    """Creates an empty record. Raises FileExistsError instead of overwriting a file."""
    path.touch(exist_ok=False)
    with contextlib.closing(sqlite3.connect(path)) as connection:
        connection.executescript(_SCHEMA)
