"""Exceptions, classed by what the caller can do next."""

from .responses import BuildStatus


class StagedexError(Exception):
    """The base class. Raised itself for a damaged file or an internal error of the service."""

    # The id of the last attempt in the node's log, if a node reported the error.
    request_id: str | None = None
    # The number and the `staleness_ms` of the version for which a query was refused.
    _checked_version: tuple[int, int] | None = None


class InvalidInputError(StagedexError, ValueError):
    """The request is invalid or exceeds a limit. Nothing changed."""


class AuthenticationError(StagedexError):
    """The API key is missing or wrong, or does not allow the request."""


class NotFoundError(StagedexError):
    """The table, the build or the row of a `vector_key` does not exist."""


class ConflictError(StagedexError):
    """The table exists, another writer won, or an idempotency key was reused."""


class ExpiredError(StagedexError):
    """The version is no longer retained."""


class UnavailableError(StagedexError):
    """No node completed the request within `retry_timeout`. A write may have taken effect."""

    # Whether a node reported the error, as opposed to a proxy or a failed connection.
    _is_from_node: bool = False


class BuildError(StagedexError):
    """A build ended without a commit."""

    def __init__(self, status: BuildStatus) -> None:
        super().__init__(status)
        self.status = status

    def __str__(self) -> str:
        return "build {build_id} ended in state {state}: {error}".format_map(self.status)
