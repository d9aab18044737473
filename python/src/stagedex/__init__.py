"""The Python client of Stagedex. Start with `connect`."""

from .build import BuildJob
from .connection import Connection, connect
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
from .query import Query, QueryResult
from .responses import BuildStatus, TableDescription, WriteResult
from .table import Table
from .times import NanosecondTime

__all__ = [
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
]
