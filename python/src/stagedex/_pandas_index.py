"""Which levels of a pandas index a write stores."""

from collections.abc import Callable
from typing import Any

from ._modules import is_instance
from .errors import InvalidInputError
from .responses import ColumnDescription

# pyarrow names the column of an unnamed level by this prefix, its position and `__`.
_LEVEL_PREFIX = "__index_level_"


def select_index(
    rows: Any, index: bool | None, get_columns: Callable[[], list[ColumnDescription]]
) -> Any:
    """Return `rows` with the index that the argument `index` of a write selects."""
    if not is_instance(rows, "pandas", "DataFrame"):
        if index is not None:
            raise InvalidInputError(f"index={index} needs a pandas DataFrame, not {type(rows)}")
        return rows
    if index is not None and not index:
        return rows.reset_index(drop=True)
    # Named levels become columns first, so they have no position.
    unnamed_count = sum(name is None for name in rows.index.names)
    level_names = [f"{_LEVEL_PREFIX}{position}__" for position in range(unnamed_count)]
    is_range = is_instance(rows.index, "pandas", "RangeIndex")
    is_default = is_range and (rows.index.start, rows.index.step) == (0, 1)
    if not level_names or (index is None and is_default):
        return rows
    column_names = [column["name"] for column in get_columns()]
    if index is None:
        # Labels and the row numbers of a sorted or filtered frame are the same input.
        if stored_names := [name for name in column_names if name.startswith(_LEVEL_PREFIX)]:
            raise InvalidInputError(
                f"the table has the column {stored_names[0]!r}, and the frame has an unnamed "
                "index; pass index=True to store the index there, as a repeat of the table's "
                "first write must, or index=False to ignore it"
            )
        return rows
    for name in level_names:
        if name in rows.columns:
            raise InvalidInputError(f"index=True, but the frame also has a column {name!r}")
        if column_names and name not in column_names:
            raise InvalidInputError(f"index=True, but the table has no column {name!r}")
    return rows.set_axis(_materialize_ranges(rows.index))


def _materialize_ranges(index: Any) -> Any:
    """Return `index` with stored labels in place of each range, for which pyarrow sends none."""
    import pandas

    if isinstance(index, pandas.MultiIndex):
        return index.set_levels([_materialize_ranges(level) for level in index.levels])
    if isinstance(index, pandas.RangeIndex):
        return pandas.Index(index.to_numpy(), name=index.name)
    return index


def list_sent_levels(frame: Any) -> list[Any]:
    """Return the levels of a pandas index that pyarrow makes columns, which are all but ranges."""
    levels = map(frame.index.get_level_values, range(frame.index.nlevels))
    return [level for level in levels if not is_instance(level, "pandas", "RangeIndex")]


def reset_named_index(frame: Any) -> Any:
    """Turn each named level of a pandas index into a column, unless an equal column exists."""
    import pandas

    names = {position: name for position, name in enumerate(frame.index.names) if name is not None}
    if not names:
        return frame
    # pandas would confuse an integer name with the position of another level.
    original_index = frame.index.set_names([None] * frame.index.nlevels)
    frame = frame.copy(deep=False)
    frame.index = original_index
    if isinstance(frame.index, pandas.MultiIndex):
        for index, level in enumerate(frame.index.levels):
            is_nullable = pandas.api.types.is_extension_array_dtype(level.dtype)
            has_integers = (level.dtype.kind in "iu" and not is_nullable) or (
                isinstance(level, pandas.IntervalIndex) and _has_large_bounds(level)
            )
            # pandas would make integers beside a missing label floats, which round them.
            if has_integers and (frame.index.codes[index] < 0).any():
                levels = list(frame.index.levels)
                levels[index] = level.astype(object)
                frame = frame.set_axis(frame.index.set_levels(levels))
    level_index = frame.index
    frame = frame.reset_index(list(names), drop=True)
    for position, name in names.items():
        if name not in frame.columns:
            values = _convert_level_labels(level_index.get_level_values(position))
            frame.insert(0, name, values.set_axis(frame.index))
        elif not any(
            frame[name].equals(each.to_frame().iloc[:, position].set_axis(frame.index))
            for each in (level_index, original_index)
        ):
            raise InvalidInputError(f"the index and the column {name!r} have different values")
    return frame


def _has_large_bounds(intervals: Any) -> bool:
    """Whether a bound of `intervals` is an integer that a float may round."""
    return intervals.dtype.subtype.kind in "iu" and any(
        abs(bound) > 2**53 for bound in (*intervals.left.tolist(), *intervals.right.tolist())
    )


def _convert_level_labels(labels: Any) -> Any:
    """Return `labels` as a series. Objects get the dtype that pandas infers, if none changes."""
    import pandas

    values = pandas.Series(labels, dtype=labels.dtype)
    inferred = values.infer_objects()
    # A comparison of the values would round the original as the inference does.
    is_exact = inferred.dtype == values.dtype or (
        list(map(str, inferred.dropna())) == list(map(str, values.dropna()))
    )
    return inferred if is_exact else values
