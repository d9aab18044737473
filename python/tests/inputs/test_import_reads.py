"""The requests and the bytes with which an import reads its source."""

import numpy as np
import pyarrow as pa
import pytest
from harness import IMPORT_PREFIX, encode_parquet

MIB = 1 << 20
ROW_COUNT = 40_000


def create_strings(generator, count, length):
    def create_column():
        letters = generator.integers(97, 123, (ROW_COUNT, length), np.uint8)
        return pa.array(letters.view(f"S{length}").ravel()).cast(pa.string())

    return {f"text_{index}": create_column() for index in range(count)}


def create_vectors(generator):
    elements = generator.random(ROW_COUNT * 768, np.float32)
    return {"embedding": pa.ListArray.from_arrays(range(0, len(elements) + 1, 768), elements)}


def create_integers(generator, count):
    return {f"number_{index}": generator.integers(0, 2**62, ROW_COUNT) for index in range(count)}


def create_struct(generator):
    strings = create_strings(generator, 24, 110)
    return {"details": pa.StructArray.from_arrays(list(strings.values()), list(strings))}


SHAPES = {
    "vectors": lambda generator: create_vectors(generator) | create_strings(generator, 2, 40),
    "vectors and integers": lambda it: create_vectors(it) | create_integers(it, 200),
    "integers": lambda generator: create_integers(generator, 200),
    "struct": create_struct,
}


@pytest.mark.parametrize(
    ("shape", "row_group_size"), [*((shape, None) for shape in SHAPES), ("struct", 100)]
)
def test_import_reads_each_byte_twice_in_large_ranges(testbed, shape, row_group_size):
    rows = pa.table({"id": range(ROW_COUNT), **SHAPES[shape](np.random.default_rng(1))})
    content = encode_parquet(rows, row_group_size=row_group_size)
    testbed.start_coordinator()
    node = testbed.start_query_node()
    worker = testbed.start_worker(thread_count=1, store_proxy=True)
    testbed.write_object("incoming/rows.parquet", content)
    sizes = worker.store_proxy.record_read_sizes("/incoming/rows.parquet")
    table = node.create_table(auto_index=False)
    assert table.import_parquet(IMPORT_PREFIX).wait()["row_count"] == ROW_COUNT
    print(f"{len(content) / MIB:.0f} MiB, {len(sizes)} GETs, {sum(sizes) / len(content):.2f} times")
    assert len(sizes) <= len(content) / MIB
    assert 2 * len(content) * 0.99 <= sum(sizes) <= 2.2 * len(content)
    assert not worker.exceeds_memory_limit()
    last_row = table.search().select(*rows.column_names[1:]).where("id = ?", ROW_COUNT - 1)
    assert last_row.to_list() == rows.slice(ROW_COUNT - 1).to_pylist()
