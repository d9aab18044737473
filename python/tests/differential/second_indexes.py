"""A scenario with a younger vector and text index, which no query names and so none may use."""

from typing import Any

import stagedex

from .model import TEXT_COLUMNS
from .sampling import choose_item
from .scenario import Scenario
from .texts import TOKENIZERS
from .vectors import METRICS


class SecondIndexScenario(Scenario):
    def run_steps(self) -> None:
        self.write_rows()
        while not {"vector", "text"} <= self.model.get_latest_version().indexes.keys():
            self.build_indexes()
        for operation in (self.build_second_indexes, self.write_rows, self.build_indexes):
            operation()
            self.check_version(max(self.model.versions))

    def build_second_indexes(self) -> None:
        """Their names sort before those of the older indexes."""
        metric, tokenizer = choose_item(self.random, METRICS), choose_item(self.random, TOKENIZERS)
        indexes: list[dict[str, Any]] = [
            stagedex.VectorIndex("embedding", name="second_vector", metric=metric).to_dict(),
            stagedex.TextIndex(TEXT_COLUMNS, name="second_text", tokenizer=tokenizer).to_dict(),
        ]
        build = self.api.post_json("/builds", {"indexes": indexes})
        status = self.table.get_build(build["build_id"]).wait(timeout=300)
        new_indexes = {index["name"]: index for index in indexes}
        self.model.record_build(status["committed_version"], new_indexes)
