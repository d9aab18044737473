"""The parts of a column's type that Python values cannot express."""

import enum
import re

# From a column inwards: the name of a field, or `None` for the items of a list or a map.
ValuePath = tuple[str | None, ...]

_TOKEN_PATTERN = re.compile(r'"(?P<text>(?:[^"\\]|\\.)*)"|(?P<type_name>\w+)\(|\)')
_ESCAPE_PATTERN = re.compile(r"\\u\{(\w+)\}|\\(.)")
_ESCAPED_CHARACTERS = {"0": "\0", "n": "\n", "r": "\r", "t": "\t"}


class StoredType(enum.Enum):
    # A dict may also be a struct.
    MAP = enum.auto()
    # A `numpy.datetime64` has no zone.
    ZONED_TIMESTAMP = enum.auto()


def find_stored_types(column_type: str) -> dict[ValuePath, StoredType]:
    """Return each `StoredType` in `column_type`, which is in the notation of `describe`."""
    stored_types: dict[ValuePath, StoredType] = {}
    path: list[str | None] = []
    type_names: list[str] = []
    for token in _TOKEN_PATTERN.finditer(column_type):
        if token["type_name"]:
            if token["type_name"] == "Map":
                stored_types[tuple(path)] = StoredType.MAP
            type_names.append(token["type_name"])
            path.append(None)
        elif token["text"] is None:
            del type_names[-1], path[-1]
        elif type_names[-1] == "Struct":
            path[-1] = _ESCAPE_PATTERN.sub(_decode_escape, token["text"])
        elif type_names[-1] == "Timestamp":
            stored_types[tuple(path[:-1])] = StoredType.ZONED_TIMESTAMP
    return stored_types


def _decode_escape(match: re.Match[str]) -> str:
    return chr(int(match[1], 16)) if match[1] else _ESCAPED_CHARACTERS.get(match[2], match[2])
