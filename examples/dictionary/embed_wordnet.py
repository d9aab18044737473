"""Embed WordNet's definitions and write them as a data set for `stagedex-bench build --data`.

WordNet is the work of Princeton University. Debian's package `wordnet-base` installs it.

Files written to output_directory:
  part-00000.parquet  id, embedding, title, body, category
  queries.npy         embeddings of short questions, which are not in the table
  ground_truth.npy    the ids of each query's ten nearest rows by cosine distance
  text_queries.txt    the questions
"""

import argparse
import random
import re
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

MODEL_NAME = "sentence-transformers/all-MiniLM-L6-v2"
QUERY_COUNT = 1_000
NEIGHBOR_COUNT = 10
# The number of queries that are WordNet's own example questions. The others come from templates.
EXAMPLE_QUESTION_COUNT = 300
QUESTION_TEMPLATES = [
    "what is {0}?",
    "how does {0} work?",
    "why is {0} important?",
    "where can I find {0}?",
    "{0} vs {1}",
    "is {0} bad for you?",
    "how much does {0} cost?",
    "who invented {0}?",
]


@dataclass(frozen=True)
class Synset:
    words: str
    definition: str
    examples: list[str]
    lexicographer_file: int


def read_synsets(wordnet_directory: Path) -> Iterator[Synset]:
    for part_of_speech in ("noun", "verb", "adj", "adv"):
        text = (wordnet_directory / f"data.{part_of_speech}").read_text(encoding="utf-8")
        for line in text.splitlines():
            if line.startswith(" "):  # The licence precedes the records.
                continue
            header, _, gloss = line.partition(" | ")
            fields = header.split()
            words = fields[4 : 4 + 2 * int(fields[3], 16) : 2]
            yield Synset(
                words=", ".join(words).replace("_", " "),
                definition=gloss.partition('"')[0].rstrip("; "),
                examples=re.findall(r'"([^"]+)"', gloss),
                lexicographer_file=int(fields[1]),
            )


def create_questions(synsets: list[Synset]) -> list[str]:
    """Return short questions, whose neighbors are far harder to find than a definition's."""
    generator = random.Random(1)
    examples = [text for synset in synsets for text in synset.examples if text.endswith("?")]
    questions = generator.sample(examples, EXAMPLE_QUESTION_COUNT)
    # An adjective may end with a marker of its position, such as "(a)".
    words = [synset.words.split(", ")[0].partition("(")[0] for synset in synsets]
    while len(questions) < QUERY_COUNT:
        questions.append(generator.choice(QUESTION_TEMPLATES).format(*generator.sample(words, 2)))
    generator.shuffle(questions)
    return questions


def main() -> None:
    # benchmarks.embeddings uses the functions above without this package.
    from sentence_transformers import SentenceTransformer

    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--wordnet-directory", type=Path, default=Path("/usr/share/wordnet"))
    parser.add_argument("--model", default=MODEL_NAME, help="a sentence-transformers model")
    arguments = parser.parse_args()
    output_directory: Path = arguments.output_directory
    output_directory.mkdir(parents=True, exist_ok=True)

    synsets = list(read_synsets(arguments.wordnet_directory))
    text_queries = create_questions(synsets)
    model = SentenceTransformer(arguments.model)
    texts = [f"{synset.words}: {synset.definition}" for synset in synsets]
    vectors = np.asarray(model.encode(texts, batch_size=256, normalize_embeddings=True))
    queries = np.asarray(model.encode(text_queries, normalize_embeddings=True))

    columns = {
        "id": np.arange(len(synsets)),
        "embedding": pa.FixedSizeListArray.from_arrays(vectors.ravel(), vectors.shape[1]),
        "title": [synset.words for synset in synsets],
        "body": [synset.definition for synset in synsets],
        "category": [synset.lexicographer_file for synset in synsets],
    }
    pq.write_table(pa.table(columns), output_directory / "part-00000.parquet")
    neighbors = np.argsort(-(queries @ vectors.T), axis=1)[:, :NEIGHBOR_COUNT]
    np.save(output_directory / "queries.npy", queries)
    np.save(output_directory / "ground_truth.npy", neighbors)
    (output_directory / "text_queries.txt").write_text("\n".join(text_queries) + "\n", "utf-8")


if __name__ == "__main__":
    main()
