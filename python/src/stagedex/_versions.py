"""The state behind read-your-writes and monotonic reads."""

import math
import threading
import time


class VersionTracker:
    """The newest version of one table that a connection has seen.

    Version numbers restart when a table is dropped and created again, so a number proves nothing
    about a version that a node last saw as the latest before `_reset_time`.
    """

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self.version = 0
        self._reset_time = -math.inf

    def record_version(self, version: int) -> None:
        with self._lock:
            self.version = max(self.version, version)

    def reset_version(self) -> None:
        with self._lock:
            self._reset_time = time.monotonic()
            self.version = 0

    def is_after_reset(self, monotonic_time: float) -> bool:
        return monotonic_time > self._reset_time
