"""Write sets of real embeddings for `stagedex-recall-gate --embeddings OUTPUT_DIRECTORY`.

Each set is a directory of float32 matrices: `rows.npy`, and one file for each kind of query.
`ordinary.npy` has held-out rows.

  minilm_catalog  Product titles. The queries are brands' names, and descriptions of products.
  minilm_wordnet  WordNet, from Debian's package `wordnet-base`. The queries are questions.
  mpnet_wordnet   The same with a model of 768 dimensions, which needs `torch` and `transformers`.
                  It also writes `mpnet_families`, in which 1.5% of the rows are in families.
"""

import argparse
import os
from pathlib import Path

import numpy as np

from .catalog import generate_catalog_texts
from .models import Vectors, load_minilm, load_mpnet, normalize_rows
from .wordnet import read_wordnet_texts

DEFAULT_ROW_COUNTS = {"minilm_catalog": 400_000, "minilm_wordnet": 160_000, "mpnet_wordnet": 40_000}
HELD_OUT_ROW_COUNT = 400
FAMILY_ROW_FRACTION = 0.015
FAMILY_SIZE = 6
FAMILY_OFFSET_NORM = 0.9


def add_families(vectors: dict[str, Vectors]) -> dict[str, Vectors]:
    """Add the random offset of a family to a few rows, and to half of the held-out rows."""
    random, rows = np.random.default_rng(0), vectors["rows"].copy()
    affected, ordinary = np.split(vectors["ordinary"].copy(), 2)
    members = rows[:: round(1 / FAMILY_ROW_FRACTION)]
    directions = random.standard_normal((len(members) // FAMILY_SIZE, rows.shape[1]), np.float32)
    for part in (members, affected):
        offsets = normalize_rows(random.choice(directions, len(part)))
        part[:] = normalize_rows(part + np.float32(FAMILY_OFFSET_NORM) * offsets)
    return {"rows": rows, "affected": affected, "ordinary": ordinary}


def write_vectors(directory: Path, vectors: dict[str, Vectors]) -> None:
    directory.mkdir(parents=True, exist_ok=True)
    for name, matrix in vectors.items():
        np.save(directory / f"{name}.npy", matrix)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("names", nargs="+", choices=DEFAULT_ROW_COUNTS)
    parser.add_argument("--row-count", type=int, help=f"default: {DEFAULT_ROW_COUNTS}")
    parser.add_argument("--thread-count", type=int, default=os.cpu_count())
    parser.add_argument("--wordnet-directory", type=Path, default=Path("/usr/share/wordnet"))
    arguments = parser.parse_args()
    os.environ["TOKENIZERS_PARALLELISM"] = "false"
    for name in arguments.names:
        text_count = (arguments.row_count or DEFAULT_ROW_COUNTS[name]) + HELD_OUT_ROW_COUNT
        model = load_mpnet() if name == "mpnet_wordnet" else load_minilm()
        if name == "minilm_catalog":
            texts = generate_catalog_texts(text_count)
        else:
            texts = read_wordnet_texts(arguments.wordnet_directory, text_count)
        vectors = {kind: model.embed_texts(texts[kind], arguments.thread_count) for kind in texts}
        vectors["ordinary"], vectors["rows"] = np.split(vectors["rows"], [HELD_OUT_ROW_COUNT])
        write_vectors(arguments.output_directory / name, vectors)
        if name == "mpnet_wordnet":
            write_vectors(arguments.output_directory / "mpnet_families", add_families(vectors))


if __name__ == "__main__":
    main()
