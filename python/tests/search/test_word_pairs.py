"""Phrases in a shard with enough text for an index of frequent word pairs."""

import numpy as np
import pyarrow as pa
from harness import IMPORT_PREFIX, encode_parquet
from stagedex import TextIndex

ROW_COUNT = 20_000
WORDS = ["the", "red", "of", "16", "GB", *(f"w{index}" for index in range(2000))]
PHRASES = ["the red", "of the", "the the", "red of the", "the w0 of", "16 GB", "16 GB the"]
# Only a shard with 10 GiB of text has pairs. Spaces are cheap to store and to tokenize.
PADDING_ROW_BYTES = 1 << 16
PADDING_ROW_COUNT = (10 << 30) // PADDING_ROW_BYTES
PADDING_FILE_COUNT = 64


def generate_rows():
    ranks = len(WORDS) ** np.random.default_rng(1).random((ROW_COUNT, 30)) - 1
    bodies = [" ".join(WORDS[rank] for rank in row) for row in ranks.astype(int)]
    return pa.table({"id": range(ROW_COUNT), "body": bodies})


def import_padding(testbed, table, file_indexes):
    row_count, directory = PADDING_ROW_COUNT // PADDING_FILE_COUNT, file_indexes[0]
    bodies = pa.DictionaryArray.from_arrays([0] * row_count, [" " * PADDING_ROW_BYTES])
    for index in file_indexes:
        ids = ROW_COUNT + index * row_count + np.arange(row_count)
        content = encode_parquet(pa.table({"id": ids, "body": bodies}), store_schema=False)
        testbed.write_object(f"incoming/{directory}/{index}.parquet", content)
    table.import_parquet(f"{IMPORT_PREFIX}/{directory}/").wait()


def search_phrases(table):
    """Return the count and the best rows of each of `PHRASES`."""
    results = [table.search().phrase(it).count().limit(50).execute() for it in PHRASES]
    return [(result.match_count, result.rows.to_pylist()) for result in results]


def build_index(table):
    """Return the size of the index in bytes."""
    table.create_index(TextIndex("body"), shard_count=1).wait()
    return sum(file["size_bytes"] for file in table.list_files() if file["kind"] == "index")


def test_phrases_with_word_pairs_equal_those_without(testbed):
    node, rows = testbed.start_cluster(), generate_rows()
    plain, paired = tables = [node.create_table(rows, name=name) for name in ("plain", "paired")]
    build_index(plain)
    import_padding(testbed, paired, range(PADDING_FILE_COUNT - 1))
    unpaired_bytes = build_index(paired)
    import_padding(testbed, paired, [PADDING_FILE_COUNT - 1])
    assert build_index(paired) > 1.05 * unpaired_bytes
    bodies = [f" {body} " for body in rows["body"].to_pylist()]
    for deleted_count in (0, 1000):
        for table in tables:
            table.delete(f"id < {deleted_count}")
        results = search_phrases(paired)
        assert results == search_phrases(plain)
        for phrase, (match_count, _) in zip(PHRASES, results, strict=True):
            assert match_count == sum(f" {phrase} " in body for body in bodies[deleted_count:]) > 0
    assert paired.verify()["ok"]
