"""A random sequence of operations on one table, with checks after each."""

from typing import Any

import numpy as np
import pyarrow as pa
import pytest
import stagedex
from numpy.random import Generator

from .api import TableApi
from .columns import SCALAR_TYPES
from .filters import generate_predicate, is_comparable_list
from .formats import encode_rows, respell_rows
from .model import TEXT_COLUMNS, TableModel, Version
from .omissions import clear_omitted_values, encode_partial_rows
from .queries import QueryCheck
from .sampling import choose_count, choose_item, choose_subset, convert_to_mask
from .texts import TOKENIZERS
from .vectors import METRICS

STEP_COUNT = 8
QUERY_ROUND_COUNT = 3
MAX_VECTOR_VALUES_PER_ROW = 32
MAX_TASK_COUNT = 40
MIN_MEAN_RECALL = 0.95
MIN_RECALL_SAMPLE_COUNT = 5


class Scenario:
    def __init__(
        self, random: Generator, table: stagedex.Table, api: TableApi, max_row_count: int
    ) -> None:
        self.random, self.table, self.api = random, table, api
        self.model = TableModel(random)
        dimension = max(self.model.vectors.dimension, MAX_VECTOR_VALUES_PER_ROW)
        self.max_row_count = max(1, max_row_count * MAX_VECTOR_VALUES_PER_ROW // dimension)
        self.recalls: list[float] = []
        print(self.model.vectors, self.model.key_type, self.model.scalar_types)

    def run_steps(self) -> None:
        operations = [self.write_rows, self.build_indexes] * 3 + [self.delete_rows] * 2
        operations += [
            self.write_rows,
            self.upsert_partial_rows,
            self.update_rows,
            self.restore_version,
        ]
        for step in range(STEP_COUNT):
            operation = choose_item(self.random, operations) if step else self.write_rows
            operation()
            self.check_version(max(self.model.versions))
        self.check_version(self.choose_version_number())
        if len(self.recalls) >= MIN_RECALL_SAMPLE_COUNT:
            assert np.mean(self.recalls) >= MIN_MEAN_RECALL, f"recalls are {self.recalls}"

    def choose_version_number(self) -> int:
        """Return a version that has a schema."""
        return choose_item(self.random, sorted(self.model.versions)[1:])

    def write_rows(self) -> None:
        random, first_serial = self.random, len(self.model.rows)
        row_count = max(choose_count(random, self.max_row_count) for _ in range(2))
        rows = self.model.generate_rows(random, row_count, first_serial)
        is_upsert = random.random() < 0.3
        print(f"writing {row_count} rows, is_upsert={is_upsert}")
        if random.random() < 0.2:
            write = self.table.upsert if is_upsert else self.table.add
            response = write(respell_rows(random, rows))
        else:
            media_type, body = encode_rows(random, rows, has_schema=first_serial > 0)
            response = self.api.post_rows("/upsert" if is_upsert else "/append", media_type, body)
        version, stored_row_count = self.model.write_rows(rows, is_upsert)
        assert response["row_count"] == stored_row_count
        self.model.versions[response["version"]] = version

    def generate_rows_with_stored_keys(self) -> pa.RecordBatch:
        """Return rows of which about half have the key of an earlier row."""
        random, stored_keys = self.random, self.model.rows["id"]
        row_count = choose_count(random, self.max_row_count)
        rows = self.model.generate_rows(random, row_count, len(stored_keys))
        stored_keys = stored_keys.take(random.integers(len(stored_keys), size=row_count))
        keys = pa.concat_arrays([stored_keys, rows["id"]])
        return rows.set_column(0, "id", keys.take(random.permutation(len(keys))[:row_count]))

    def upsert_partial_rows(self) -> None:
        rows = self.generate_rows_with_stored_keys()
        media_type, body, omissions = encode_partial_rows(self.random, rows)
        if erased_columns := self.model.list_erased_columns(rows, omissions):
            with pytest.raises(AssertionError, match=r"400 .*the upsert omits") as refusal:
                self.api.post_rows("/upsert", media_type, body)
            message = str(refusal.value).partition("]")[0]
            assert {name for name in omissions if f'\\"{name}\\"' in message} == erased_columns
            return
        response = self.api.post_rows("/upsert", media_type, body)
        version, row_count = self.model.write_rows(clear_omitted_values(rows, omissions), True)
        assert response["row_count"] == row_count
        self.model.versions[response["version"]] = version

    def update_rows(self) -> None:
        rows = self.generate_rows_with_stored_keys()
        # A serial identifies one row, so each key may change at most one.
        _, first_indexes = np.unique(rows["id"].to_numpy(zero_copy_only=False), return_index=True)
        rows = rows.take(np.sort(first_indexes))
        rows = rows.filter(np.bincount(self.model.match_keys(rows)[1], minlength=len(rows)) < 2)
        if len(rows) == 0:
            return
        first_serial = len(self.model.rows)
        rows = rows.set_column(1, "serial", pa.arange(first_serial, first_serial + len(rows)))
        media_type, body, omissions = encode_partial_rows(self.random, rows)
        response = self.api.post_rows("/update", media_type, body)
        version, row_count = self.model.update_rows(rows, omissions)
        assert response["row_count"] == row_count
        self.model.versions[response["version"]] = version

    def delete_rows(self) -> None:
        predicate = generate_predicate(self.random, self.model.rows)
        response = self.api.post_json("/delete", {"filter": predicate.sql})
        old_version = self.model.get_latest_version()
        version = old_version.delete_rows(convert_to_mask(predicate.values))
        assert response["row_count"] == len(old_version.live_serials) - len(version.live_serials)
        self.model.versions[response["version"]] = version

    def restore_version(self) -> None:
        number = self.choose_version_number()
        response = self.api.post_json("/restore", {"version": number})
        self.model.versions[response["version"]] = self.model.versions[number]

    def choose_indexes(self) -> list[dict[str, Any]]:
        random = self.random
        vector_index = stagedex.VectorIndex(
            "embedding",
            name="vector",
            metric=choose_item(random, METRICS),
            partition_count=choose_item(random, [None, None, choose_count(random, 2048)]),
            quantizer=choose_item(random, [None, "pq", "rabitq"]),
        )
        text_index = stagedex.TextIndex(
            choose_subset(random, TEXT_COLUMNS, min_count=1),
            name="text",
            tokenizer=choose_item(random, TOKENIZERS),
            positions=random.random() < 0.8,
        )
        scalar_indexes = [
            stagedex.ScalarIndex(field.name)
            for field in self.model.rows.schema
            if field.type in SCALAR_TYPES or is_comparable_list(field.name, field.type)
        ]
        indexes = [index for index in (vector_index, text_index) if random.random() < 0.8]
        indexes += choose_subset(random, scalar_indexes, min_count=0 if indexes else 1)
        return [index.to_dict() for index in indexes]

    def build_indexes(self) -> None:
        indexes = self.choose_indexes()
        fields: dict[str, Any] = {}
        if self.random.random() < 0.6:
            row_count = len(self.model.rows)
            task_row_count = choose_count(self.random, row_count)
            fields["task_row_count"] = max(task_row_count, row_count // MAX_TASK_COUNT)
        build = self.api.post_json("/builds", {**fields, "indexes": indexes})
        has_concurrent_write = self.random.random() < 0.3
        if has_concurrent_write:
            choose_item(self.random, [self.write_rows, self.delete_rows])()
        status = self.table.get_build(build["build_id"]).wait(timeout=300)
        new_indexes = {index["name"]: index for index in indexes}
        self.model.record_build(status["committed_version"], new_indexes)

    def check_version(self, number: int) -> None:
        self.check_description(number, self.model.versions[number])
        for _ in range(QUERY_ROUND_COUNT):
            check = QueryCheck(self.random, self.api, self.model, number)
            check.check_key_order()
            check.check_text()
            if (recall := check.check_vector()) is not None:
                self.recalls.append(recall)
        check.check_hybrid()
        verification = self.api.post_json("/verify", {"version": number})
        assert verification["ok"], verification["errors"]

    def check_description(self, number: int, version: Version) -> None:
        description = self.api.get_json(f"?version={number}")
        assert description["row_count"] == len(version.live_serials)
        row_counts = {
            index["name"]: index["indexed_row_count"] + index["unindexed_row_count"]
            for index in description["indexes"]
        }
        assert row_counts == dict.fromkeys(version.indexes, len(version.live_serials))
