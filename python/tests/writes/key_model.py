"""What each write does to the rows of a key, one write at a time, as the manual states it."""

from dataclasses import dataclass, field


class RefusedWriteError(Exception):
    """The write would erase a stored value that it omits."""


def get_greatest(rows):
    return max((row["revision"] for row in rows), default=None)


def select_key(rows, key):
    return [row for row in rows if row["id"] == key]


def select_winners(rows, if_greater):
    """Return the last row of each key, or the first of the greatest value."""
    winners = {}
    for row in rows:
        other = winners.get(row["id"])
        if not (if_greater and other and other["revision"] >= row["revision"]):
            winners[row["id"]] = row
    return winners.values()


def check_omitted_values(dropped_rows, supplied_columns):
    for row in dropped_rows:
        if any(value is not None for name, value in row.items() if name not in supplied_columns):
            raise RefusedWriteError


@dataclass
class Export:
    """The source of a `replace`, and the writes after its `since_version`."""

    rows: list
    # The table's rows at `since_version`. Every write gives its rows a new tag.
    unchanged_tags: set
    deleted_tags: set = field(default_factory=set)
    matched_keys: set = field(default_factory=set)
    updated_keys: set = field(default_factory=set)
    has_writes: bool = False
    has_unraised_write: bool = False
    is_restored: bool = False


class TableModel:
    def __init__(self):
        self.rows, self.export, self.committed_tags = [], None, set()

    def start_version(self):
        """Begin a group of writes, of which a `replace` sees only the result."""
        self.committed_tags = {row["tag"] for row in self.rows}

    def start_export(self, rows):
        self.export = Export(rows, {row["tag"] for row in self.rows})

    def append_rows(self, rows):
        self.swap_rows([], rows)
        return len(rows)

    def upsert_rows(self, rows, if_greater):
        swaps = []
        for row in select_winners(rows, if_greater):
            stored = select_key(self.rows, row["id"])
            if not (if_greater and stored and get_greatest(stored) >= row["revision"]):
                check_omitted_values(stored, row)
                swaps.append((stored, [row]))
        for swap in swaps:
            self.swap_rows(*swap)
        return len(swaps)

    def update_rows(self, rows, if_greater):
        row_count = 0
        for row in select_winners(rows, if_greater):
            stored = select_key(self.rows, row["id"])
            stored = [it for it in stored if not if_greater or it["revision"] < row["revision"]]
            self.swap_rows(stored, [it | row for it in stored])
            if self.export and any(it["tag"] in self.committed_tags for it in stored):
                self.export.updated_keys.add(row["id"])
            row_count += len(stored)
        return row_count

    def delete_rows(self, is_match):
        deleted = [row for row in self.rows if is_match(row)]
        self.swap_rows(deleted, [])
        if export := self.export:
            export.deleted_tags |= {row["tag"] for row in export.rows if is_match(row)}
            export.matched_keys |= {row["id"] for row in deleted}
        return len(deleted)

    def restore_rows(self, rows):
        self.rows = list(rows)
        if self.export:
            self.export.has_writes = self.export.is_restored = True

    def swap_rows(self, old_rows, new_rows):
        self.rows = [row for row in self.rows if not any(row is it for it in old_rows)] + new_rows
        if self.export and (old_rows or new_rows):
            self.export.has_writes = True
            if old_rows and new_rows and get_greatest(new_rows) <= get_greatest(old_rows):
                self.export.has_unraised_write = True

    def resolve_key(self, key):
        """Return the rows of `key` after a `replace` with `if_greater`, or None for a conflict."""
        export, stored = self.export, select_key(self.rows, key)
        source = select_key(export.rows, key)
        unchanged = [row for row in stored if row["tag"] in export.unchanged_tags]
        written = [row for row in stored if row["tag"] not in export.unchanged_tags]
        compared = source
        source = [row for row in source if row["tag"] not in export.deleted_tags]
        if compared and unchanged and get_greatest(unchanged) > get_greatest(source or compared):
            return stored
        if not source or (key in export.matched_keys and not unchanged):
            return written
        if unchanged and key in export.updated_keys:
            return stored if get_greatest(stored) >= get_greatest(source) else None
        if not written:
            return source
        if (get_greatest(stored), len(stored)) > (get_greatest(source), 1):
            return stored
        is_unraised = unchanged and any(it["revision"] <= get_greatest(unchanged) for it in written)
        return None if is_unraised else source

    def resolve_export(self, if_greater):
        """Return the rows after the `replace`, or None if it must end in a conflict."""
        if not if_greater:
            return None if self.export.has_writes else self.export.rows
        keys = {row["id"] for row in self.rows + self.export.rows}
        results = [self.resolve_key(key) for key in keys]
        if self.export.is_restored or None in results:
            return None
        return [row for rows in results for row in rows]
