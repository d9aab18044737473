"""Random queries of one version, compared with the oracles."""

import json
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.random import Generator

from . import results
from .api import TableApi
from .filters import generate_predicate
from .formats import ARROW_MEDIA_TYPE
from .model import TEXT_COLUMNS, TableModel
from .sampling import choose_count, choose_item, choose_subset, convert_to_mask
from .texts import Role, generate_query_text, list_query_phrases
from .vectors import METRICS, compute_distances

MAX_LIMIT = 100_000
MAX_JSON_LIMIT = 2048
SCORE_TOLERANCE = 1e-4
ESTIMATE_TOLERANCE = 0.1
MIN_FUSED_ROW_COUNT = 100


class QueryCheck:
    """One query with a random filter, limit and columns. Each `check_*` method adds a ranking."""

    def __init__(self, random: Generator, api: TableApi, model: TableModel, number: int) -> None:
        self.random, self.api, self.model = random, api, model
        self.version, self.served_number = model.versions[number], number
        self.is_live = self.is_match = model.get_live_mask(self.version)
        self.limit = choose_item(random, [10, 10, choose_count(random, MAX_LIMIT)])
        other_columns = choose_subset(random, model.rows.schema.names[2:])
        self.fields: dict[str, Any] = {"limit": self.limit, "columns": ["serial", *other_columns]}
        self.fields["min_version" if number == max(model.versions) else "version"] = number
        if random.random() < 0.6:
            predicate = generate_predicate(random, model.rows)
            self.fields["filter"] = predicate.sql
            self.is_match = self.is_live & convert_to_mask(predicate.values)

    def run_query(
        self,
        ranking: dict[str, Any],
        cost_column: str | None,
        is_match: np.ndarray,
        products: np.ndarray | None = None,
    ) -> tuple[np.ndarray, np.ndarray]:
        """Check what holds for every ranking. Return the serials, and costs that ascend."""
        fields = {**self.fields, **ranking}
        names = ["id", *fields["columns"]]
        if self.limit <= MAX_JSON_LIMIT and self.random.random() < 0.4:
            summary = self.api.post_json("/query", fields)
            rows = summary["rows"]
            serials = np.array([row["serial"] for row in rows], int)
            costs = np.array([row[cost_column] if cost_column else 0 for row in rows], float)
            results.check_json_values(rows, self.model.rows.select(names).take(serials))
        else:
            body = self.api.send_request(
                "POST", "/query", {"Accept": ARROW_MEDIA_TYPE}, json=fields
            )
            table = pa.ipc.open_stream(body).read_all()
            table.validate(full=True)
            # pyarrow cannot sort view types, or convert lists of them to pandas.
            assert not any("_view" in str(field.type) for field in table.schema), table.schema
            summary = json.loads(table.schema.metadata[b"stagedex"])
            assert summary["indexes"].keys() == self.version.indexes.keys()
            serials = table["serial"].to_numpy()
            costs = table[cost_column].to_numpy() if cost_column else np.zeros(len(table))
            results.check_values(table, self.model.rows.select(names).take(serials))
        self.served_number = summary["version"]
        costs = -costs if cost_column == "_score" else costs
        results.check_membership(serials, is_match, self.limit)
        hit_products = None if products is None else products[serials]
        results.check_order(costs, self.model.rows["id"].take(serials), hit_products)
        return serials, costs

    def check_page(self, ranking: dict[str, Any], serials: np.ndarray) -> None:
        """Check that a smaller limit and an offset give a slice of `serials`, also among ties."""
        end = choose_count(self.random, min(self.limit, len(serials) + 1))
        offset = choose_item(self.random, [0, int(self.random.integers(end))])
        page = self.fetch_ranking({**ranking, "offset": offset}, end - offset)
        assert page["serial"].to_pylist() == serials[offset:end].tolist(), f"rows {offset}:{end}"

    def check_key_order(self) -> None:
        serials, _ = self.run_query({}, None, self.is_match)
        keys = self.model.rows["id"]
        assert keys.take(serials).equals(keys.filter(self.is_match).sort()[: self.limit])
        self.check_page({}, serials)

    def choose_vector_ranking(self) -> tuple[dict[str, Any], np.ndarray, np.ndarray]:
        """Return the query's fields, and each row's distance and its rounding error."""
        random, column = self.random, self.model.rows["embedding"]
        vector = self.model.vectors.generate_matrix(random, 1)[0]
        stored_vector = column[random.integers(len(column))]
        if stored_vector.is_valid and random.random() < 0.3:
            vector = stored_vector.values.to_numpy()
        if not vector.any():  # A zero vector has no cosine distance.
            vector = np.full_like(vector, self.model.vectors.scale)
        fields: dict[str, Any] = {}
        if index := self.version.indexes.get("vector"):
            metric, fields["exhaustive"] = index["metric"], random.random() < 0.25
        else:
            metric = fields["metric"] = choose_item(random, METRICS)
        return {**fields, "vector": vector.tolist()}, *compute_distances(column, vector, metric)

    def check_vector(self) -> float | None:
        """Return the recall if an index served the query."""
        ranking, distances, errors = self.choose_vector_ranking()
        is_match = self.is_match & ~np.isnan(distances)
        is_dot = (ranking.get("metric") or self.version.indexes["vector"]["metric"]) == "dot"
        products = -distances if is_dot else None
        serials, costs = self.run_query(ranking, "_distance", is_match, products)
        recall = results.compute_recall(serials, is_match, distances, errors)
        if ranking.get("exhaustive", True):
            keys = self.model.rows["id"].take(serials)
            results.check_exact_order(distances[serials], errors[serials], keys)
        if is_dot:
            distances, errors = 1 + distances, errors + np.finfo(np.float32).eps
        if ranking.get("exhaustive", True):
            results.check_costs(costs, distances[serials], errors[serials])
            assert recall == 1, f"an exact search has recall {recall}"
            self.check_page(ranking, serials)
            return None
        self.check_page({**ranking, "candidate_count": self.limit}, serials)
        if not len(serials):
            return None
        tolerance = ESTIMATE_TOLERANCE * np.abs(distances[serials]).max()
        results.check_costs(costs, distances[serials], errors[serials] + tolerance)
        return recall

    def choose_text_ranking(self) -> tuple[dict[str, Any], np.ndarray]:
        """Return the query's fields, and each row's score."""
        random = self.random
        index = self.version.indexes.get("text")
        columns = index["columns"] if index else TEXT_COLUMNS
        fields: dict[str, Any] = {}
        if not index or random.random() < 0.3:
            columns = fields["text_columns"] = choose_subset(random, columns, min_count=1)
        tokenizer = index["tokenizer"] if index else "default"
        text = generate_query_text(random, self.model.rows[choose_item(random, columns)]) or "w0"
        is_phrase = (not index or index["positions"]) and random.random() < 0.4
        role: Role = "phrase" if is_phrase else "text"
        fields[role], phrases = text, list_query_phrases(text, tokenizer, role)
        scores = np.zeros(len(self.is_live))
        for name in columns:
            for phrase in phrases:
                column = self.model.tokenize_column(name, tokenizer)
                scores += column.compute_scores(phrase, self.is_live)
        return fields, scores

    def check_text(self) -> None:
        ranking, scores = self.choose_text_ranking()
        is_match = self.is_match & (scores > 0)
        serials, costs = self.run_query(ranking, "_score", is_match)
        self.check_page(ranking, serials)
        rows = self.fetch_ranking(ranking, MAX_LIMIT)
        results.check_membership(rows["serial"].to_numpy(), is_match, MAX_LIMIT)
        errors = scores * SCORE_TOLERANCE
        results.check_costs(costs, -scores[serials], errors[serials])
        assert results.compute_recall(serials, is_match, -scores, errors) == 1

    def check_hybrid(self) -> None:
        vector_ranking, distances, _ = self.choose_vector_ranking()
        text_ranking, scores = self.choose_text_ranking()
        is_match = self.is_match & ((scores > 0) | ~np.isnan(distances))
        ranking, count = {**vector_ranking, **text_ranking}, max(MIN_FUSED_ROW_COUNT, self.limit)
        serials, costs = self.run_query(ranking, "_score", is_match)
        tables = [self.fetch_ranking(fields, count) for fields in (vector_ranking, text_ranking)]
        scores = results.fuse_rankings([rows["serial"].to_numpy() for rows in tables], len(scores))
        errors = scores * 1e-6
        results.check_costs(costs, -scores[serials], errors[serials])
        assert results.compute_recall(serials, scores > 0, -scores, errors) == 1
        self.check_page({**ranking, "candidate_count": count}, serials)

    def fetch_ranking(self, ranking: dict[str, Any], limit: int) -> pa.Table:
        """Query the version that answered the last `run_query`."""
        fields = {**self.fields, **ranking, "limit": limit, "columns": ["serial"]}
        fields["version"] = self.served_number
        body = self.api.send_request("POST", "/query", {"Accept": ARROW_MEDIA_TYPE}, json=fields)
        return pa.ipc.open_stream(body).read_all()
