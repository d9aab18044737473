"""The types of the HTTP API's JSON responses."""

from typing import Literal, NotRequired, TypedDict

Metric = Literal["l2", "cosine", "dot"]


class WriteResult(TypedDict):
    version: int
    row_count: int
    sequence: int


class ColumnDescription(TypedDict):
    name: str
    type: str
    dimension: NotRequired[int]


class IndexDescription(TypedDict):
    name: str
    type: Literal["vector", "text", "scalar"]
    columns: list[str]
    column: NotRequired[str]
    metric: NotRequired[Metric]
    partition_count: NotRequired[int]
    quantizer: NotRequired[Literal["pq", "rabitq"]]
    target_recall: NotRequired[float]
    tokenizer: NotRequired[str]
    positions: NotRequired[bool]
    tokenizer_version: NotRequired[int]
    measured_recall: NotRequired[float | None]
    measured_query_recall: NotRequired[float | None]
    is_default: bool
    build_id: str
    indexed_row_count: int
    unindexed_row_count: int
    size_bytes: int
    segment_count: int


class TableDescription(TypedDict):
    name: str
    version: int
    key: str
    auto_index: bool
    replica_count: int
    row_count: int
    schema: list[ColumnDescription]
    widening_columns: NotRequired[dict[str, dict[str, bool]]]
    inferred_partition_columns: NotRequired[list[str]]
    indexes: list[IndexDescription]


class VersionDescription(TypedDict):
    version: int
    operation: str
    build_id: str | None
    timestamp: str


class InlineDeletions(TypedDict):
    offsets: list[int]
    deletion_path: str | None


class FileDescription(TypedDict):
    path: str
    kind: Literal["data", "index", "deletion", "manifest"]
    size_bytes: int
    deletion_path: NotRequired[str]
    inline_deletions: NotRequired[InlineDeletions]


class StageStatus(TypedDict):
    name: str
    task_count: int
    completed_task_count: int
    start_ms: int | None
    end_ms: int | None
    task_time_ms: int


class BuildStatus(TypedDict):
    build_id: str
    state: Literal["running", "staged", "committed", "conflict", "aborted", "failed"]
    base_version: int
    committed_version: int | None
    error: str | None
    stages: list[StageStatus]
    attempt_count: int
    rejected_attempt_count: int
    source: str | None
    row_count: int | None
    discarded_row_count: int | None
    wait_reason: str | None


class ManifestCandidate(TypedDict):
    manifest: str
    version: int
    operation: str | None
    timestamp: str
    row_count: int
    is_committed: bool
    missing_file_count: int


class RepairResult(TypedDict):
    state: str
    errors: list[str]
    candidates: list[ManifestCandidate]
    version: int | None
    losses: list[str]


class VerifyResult(TypedDict):
    ok: bool
    version: int
    errors: list[str]
