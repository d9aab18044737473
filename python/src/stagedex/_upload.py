"""Uploads of rows, in one request or as the parts of a transaction."""

import contextlib
import itertools
import json
import threading
import time
from collections import deque
from collections.abc import Iterable, Iterator, Mapping
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

import pyarrow as pa

from ._rows import encode_batches, group_batches
from ._transport import ARROW_MEDIA_TYPE, SCAN_TIMEOUT, Transport, create_write_headers, format_path
from .errors import InvalidInputError, StagedexError

PART_BYTES = 64 << 20
_CONCURRENT_PART_COUNT = 4
# The rate below which an upload times out.
_MIN_BYTES_PER_SECOND = 1 << 20
# The timeout of an abort or a keep-alive, whose failure is ignored.
_NOTIFICATION_TIMEOUT = 2.0
_KEEP_ALIVE_INTERVAL = 1.0


def post_rows(
    transport: Transport, path: str, batches: list[pa.RecordBatch], headers: Mapping[str, str]
) -> Any:
    body = encode_batches(batches)
    timeout = transport.request_timeout + len(body) / _MIN_BYTES_PER_SECOND
    headers = {**headers, "Content-Type": ARROW_MEDIA_TYPE}
    return json.loads(transport.send_request("POST", path, body, headers, timeout))


def append_batches(
    transport: Transport,
    table: str,
    batches: Iterable[pa.RecordBatch],
    idempotency_key: str | None,
) -> Any:
    """Append `batches` as one version, holding only a few parts in memory."""
    parts = group_batches(batches, PART_BYTES)
    first_parts = list(itertools.islice(parts, 2))
    if len(first_parts) == 1:
        path = format_path("tables", table, "append", file_name="rows")
        return post_rows(transport, path, first_parts[0], create_write_headers(idempotency_key))

    has_schema = bool(transport.get_json(format_path("tables", table))["schema"])
    segments = ["tables", table, "transactions"]
    transaction = transport.post_json(format_path(*segments), {}, idempotency_key)
    segments.append(transaction["transaction_id"])
    try:
        with _send_keep_alives(transport, segments):
            part_count = _upload_parts(
                transport, segments, itertools.chain(first_parts, parts), has_schema
            )
    except BaseException as error:
        # A caller who has the key can resume the transaction, but not with corrected rows.
        # Cleanup aborts an abandoned one.
        if idempotency_key is None or isinstance(error, InvalidInputError):
            _notify_transaction(transport, segments, "abort")
        raise
    path = format_path(*segments, "commit")
    return transport.post_json(path, {"part_count": part_count}, max_timeout=SCAN_TIMEOUT)


@contextlib.contextmanager
def _send_keep_alives(transport: Transport, segments: list[str]) -> Iterator[None]:
    """Keep the transaction open, however long its source takes for a part."""
    is_finished = threading.Event()

    def send_until_finished() -> None:
        while not is_finished.wait(_KEEP_ALIVE_INTERVAL):
            _notify_transaction(transport, segments, "keep-alive")

    threading.Thread(target=send_until_finished, daemon=True).start()
    try:
        yield
    finally:
        is_finished.set()


def _notify_transaction(transport: Transport, segments: list[str], action: str) -> None:
    with contextlib.suppress(StagedexError):
        path = format_path(*segments, action)
        transport.send_request(
            "POST", path, timeout=_NOTIFICATION_TIMEOUT, deadline=time.monotonic()
        )


def _upload_parts(
    transport: Transport,
    segments: list[str],
    parts: Iterable[list[pa.RecordBatch]],
    has_schema: bool,
) -> int:
    uploads: deque[Future[Any]] = deque()
    part_count = row_count = 0
    with ThreadPoolExecutor(_CONCURRENT_PART_COUNT) as executor:
        for part in parts:
            if len(uploads) == _CONCURRENT_PART_COUNT:
                uploads.popleft().result()
            file_name = f"rows[{row_count}:]"
            path = format_path(*segments, "parts", str(part_count), file_name=file_name)
            uploads.append(executor.submit(post_rows, transport, path, part, {}))
            # The first part to be stored fixes the schema, which must not depend on a race.
            if part_count == 0 and not has_schema:
                uploads.popleft().result()
            part_count += 1
            row_count += sum(batch.num_rows for batch in part)
        while uploads:
            uploads.popleft().result()
    return part_count
