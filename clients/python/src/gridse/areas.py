"""Finds the gateways that keep a stream or an area loaded. An outdated answer costs only time."""

import math
import threading
import time
from collections.abc import Callable
from typing import Any

REFRESH_INTERVAL_S = 60


class AreaDirectory:
    """A thread-safe cache of GET /v1/areas."""

    def __init__(self, fetch_areas: Callable[[], list[dict[str, Any]]]) -> None:
        self._fetch_areas = fetch_areas
        self._lock = threading.Lock()
        self._refresh_time = -math.inf
        self._gateways: dict[object, list[str]] = {}

    def find_gateways(self, stream_or_area: str | int) -> list[str]:
        """Return no URL for an unknown stream name or area ID."""
        with self._lock:
            if time.monotonic() >= self._refresh_time:
                areas = self._fetch_areas()
                self._gateways = {key: area["gateways"] for area in areas for key in (area["id"], *area["streams"])}
                self._refresh_time = time.monotonic() + REFRESH_INTERVAL_S
            return self._gateways.get(stream_or_area, [])
