"""Finds the gateways that keep a stream or an area loaded. An outdated or missing answer costs only time."""

import contextlib
import math
import threading
import time
from collections.abc import Callable
from typing import Any

from .errors import GridseError
from .transport import HEDGE_DELAY_S

REFRESH_INTERVAL_S = 60


class AreaDirectory:
    """A thread-safe cache of GET /v1/areas, which is refreshed in the background."""

    def __init__(self, fetch_areas: Callable[[], list[dict[str, Any]]]) -> None:
        self._fetch_areas = fetch_areas
        self._lock = threading.Lock()
        self._refresh_time = -math.inf
        self._has_tried = threading.Event()
        self._gateways: dict[object, list[str]] = {}

    def find_gateways(self, stream_or_area: str | int) -> list[str]:
        """Return no URL for an unknown stream name or area ID, or if the areas could not be read."""
        with self._lock:
            if time.monotonic() >= self._refresh_time:
                self._refresh_time = time.monotonic() + REFRESH_INTERVAL_S
                threading.Thread(target=self._refresh_areas, daemon=True).start()
        self._has_tried.wait(HEDGE_DELAY_S)
        return self._gateways.get(stream_or_area, [])

    def _refresh_areas(self) -> None:
        # An ingest token may not read the areas.
        with contextlib.suppress(GridseError):
            areas = self._fetch_areas()
            self._gateways = {key: area["gateways"] for area in areas for key in (area["id"], *area["streams"])}
        self._has_tried.set()
