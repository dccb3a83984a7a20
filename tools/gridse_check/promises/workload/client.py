"""An HTTP client that adds every request and every event to the record."""

import contextlib
import itertools
import json
import queue
import random
import re
import ssl
import time
from collections.abc import Generator, Iterable
from http import HTTPStatus
from http.client import HTTPConnection, HTTPException, HTTPSConnection
from pathlib import Path
from typing import NamedTuple
from urllib.parse import urlsplit

from gridse_check.promises.bodies import BINARY_MEDIA_TYPE
from gridse_check.promises.record import Kind, Operation, Record

# Longer than the 5 s after which a gateway answers a topology change with 503.
REQUEST_TIMEOUT_S = 6
# An audit and an activation process the whole network.
TIMEOUTS_S = {Kind.AUDIT: 120, Kind.ACTIVATION: 20}
RETRY_DELAY_S = 0.05
# Parsing a whole estimate would hold the interpreter lock for long enough to delay the frames.
SNAPSHOT_ID_PATTERN = re.compile(rb'"snapshot_id":\s*(\d+)')
MEDIA_TYPES = {Kind.FLOWS: BINARY_MEDIA_TYPE, Kind.BINARY: BINARY_MEDIA_TYPE, Kind.CSV: "text/csv"}
FILTERED_KINDS = (
    Kind.LATEST,
    Kind.ESTIMATE,
    Kind.INPUTS,
    Kind.FROZEN,
    Kind.SENSORS,
    Kind.WEIGHTS,
    Kind.SUBSCRIPTION,
    *MEDIA_TYPES,
)
BINARY_KINDS = (Kind.LATEST, Kind.ESTIMATE, Kind.ZONE)
_CLOCK_OFFSET_S = time.time() - time.monotonic()


def get_time_ms() -> float:
    """Returns the Unix time. It does not follow steps of the system clock, so it orders operations."""
    return 1000 * (time.monotonic() + _CLOCK_OFFSET_S)


class WorkloadError(Exception):
    """A request that the workload depends on has failed."""


class UnavailableError(WorkloadError):
    """No attempt succeeded before the timeout, although the cluster did not refuse the request as invalid."""


class Request(NamedTuple):
    """Without a `method`, a POST if it has a `body`, else a GET."""

    client: str
    kind: Kind
    path: str
    snapshot_id: int | None = None
    body: bytes = b""
    method: str | None = None


class Response(NamedTuple):
    """Without a `status`, `body` is the text of the connection error."""

    status: int | None
    body: bytes


class ClusterClient:
    """A thread-safe client of the gateways in a cluster.json file. `is_binary` selects the form of BINARY_KINDS."""

    def __init__(self, cluster_path: Path, record: Record, is_binary: bool) -> None:
        cluster = json.loads(cluster_path.read_bytes())
        self.period_ms: int = cluster["period_ms"]
        self._record = record
        self._media_types = MEDIA_TYPES | dict.fromkeys(BINARY_KINDS if is_binary else (), BINARY_MEDIA_TYPE)
        self._headers = {"Authorization": f"Bearer {cluster['token']}", "Content-Type": "application/json"}
        authority = cluster.get("certificate_authority")
        self._tls_context = ssl.create_default_context(cafile=authority and cluster_path.parent / authority)
        self._idle_connections: list[queue.LifoQueue[HTTPConnection]] = []
        self.select_targets(cluster["gateways"], read_filter="")

    def select_targets(self, gateway_urls: list[str], read_filter: str) -> None:
        """Adds the query parameters `read_filter` to later reads. No request may be in progress."""
        self.close()
        self.gateway_indices = range(len(gateway_urls))
        self._urls = [urlsplit(url) for url in gateway_urls]
        self._read_filter = read_filter
        self._idle_connections = [queue.LifoQueue() for _ in self._urls]
        self._last_success_ms = [0.0] * len(self._urls)

    def _build_target(self, request: Request) -> str:
        if not self._read_filter or request.kind not in FILTERED_KINDS:
            return request.path
        target = f"{request.path}{'&' if '?' in request.path else '?'}{self._read_filter}"
        return target if request.kind in (Kind.SUBSCRIPTION, Kind.WEIGHTS) else f"{target}&allow_absent=true"

    def shuffle_gateways(self, rng: random.Random) -> list[int]:
        """Returns the gateway indices in random order, except that those without a 200 for one period are last."""
        indices = rng.sample(self.gateway_indices, len(self.gateway_indices))
        return sorted(indices, key=lambda index: self._last_success_ms[index] < get_time_ms() - self.period_ms)

    def _create_connection(self, gateway_index: int) -> HTTPConnection:
        url = self._urls[gateway_index]
        if url.scheme == "https":
            return HTTPSConnection(url.netloc, timeout=REQUEST_TIMEOUT_S, context=self._tls_context)
        return HTTPConnection(url.netloc, timeout=REQUEST_TIMEOUT_S)

    def _close_idle_connections(self, gateway_index: int) -> None:
        with contextlib.suppress(queue.Empty):
            while True:
                self._idle_connections[gateway_index].get_nowait().close()

    def close(self) -> None:
        for gateway_index in range(len(self._idle_connections)):
            self._close_idle_connections(gateway_index)

    def record_operation(self, request: Request, gateway_index: int, start_ms: float, response: Response) -> None:
        end_ms = get_time_ms()
        client, kind, path, snapshot_id, request_body, _ = request
        if response.status == HTTPStatus.OK:
            self._last_success_ms[gateway_index] = end_ms
            if kind == Kind.LATEST and (match := SNAPSHOT_ID_PATTERN.search(response.body)):
                snapshot_id = int(match[1])
        digests = self._record.add_body(request_body), self._record.add_body(response.body)
        self._record.add_operation(
            Operation(client, kind, gateway_index, path, start_ms, end_ms, response.status, snapshot_id, *digests)
        )

    def send_request(self, request: Request, gateway_index: int) -> Response:
        try:
            connection = self._idle_connections[gateway_index].get_nowait()
        except queue.Empty:
            connection = self._create_connection(gateway_index)
        start_ms = get_time_ms()
        try:
            method = request.method or ("POST" if request.body else "GET")
            connection.timeout = TIMEOUTS_S.get(request.kind, REQUEST_TIMEOUT_S)
            if connection.sock:
                connection.sock.settimeout(connection.timeout)
            accept = {"Accept": self._media_types[request.kind]} if request.kind in self._media_types else {}
            connection.request(method, self._build_target(request), request.body or None, self._headers | accept)
            http_response = connection.getresponse()
            response = Response(http_response.status, http_response.read())
            self._idle_connections[gateway_index].put(connection)
        except (OSError, HTTPException) as error:
            response = Response(None, repr(error).encode())
            connection.close()
            self._close_idle_connections(gateway_index)
        self.record_operation(request, gateway_index, start_ms, response)
        return response

    def retry_request(self, request: Request, gateway_indices: Iterable[int], timeout_s: float) -> bytes:
        """Tries `gateway_indices` in rotation, and returns the body of the first response with status 200."""
        deadline = time.monotonic() + timeout_s
        rotation = itertools.cycle(gateway_indices)
        while (response := self.send_request(request, next(rotation))).status != HTTPStatus.OK:
            is_refused = response.status in (HTTPStatus.BAD_REQUEST, HTTPStatus.UNAUTHORIZED, HTTPStatus.FORBIDDEN)
            if is_refused or time.monotonic() > deadline:
                status = f"status {response.status}" if response.status else "no response"
                error_type = WorkloadError if is_refused else UnavailableError
                raise error_type(f"{request.path}: {status}: {response.body.decode(errors='replace')}")
            time.sleep(RETRY_DELAY_S)
        return response.body

    def iterate_events(self, request: Request, gateway_index: int, headers: dict[str, str]) -> Generator[int | None]:
        """Yields the ID of each server-sent event, and None for each comment, until the connection fails."""
        start_ms = get_time_ms()
        connection = self._create_connection(gateway_index)
        with contextlib.closing(connection), contextlib.suppress(OSError, HTTPException):
            connection.request("GET", self._build_target(request), headers=self._headers | headers)
            http_response = connection.getresponse()
            self.record_operation(request, gateway_index, start_ms, Response(http_response.status, b""))
            fields: dict[bytes, bytes] = {}
            for line in http_response:
                if line.strip():
                    name, _, value = line.partition(b":")
                    fields[name] = value.strip()
                elif data := fields.pop(b"data", None):
                    event_id = int(fields[b"id"])
                    event = request._replace(kind=Kind.EVENT, snapshot_id=event_id)
                    self.record_operation(event, gateway_index, start_ms, Response(http_response.status, data))
                    yield event_id
                else:
                    yield None
