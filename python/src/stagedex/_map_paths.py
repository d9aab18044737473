"""The positions of maps in a column's type. Python has no type that tells a map from a struct."""

import re

# From a column inwards: the name of a field, or `None` for the items of a list or a map.
ValuePath = tuple[str | None, ...]

_TOKEN_PATTERN = re.compile(r'"(?P<text>(?:[^"\\]|\\.)*)"|(?P<type_name>\w+)\(|\)')
_ESCAPE_PATTERN = re.compile(r"\\u\{(\w+)\}|\\(.)")
_ESCAPED_CHARACTERS = {"0": "\0", "n": "\n", "r": "\r", "t": "\t"}


def list_map_paths(column_type: str) -> list[ValuePath]:
    """Return the path of each map in `column_type`, which is in the notation of `describe`."""
    map_paths: list[ValuePath] = []
    path: list[str | None] = []
    type_names: list[str] = []
    for token in _TOKEN_PATTERN.finditer(column_type):
        if token["type_name"]:
            if token["type_name"] == "Map":
                map_paths.append(tuple(path))
            type_names.append(token["type_name"])
            path.append(None)
        elif token["text"] is None:
            del type_names[-1], path[-1]
        elif type_names[-1] == "Struct":
            path[-1] = _ESCAPE_PATTERN.sub(_decode_escape, token["text"])
    return map_paths


def _decode_escape(match: re.Match[str]) -> str:
    return chr(int(match[1], 16)) if match[1] else _ESCAPED_CHARACTERS.get(match[2], match[2])
