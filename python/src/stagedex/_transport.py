"""HTTP requests with failover and retries."""

import json
import math
import random
import time
import uuid
from collections.abc import Mapping, Sequence
from typing import Any
from urllib.parse import quote, urlencode

from . import errors
from ._http import Body
from ._pool import ConnectError, ConnectionPool
from ._runtime import Runtime

ARROW_MEDIA_TYPE = "application/vnd.apache.arrow.stream"
# The timeout in seconds of requests whose duration grows with the table.
SCAN_TIMEOUT = 3600.0

# The time in seconds that an attempt gets at or after the `end_time` of its request.
_MIN_ATTEMPT_TIMEOUT = 2.0
_MIN_RETRY_DELAY = 0.02
_MAX_RETRY_DELAY = 1.0
_RETRYABLE_PROXY_STATUSES = {429, 502, 503, 504}
_ERROR_TYPES: dict[int, type[errors.StagedexError]] = {
    400: errors.InvalidInputError,
    401: errors.AuthenticationError,
    403: errors.AuthenticationError,
    404: errors.NotFoundError,
    409: errors.ConflictError,
    410: errors.ExpiredError,
    413: errors.InvalidInputError,
}


def format_path(*segments: str, **parameters: object) -> str:
    """Percent-encode `segments` and the `parameters` that are not None."""
    path = "/v1/" + "/".join(quote(segment, safe="") for segment in segments)
    query = urlencode({name: value for name, value in parameters.items() if value is not None})
    return f"{path}?{query}" if query else path


def encode_json(fields: Mapping[str, object]) -> bytes:
    """Encode the `fields` that are not None."""
    present_fields = {name: value for name, value in fields.items() if value is not None}
    return json.dumps(present_fields, allow_nan=False, separators=(",", ":")).encode()


def decode_json(content: memoryview) -> Any:
    return json.loads(bytes(content))


def create_write_headers(idempotency_key: str | None) -> dict[str, str]:
    """Return the headers that make all attempts of a write take effect once."""
    key = uuid.uuid4().hex if idempotency_key is None else idempotency_key
    _check_header_value("idempotency_key", key)
    return {"Idempotency-Key": key}


def _check_header_value(name: str, value: str) -> None:
    if not (value and value.isascii() and value.isprintable()):
        raise errors.InvalidInputError(f"{name} must consist of printable ASCII characters")


def _decode_error(url: str, status: int, content: memoryview) -> errors.StagedexError:
    try:
        detail = decode_json(content)["error"]
        message, is_retryable = detail["message"], detail["retryable"]
        version, staleness_ms = detail.get("version"), detail.get("staleness_ms", 0)
        is_from_node, request_id = True, detail.get("request_id")
    except (ValueError, LookupError, TypeError):
        message = f"{url} answered with HTTP status {status}"
        is_retryable = status in _RETRYABLE_PROXY_STATUSES
        version, staleness_ms, is_from_node, request_id = None, 0, False, None
    if is_retryable:
        error = errors.UnavailableError(message)
        error._is_from_node, error.request_id = is_from_node, request_id
        return error
    refusal = _ERROR_TYPES.get(status, errors.StagedexError)(message)
    refusal.request_id = request_id
    if version is not None:
        refusal._checked_version = (version, staleness_ms)
    return refusal


def _create_unknown_outcome_error(refusal: errors.StagedexError) -> errors.UnavailableError:
    """A refusal binds no idempotency key, so a delayed attempt commits once the table allows it."""
    error = errors.UnavailableError(
        "an attempt of the write got no definite answer and may still take effect, although the "
        f"next was refused: {refusal}"
    )
    error._is_from_node, error.request_id = True, refusal.request_id
    return error


class Transport:
    """Sends each request to the URL that answered last, and to the next one if that fails."""

    def __init__(
        self,
        runtime: Runtime,
        urls: Sequence[str],
        api_key: str | None,
        request_timeout: float,
        retry_timeout: float,
        tls_ca: str | None,
    ) -> None:
        # A failover must not send the key and the rows of an encrypted connection in plain text.
        requires_tls = tls_ca or any(url.startswith("https://") for url in urls)
        schemes = ("https://",) if requires_tls else ("http://", "https://")
        if not urls or not all(url.startswith(schemes) for url in urls):
            message = f"urls must be 1 or more URLs that start with {' or '.join(schemes)}: {urls}"
            raise errors.InvalidInputError(message)
        self.runtime = runtime
        self.request_timeout = request_timeout
        self.retry_timeout = retry_timeout
        self._pools = [ConnectionPool(runtime, url, tls_ca) for url in urls]
        self._headers = {"Content-Type": "application/json"}
        if api_key is not None:
            _check_header_value("api_key", api_key)
            self._headers["Authorization"] = f"Bearer {api_key}"
        self._preferred_index = 0

    async def close(self) -> None:
        try:
            await self.runtime.join_cleanups()
        finally:
            for pool in self._pools:
                pool.close()

    async def get_json(self, path: str, *, end_time: float = math.inf) -> Any:
        return decode_json(await self.send_request("GET", path, end_time=end_time))

    async def post_json(
        self,
        path: str,
        fields: Mapping[str, object],
        idempotency_key: str | None = None,
        *,
        max_timeout: float = 0,
    ) -> Any:
        body, headers = encode_json(fields), create_write_headers(idempotency_key)
        response = await self.send_request("POST", path, body, headers, max_timeout=max_timeout)
        return decode_json(response)

    async def post_scan(self, path: str, fields: Mapping[str, object]) -> Any:
        """Send a request that a repeat would start anew, and wait while its node is live."""
        body, headers = encode_json(fields), create_write_headers(None)
        response = await self.send_request(
            "POST", path, body, headers, SCAN_TIMEOUT, liveness_timeout=self.request_timeout
        )
        return decode_json(response)

    async def send_request(
        self,
        method: str,
        path: str,
        body: Body = None,
        headers: Mapping[str, str] | None = None,
        timeout: float | None = None,
        deadline: float | None = None,
        *,
        max_timeout: float = 0,
        end_time: float = math.inf,
        liveness_timeout: float | None = None,
    ) -> memoryview:
        """Return the body of the first successful response.

        `timeout` limits each attempt. Every URL gets one attempt; after that, none starts later
        than the monotonic time `deadline`, which defaults to `retry_timeout` after the first
        failure. An attempt that reaches a `timeout` below `max_timeout` doubles it, and is no such
        failure. The monotonic time `end_time` limits both `timeout` and `deadline`. With
        `liveness_timeout`, an attempt also ends if its node does not answer `/healthz` within it.
        """
        headers = {**self._headers, **(headers or {})}
        async with self.runtime.limit_requests():
            return await self._send_attempts(
                method,
                path,
                body,
                headers,
                timeout or self.request_timeout,
                deadline,
                max_timeout,
                end_time,
                liveness_timeout,
            )

    async def _send_attempts(
        self,
        method: str,
        path: str,
        body: Body,
        headers: Mapping[str, str],
        timeout: float,
        deadline: float | None,
        max_timeout: float,
        end_time: float,
        liveness_timeout: float | None,
    ) -> memoryview:
        index, url_count = self._preferred_index, len(self._pools)
        attempt_count, delay = 0, _MIN_RETRY_DELAY
        # The number of the last attempt that a node answered.
        answered_attempt = -math.inf
        # Whether an attempt without a definite answer may still reach a node, or its commit.
        has_pending_attempt = False

        def record_pending_attempt() -> None:
            nonlocal has_pending_attempt
            has_pending_attempt = True

        while True:
            pool, start_time, is_extended = self._pools[index], time.monotonic(), False
            timeout = min(timeout, max(end_time - start_time, _MIN_ATTEMPT_TIMEOUT))
            try:
                status, content = await pool.send_request(
                    method, path, body, headers, timeout, record_pending_attempt, liveness_timeout
                )
            except OSError as cause:
                error: errors.StagedexError = errors.UnavailableError(
                    f"the request to {pool.url} failed: {cause!r}"
                )
                has_pending_attempt |= not isinstance(cause, ConnectError)
                is_extended = timeout < max_timeout and time.monotonic() - start_time >= timeout
            else:
                if status < 300:
                    return content
                error = _decode_error(pool.url, status, content)
                has_pending_attempt |= isinstance(error, errors.UnavailableError) and status != 429
            if not isinstance(error, errors.UnavailableError):
                if has_pending_attempt and "Idempotency-Key" in headers and status < 500:
                    raise _create_unknown_outcome_error(error) from error
                raise error
            index = self._preferred_index = (index + 1) % url_count
            attempt_count += 1
            if error._is_from_node:
                answered_attempt = attempt_count
            # URLs that have never accepted a connection are wrong addresses, not an outage.
            has_connected = any(pool.has_connected for pool in self._pools)
            if is_extended and has_connected:
                timeout = min(2 * timeout, max_timeout)
                continue
            if deadline is None:
                deadline = min(time.monotonic() + self.retry_timeout, end_time)
            if attempt_count >= url_count and (time.monotonic() >= deadline or not has_connected):
                error._is_from_node = attempt_count - answered_attempt < url_count
                raise error
            if attempt_count % url_count == 0:
                await self.runtime.sleep(delay * random.uniform(0.5, 1.0))
                delay = min(2 * delay, _MAX_RETRY_DELAY)
