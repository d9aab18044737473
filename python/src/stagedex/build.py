"""The handles of a build."""

import math
import time

from ._blocking import BlockingWrapper, wrap_method
from ._runtime import run_blocking
from ._transport import Transport, format_path
from ._versions import VersionTracker
from .errors import BuildError, UnavailableError
from .responses import BuildStatus

_POLL_INTERVAL = 0.5


class AsyncBuildJob:
    """A build on the cluster. It keeps running if this process exits."""

    def __init__(
        self, transport: Transport, tracker: VersionTracker, table_name: str, build_id: str
    ) -> None:
        self._transport = transport
        self._tracker = tracker
        self.table_name = table_name
        self.build_id = build_id

    def __repr__(self) -> str:
        return f"AsyncBuildJob(table_name={self.table_name!r}, build_id={self.build_id!r})"

    async def status(self) -> BuildStatus:
        """Return the build's current state and the progress of its stages."""
        return self._record_commit(await self._transport.get_json(self._format_path()))

    async def wait(
        self, timeout: float | None = None, *, progress: bool | None = None
    ) -> BuildStatus:
        """Wait until the build commits or, with `publish="manual"`, is staged.

        `progress` shows a bar on standard error; by default, if that is a terminal. Raises
        `BuildError` if the build ends without a commit, and `TimeoutError` after `timeout`
        seconds, which does not cancel the build. The wait continues through an outage of the store
        or the leader, while any node answers.
        """
        # Importing it costs more than a query.
        from tqdm import tqdm

        deadline = math.inf if timeout is None else time.monotonic() + timeout
        is_disabled = None if progress is None else not progress
        with tqdm(desc=f"build {self.build_id}", unit="task", disable=is_disabled) as bar:
            while True:
                wait_seconds = min(_POLL_INTERVAL, max(0, deadline - time.monotonic()))
                path = self._format_path(wait_ms=round(wait_seconds * 1000))
                try:
                    status = self._record_commit(
                        await self._transport.get_json(path, end_time=deadline)
                    )
                except UnavailableError as error:
                    if time.monotonic() >= deadline:
                        message = f"build {self.build_id} has no known outcome after {timeout} s"
                        raise TimeoutError(message) from error
                    if not error._is_from_node or self._transport.retry_timeout == 0:
                        raise
                    continue
                stages = status["stages"]
                bar.total = sum(stage["task_count"] for stage in stages)
                bar.n = sum(stage["completed_task_count"] for stage in stages)
                bar.refresh()
                if status["state"] in ("committed", "staged"):
                    return status
                if status["state"] != "running":
                    raise BuildError(status)
                if time.monotonic() >= deadline:
                    raise TimeoutError(f"build {self.build_id} is running after {timeout} s")

    async def publish(self, timeout: float | None = None) -> BuildStatus:
        """Commit the staged build, and `wait` for that. It is safe to repeat.

        Raises `ConflictError` if the build is neither staged nor already published.
        """
        await self._transport.post_json(self._format_path("publish"), {})
        return await self.wait(timeout, progress=False)

    async def cancel(self) -> BuildStatus:
        """Abort the build. The returned state is `committed` if the commit came first."""
        return self._record_commit(await self._transport.post_json(self._format_path("abort"), {}))

    async def retry(self) -> "AsyncBuildJob":
        """Repeat a build that ended without a commit, as a new build on the latest version."""
        status = await self._transport.post_json(self._format_path("retry"), {})
        return AsyncBuildJob(self._transport, self._tracker, self.table_name, status["build_id"])

    def _format_path(self, *segments: str, wait_ms: int | None = None) -> str:
        return format_path(
            "tables", self.table_name, "builds", self.build_id, *segments, wait_ms=wait_ms
        )

    def _record_commit(self, status: BuildStatus) -> BuildStatus:
        self._tracker.record_version(status["committed_version"] or 0)
        return status


class BuildJob(BlockingWrapper[AsyncBuildJob]):
    __doc__ = AsyncBuildJob.__doc__

    def __init__(self, handle: AsyncBuildJob) -> None:
        super().__init__(handle)
        self.table_name = handle.table_name
        self.build_id = handle.build_id

    def __repr__(self) -> str:
        return repr(self._handle).removeprefix("Async")

    status = wrap_method(AsyncBuildJob.status)
    wait = wrap_method(AsyncBuildJob.wait)
    publish = wrap_method(AsyncBuildJob.publish)
    cancel = wrap_method(AsyncBuildJob.cancel)

    def retry(self) -> "BuildJob":
        """Repeat a build that ended without a commit, as a new build on the latest version."""
        return BuildJob(run_blocking(self._handle.retry()))
