"""The exceptions of requests."""


class GridseError(Exception):
    """The base class of this package's exceptions."""


class UnavailableError(GridseError):
    """No gateway completed the request in time. A write may have been applied, and is safe to repeat."""


class RequestError(GridseError):
    """A gateway refused the request with a 4xx status, and changed nothing."""

    def __init__(self, status: int, detail: str) -> None:
        super().__init__(status, detail)
        self.status = status
        self.detail = detail

    def __str__(self) -> str:
        return f"{self.detail} (status {self.status})"


class NotFoundError(RequestError):
    """The snapshot is undecided, or the snapshot, version, element or alarm does not exist."""
