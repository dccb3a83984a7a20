"""Sends each request to several gateways, so that one may fail. Every request of the API is idempotent."""

import contextlib
import json
import os
import queue
import threading
import time
from collections.abc import Sequence
from http import HTTPStatus

import urllib3

from .errors import NotFoundError, RequestError, UnavailableError

HEDGE_DELAY_S = 0.2
RETRY_DELAY_S = 0.2
IDLE_CONNECTION_LIMIT = 16
TRANSIENT_STATUSES = (HTTPStatus.REQUEST_TIMEOUT, HTTPStatus.TOO_MANY_REQUESTS)


class Transport:
    """Thread-safe."""

    def __init__(
        self, urls: Sequence[str], token: str, certificate_authority: str | os.PathLike[str] | None, timeout_s: float
    ) -> None:
        if isinstance(urls, str) or not urls:
            raise ValueError(f"gateways: expected a list of at least one URL, got {urls!r}")
        self._urls = [url.rstrip("/") for url in urls]
        self._preferred_url = self._urls[0]
        self._headers = {"Authorization": f"Bearer {token}"}
        self._timeout_s = timeout_s
        self._pool = urllib3.PoolManager(
            num_pools=len(urls),
            maxsize=IDLE_CONNECTION_LIMIT,
            retries=False,
            ca_certs=certificate_authority and os.fspath(certificate_authority),
        )

    def close(self) -> None:
        self._pool.clear()

    def send_request(
        self,
        method: str,
        target: str,
        body: bytes | None = None,
        *,
        media_type: str = "application/json",
        response_media_type: str = "application/json",
        copy_count: int = 1,
        wait_s: float = 0,
        hedge_delay_s: float = HEDGE_DELAY_S,
        preferred_urls: Sequence[str] = (),
    ) -> bytes:
        """Return the body of the first successful response.

        `copy_count` gateways get the request at once, starting with those in `preferred_urls`, and then the one that
        answered last. One more gets it after each failure and each `hedge_delay_s`. `media_type` is that of `body`.
        `wait_s` is the time for which a gateway may hold the request.
        """
        headers = (
            self._headers | {"Accept": response_media_type} | ({} if body is None else {"Content-Type": media_type})
        )
        deadline = time.monotonic() + wait_s + self._timeout_s
        results: queue.SimpleQueue[tuple[str, bytes | Exception]] = queue.SimpleQueue()
        is_finished = threading.Event()

        def send_copy(url: str) -> None:
            while (remaining_s := deadline - time.monotonic()) > 0:
                try:
                    results.put((url, self._fetch_body(method, url + target, headers, body, remaining_s)))
                    return
                except Exception as error:  # The calling thread raises or reports it.
                    results.put((url, error))
                if is_finished.wait(RETRY_DELAY_S):
                    return

        urls = sorted(self._urls, key=lambda url: (url not in preferred_urls, url != self._preferred_url))
        errors: dict[str, object] = {}
        try:
            while time.monotonic() < deadline:
                for url in urls[len(errors) : max(copy_count, len(errors) + 1)]:
                    errors[url] = "no response"
                    threading.Thread(target=send_copy, args=(url,), daemon=True).start()
                with contextlib.suppress(queue.Empty):
                    url, result = results.get(timeout=hedge_delay_s)
                    if isinstance(result, bytes):
                        self._preferred_url = url
                        return result
                    if not isinstance(result, UnavailableError):
                        raise result
                    errors[url] = result
        finally:
            is_finished.set()
        details = "".join(f"\n  {url}: {error}" for url, error in errors.items())
        raise UnavailableError(f"{method} {target} did not succeed within {wait_s + self._timeout_s} s:{details}")

    def _fetch_body(
        self, method: str, url: str, headers: dict[str, str], body: bytes | None, timeout_s: float
    ) -> bytes:
        try:
            response = self._pool.request(method, url, body=body, headers=headers, timeout=timeout_s)
        except urllib3.exceptions.HTTPError as error:
            raise UnavailableError(str(error)) from error
        _check_status(response)
        return response.data


def _check_status(response: urllib3.BaseHTTPResponse) -> None:
    if response.status < HTTPStatus.MULTIPLE_CHOICES:
        return
    detail = response.data.decode(errors="replace")
    if response.headers.get("Content-Type") == "application/problem+json":
        detail = json.loads(detail)["detail"]
    if response.status >= HTTPStatus.INTERNAL_SERVER_ERROR or response.status in TRANSIENT_STATUSES:
        raise UnavailableError(f"{detail} (status {response.status})")
    raise (NotFoundError if response.status == HTTPStatus.NOT_FOUND else RequestError)(response.status, detail)
