"""WordNet's definitions and example sentences, and short questions."""

import random
from pathlib import Path

from examples.dictionary.embed_wordnet import create_questions, read_synsets


def read_wordnet_texts(wordnet_directory: Path, row_count: int) -> dict[str, list[str]]:
    """Return at most `row_count` texts in random order as `rows`, and other `questions`."""
    synsets = list(read_synsets(wordnet_directory))
    questions = create_questions(synsets)
    texts = [f"{synset.words}: {synset.definition}" for synset in synsets]
    texts += sorted({text for synset in synsets for text in synset.examples}.difference(questions))
    random.Random(1).shuffle(texts)
    return {"rows": texts[:row_count], "questions": questions[:500]}
