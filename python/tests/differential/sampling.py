"""Random choices that the generators share."""

from collections.abc import Sequence
from typing import TypeVar

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.random import Generator

Item = TypeVar("Item")


def choose_item(random: Generator, items: Sequence[Item]) -> Item:
    return items[random.integers(len(items))]


def choose_subset(random: Generator, items: Sequence[Item], min_count: int = 0) -> list[Item]:
    count = random.integers(min_count, len(items) + 1)
    return [items[index] for index in random.permutation(len(items))[:count]]


def choose_count(random: Generator, max_count: int) -> int:
    """Return a count of 1 to `max_count`: log-uniform, and usually within 1 of a power of two."""
    exponent = random.uniform(0, np.log2(max_count + 1))
    if random.random() < 0.3:
        count = int(2**exponent)
    else:
        count = 2 ** round(exponent) + choose_item(random, [-1, 0, 0, 1])
    return min(max(count, 1), max_count)


def choose_indices(random: Generator, value_count: int, row_count: int) -> np.ndarray:
    """Return `row_count` indices below `value_count`: uniform, sorted, skewed or constant."""
    uniform = random.integers(value_count, size=row_count)
    skewed = (random.zipf(1.3, row_count) - 1) % value_count
    constant = np.full(row_count, uniform[0] if row_count else 0)
    return choose_item(random, [uniform, uniform, np.sort(uniform), skewed, skewed, constant])


def choose_null_mask(random: Generator, row_count: int) -> np.ndarray:
    fraction = choose_item(random, [0, 0, 0, 0, 0.001, 0.1, 0.1, 0.5, 0.99, 1])
    if random.random() < 0.25:
        return np.roll(np.arange(row_count) < fraction * row_count, random.integers(row_count + 1))
    return random.random(row_count) < fraction


def sample_rows(random: Generator, values: pa.Array, row_count: int) -> pa.Array:
    """Return `row_count` rows that are elements of `values` or null."""
    indices = choose_indices(random, len(values), row_count)
    return values.take(pa.array(indices, mask=choose_null_mask(random, row_count)))


def convert_to_mask(values: pa.Array) -> np.ndarray:
    """Return a NumPy mask in which null is false."""
    return np.asarray(pc.fill_null(values, False), dtype=bool)
