"""The expected contents of every version of a table."""

from dataclasses import dataclass, field, replace
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.random import Generator

from .columns import INTEGER_TYPES, choose_type, generate_column, generate_values
from .omissions import Omissions
from .sampling import choose_item, convert_to_mask
from .texts import TokenizedColumn, generate_text_column
from .vectors import VectorDistribution

TEXT_COLUMNS = ["title", "body"]


@dataclass(frozen=True)
class Version:
    live_serials: np.ndarray
    indexes: dict[str, dict[str, Any]] = field(default_factory=dict)

    def delete_rows(self, is_deleted: np.ndarray) -> "Version":
        """Remove the rows for which `is_deleted`, indexed by serial, is true."""
        live_serials = self.live_serials[~is_deleted[self.live_serials]]
        if len(live_serials) == len(self.live_serials):
            return self
        return replace(self, live_serials=live_serials)


class TableModel:
    """`rows` has every row ever written. Its column `serial` is the row's index in it."""

    def __init__(self, random: Generator) -> None:
        self.key_type = choose_item(random, [*INTEGER_TYPES, *[pa.int64(), pa.string()] * 5])
        self.scalar_types = {
            f"c{index}": choose_type(random) for index in range(random.integers(6))
        }
        self.vectors = VectorDistribution.choose(random)
        self.rows = self.generate_rows(random, 1, first_serial=0).slice(0, 0)
        self.versions = {1: Version(np.arange(0))}
        self.tokenized_columns: dict[tuple[str, str], TokenizedColumn] = {}

    def generate_rows(self, random: Generator, row_count: int, first_serial: int) -> pa.RecordBatch:
        serials = pa.arange(first_serial, first_serial + row_count)
        keys = generate_values(random, self.key_type, row_count)
        if random.random() < 0.5:
            keys = serials.cast(self.key_type, safe=False)
        columns = {
            "id": keys,
            "serial": serials,
            "embedding": self.vectors.generate_column(random, row_count),
            **{name: generate_text_column(random, row_count) for name in TEXT_COLUMNS},
        }
        for name, data_type in self.scalar_types.items():
            columns[name] = generate_column(random, data_type, row_count)
        return pa.record_batch(columns)

    def get_latest_version(self) -> Version:
        return self.versions[max(self.versions)]

    def write_rows(self, rows: pa.RecordBatch, is_upsert: bool) -> tuple[Version, int]:
        """Return the version after the write, and the number of rows that it stores."""
        version, serials = self.get_latest_version(), rows["serial"].to_numpy()
        if is_upsert:
            version = version.delete_rows(convert_to_mask(pc.is_in(self.rows["id"], rows["id"])))
            last_rows = pa.table(rows).group_by("id").aggregate([("serial", "max")])
            serials = last_rows["serial_max"].to_numpy()
        return self.add_rows(version, rows, serials)

    def add_rows(
        self, version: Version, rows: pa.RecordBatch, serials: np.ndarray
    ) -> tuple[Version, int]:
        """Record `rows`, of which those with `serials` become live."""
        self.rows = pa.concat_batches([self.rows, rows])
        self.tokenized_columns.clear()
        live_serials = np.concatenate([version.live_serials, serials])
        return replace(version, live_serials=live_serials), len(serials)

    def match_keys(self, rows: pa.RecordBatch) -> tuple[np.ndarray, np.ndarray]:
        """Return the serials of the live rows with a key of `rows`, and each key's last index."""
        serials = self.get_latest_version().live_serials
        positions = pc.index_in(self.rows["id"].take(serials), rows["id"][::-1])
        is_matched = convert_to_mask(positions.is_valid())
        return serials[is_matched], len(rows) - 1 - positions.drop_null().to_numpy()

    def list_erased_columns(self, rows: pa.RecordBatch, omissions: Omissions) -> set[str]:
        """Return the columns in which an upsert omits a value that is stored and not null."""
        serials, indexes = self.match_keys(rows)
        return {
            name
            for name, is_omitted in omissions.items()
            if convert_to_mask(self.rows[name].is_valid())[serials[is_omitted[indexes]]].any()
        }

    def update_rows(self, rows: pa.RecordBatch, omissions: Omissions) -> tuple[Version, int]:
        """Return the version after an update of distinct keys that each have at most one row."""
        serials, indexes = self.match_keys(rows)
        for name, is_omitted in omissions.items():
            sources = rows["serial"].to_numpy().copy()
            sources[indexes] = np.where(is_omitted[indexes], serials, sources[indexes])
            values = pa.concat_arrays([self.rows[name], rows[name]]).take(sources)
            rows = rows.set_column(rows.schema.get_field_index(name), name, values)
        version = self.get_latest_version()
        version = version.delete_rows(np.isin(np.arange(len(self.rows)), serials))
        return self.add_rows(version, rows, rows["serial"].to_numpy()[indexes])

    def record_build(self, committed_number: int, indexes: dict[str, dict[str, Any]]) -> None:
        """Add `indexes` to a build's version, and to that of a write that committed after it."""
        previous_number = max(number for number in self.versions if number < committed_number)
        self.versions[committed_number] = self.versions[previous_number]
        for number, version in self.versions.items():
            if number >= committed_number:
                self.versions[number] = replace(version, indexes=version.indexes | indexes)

    def get_live_mask(self, version: Version) -> np.ndarray:
        return np.bincount(version.live_serials, minlength=len(self.rows)) > 0

    def tokenize_column(self, name: str, tokenizer: str) -> TokenizedColumn:
        if (name, tokenizer) not in self.tokenized_columns:
            self.tokenized_columns[name, tokenizer] = TokenizedColumn(self.rows[name], tokenizer)
        return self.tokenized_columns[name, tokenizer]
