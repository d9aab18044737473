"""A scenario whose builds omit options or all definitions, and which drops indexes."""

from dataclasses import replace
from typing import Any

from .model import Version
from .sampling import choose_item
from .scenario import Scenario

DEFAULT_OPTIONS: dict[str, dict[str, Any]] = {
    "vector": {"metric": "l2", "partition_count": None, "quantizer": None, "target_recall": None},
    "text": {"tokenizer": "default", "positions": True},
    "scalar": {},
}
STEP_COUNT = 6


def get_columns(index: dict[str, Any]) -> set[str]:
    return set(index.get("columns") or [index["column"]])


class DefinitionScenario(Scenario):
    def run_steps(self) -> None:
        self.write_rows()
        operations = [self.build_with_omitted_options] * 2
        operations += [self.rebuild_indexes, self.drop_index, self.write_rows]
        for _ in range(STEP_COUNT):
            if self.model.get_latest_version().indexes:
                choose_item(self.random, operations)()
            else:
                self.build_indexes()
            self.check_version(max(self.model.versions))

    def choose_indexes(self) -> list[dict[str, Any]]:
        """Return whole definitions, which mostly have the columns of the existing indexes."""
        indexes = super().choose_indexes()
        for index in indexes:
            existing = self.model.get_latest_version().indexes.get(index["name"])
            if existing and index["type"] == "text" and self.random.random() < 0.7:
                index["columns"] = existing["columns"]
            if index["type"] == "vector":
                index["target_recall"] = choose_item(self.random, [None, 0.97, 0.99])
        return indexes

    def resolve_options(self, index: dict[str, Any]) -> dict[str, Any]:
        existing = self.model.get_latest_version().indexes.get(index["name"])
        if not existing or get_columns(existing) != get_columns(index):
            existing = DEFAULT_OPTIONS[index["type"]]
        return existing | {name: value for name, value in index.items() if value is not None}

    def build_with_omitted_options(self) -> None:
        indexes = self.choose_indexes()
        for index in indexes:
            for name in DEFAULT_OPTIONS[index["type"]]:
                if self.random.random() < 0.7:
                    del index[name]
        expected = {index["name"]: self.resolve_options(index) for index in indexes}
        self.run_build({"indexes": indexes}, expected)

    def rebuild_indexes(self) -> None:
        self.delete_rows()
        self.run_build(
            {"purge": self.random.random() < 0.5}, self.model.get_latest_version().indexes
        )

    def run_build(self, fields: dict[str, Any], expected: dict[str, dict[str, Any]]) -> None:
        build = self.api.post_json("/builds", fields)
        status = self.table.get_build(build["build_id"]).wait(timeout=300)
        self.model.record_build(status["committed_version"], expected)

    def drop_index(self) -> None:
        version = self.model.get_latest_version()
        indexes = dict(version.indexes)
        name = choose_item(self.random, sorted(indexes))
        del indexes[name]
        self.model.versions[self.table.drop_index(name)] = replace(version, indexes=indexes)

    def check_description(self, number: int, version: Version) -> None:
        super().check_description(number, version)
        for actual in self.api.get_json(f"?version={number}")["indexes"]:
            expected = version.indexes[actual["name"]]
            assert {name: actual.get(name) for name in expected} == expected
