"""Uploads of rows, in one request or as the parts of a transaction."""

import contextlib
import functools
import itertools
import time
from collections.abc import Iterable, Iterator, Mapping
from typing import Any

import pyarrow as pa

from ._rows import encode_batches, group_batches
from ._transport import (
    ARROW_MEDIA_TYPE,
    SCAN_TIMEOUT,
    Transport,
    create_write_headers,
    decode_json,
    format_path,
)
from .errors import InvalidInputError, StagedexError

PART_BYTES = 64 << 20
_CONCURRENT_PART_COUNT = 4
# The rate below which an upload times out.
_MIN_BYTES_PER_SECOND = 1 << 20
# The timeout of an abort or a keep-alive, whose failure is ignored.
_NOTIFICATION_TIMEOUT = 2.0
_KEEP_ALIVE_INTERVAL = 1.0


async def post_rows(
    transport: Transport, path: str, batches: list[pa.RecordBatch], headers: Mapping[str, str]
) -> Any:
    body = await transport.runtime.run_conversion(lambda _: encode_batches(batches))
    timeout = transport.request_timeout + len(body) / _MIN_BYTES_PER_SECOND
    headers = {**headers, "Content-Type": ARROW_MEDIA_TYPE}
    return decode_json(await transport.send_request("POST", path, body, headers, timeout))


async def append_batches(
    transport: Transport,
    table: str,
    batches: Iterable[pa.RecordBatch],
    idempotency_key: str | None,
) -> Any:
    """Append `batches` as one version, holding only a few parts in memory."""
    runtime, parts = transport.runtime, group_batches(batches, PART_BYTES)
    first_parts = await runtime.run_conversion(lambda _: list(itertools.islice(parts, 2)))
    if len(first_parts) == 1:
        path = format_path("tables", table, "append", file_name="rows")
        headers = create_write_headers(idempotency_key)
        return await post_rows(transport, path, first_parts[0], headers)

    has_schema = bool((await transport.get_json(format_path("tables", table)))["schema"])
    segments = ["tables", table, "transactions"]
    transaction = await transport.post_json(format_path(*segments), {}, idempotency_key)
    segments.append(transaction["transaction_id"])
    send_keep_alive = functools.partial(_notify_transaction, transport, segments, "keep-alive")
    try:
        # The transaction stays open, however long its source takes for a part.
        with runtime.repeat_operation(send_keep_alive, _KEEP_ALIVE_INTERVAL):
            part_count = await _upload_parts(
                transport, segments, itertools.chain(first_parts, parts), has_schema
            )
    except BaseException as error:
        # A caller who has the key can resume the transaction, but not with corrected rows.
        # Cleanup aborts an abandoned one.
        if idempotency_key is None or isinstance(error, InvalidInputError):
            await runtime.run_cleanup(_notify_transaction(transport, segments, "abort"))
        raise
    path = format_path(*segments, "commit")
    return await transport.post_json(path, {"part_count": part_count}, max_timeout=SCAN_TIMEOUT)


async def _notify_transaction(transport: Transport, segments: list[str], action: str) -> None:
    with contextlib.suppress(StagedexError):
        path = format_path(*segments, action)
        await transport.send_request(
            "POST", path, timeout=_NOTIFICATION_TIMEOUT, deadline=time.monotonic()
        )


async def _upload_parts(
    transport: Transport,
    segments: list[str],
    parts: Iterator[list[pa.RecordBatch]],
    has_schema: bool,
) -> int:
    part_count = row_count = 0
    async with transport.runtime.create_task_queue(_CONCURRENT_PART_COUNT) as uploads:
        while part := await transport.runtime.run_conversion(lambda _: next(parts, None)):
            if len(uploads) == _CONCURRENT_PART_COUNT:
                await uploads.join_oldest_task()
            file_name = f"rows[{row_count}:]"
            path = format_path(*segments, "parts", str(part_count), file_name=file_name)
            uploads.start_task(post_rows(transport, path, part, {}))
            # The first part to be stored fixes the schema, which must not depend on a race.
            if part_count == 0 and not has_schema:
                await uploads.join_oldest_task()
            part_count += 1
            row_count += sum(batch.num_rows for batch in part)
        while len(uploads):
            await uploads.join_oldest_task()
    return part_count
