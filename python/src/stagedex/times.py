"""A time of day with nanoseconds, which `datetime.time` cannot hold."""

import datetime
import operator
from collections.abc import Callable
from typing import Any, Self

_NANOSECONDS_PER_MICROSECOND = 1000


def _create_comparison(compare: Callable[[Any, Any], bool]) -> Callable[[Any, object], Any]:
    def compare_times(left: datetime.time, right: object) -> Any:
        if not isinstance(right, datetime.time):
            return NotImplemented
        return compare(_split_time(left), _split_time(right))

    return compare_times


def _split_time(time: datetime.time) -> tuple[datetime.time, int]:
    truncated = datetime.time(time.hour, time.minute, time.second, time.microsecond, time.tzinfo)
    return truncated, getattr(time, "nanosecond", 0)


class NanosecondTime(datetime.time):
    """A `Time64(ns)` value of a result that is no whole number of microseconds.

    As in `pandas.Timestamp`, `nanosecond` is the remainder, from 0 to 999. Comparisons and
    `isoformat` include it; `replace` and `strftime` drop it.
    """

    nanosecond: int = 0

    @classmethod
    def from_nanoseconds(cls, nanoseconds: int) -> Self:
        """Return the time that is `nanoseconds` after midnight."""
        microseconds, nanosecond = divmod(nanoseconds, _NANOSECONDS_PER_MICROSECOND)
        seconds, microsecond = divmod(microseconds, 1_000_000)
        time = cls(seconds // 3600, seconds // 60 % 60, seconds % 60, microsecond)
        time.nanosecond = nanosecond
        return time

    def to_nanoseconds(self) -> int:
        """Return the nanoseconds since midnight."""
        seconds = (self.hour * 60 + self.minute) * 60 + self.second
        microseconds = seconds * 1_000_000 + self.microsecond
        return microseconds * _NANOSECONDS_PER_MICROSECOND + self.nanosecond

    def isoformat(self, timespec: str = "auto") -> str:
        if timespec != "auto" or not self.nanosecond:
            return super().isoformat(timespec)
        return f"{super().isoformat('microseconds')}{self.nanosecond:03}"

    def __repr__(self) -> str:
        return f"NanosecondTime.from_nanoseconds({self.to_nanoseconds()})"

    def __reduce_ex__(self, protocol: object) -> tuple[Any, ...]:
        fields = self.hour, self.minute, self.second, self.microsecond, self.tzinfo
        return type(self), fields, {"nanosecond": self.nanosecond}

    def __hash__(self) -> int:
        return super().__hash__()

    __eq__ = _create_comparison(operator.eq)
    __ne__ = _create_comparison(operator.ne)
    __lt__ = _create_comparison(operator.lt)
    __le__ = _create_comparison(operator.le)
    __gt__ = _create_comparison(operator.gt)
    __ge__ = _create_comparison(operator.ge)
