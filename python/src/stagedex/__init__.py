"""The Python client of Stagedex. Start with `connect`, or `connect_async` for asyncio."""

from .build import AsyncBuildJob, BuildJob
from .connection import AsyncConnection, Connection, connect, connect_async
from .errors import (
    AuthenticationError,
    BuildError,
    ConflictError,
    ExpiredError,
    InvalidInputError,
    NotFoundError,
    StagedexError,
    UnavailableError,
)
from .indexes import ScalarIndex, TextIndex, VectorIndex
from .query import AsyncQuery, Query, QueryResult
from .responses import BuildStatus, TableDescription, WriteResult
from .table import AsyncTable, Table
from .times import NanosecondTime

__all__ = [
    "AsyncBuildJob",
    "AsyncConnection",
    "AsyncQuery",
    "AsyncTable",
    "AuthenticationError",
    "BuildError",
    "BuildJob",
    "BuildStatus",
    "ConflictError",
    "Connection",
    "ExpiredError",
    "InvalidInputError",
    "NanosecondTime",
    "NotFoundError",
    "Query",
    "QueryResult",
    "ScalarIndex",
    "StagedexError",
    "Table",
    "TableDescription",
    "TextIndex",
    "UnavailableError",
    "VectorIndex",
    "WriteResult",
    "connect",
    "connect_async",
]
