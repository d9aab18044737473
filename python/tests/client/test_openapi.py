"""docs/openapi.json is the document that the service generates."""

import json
import os

from harness import REPOSITORY, fetch_text
from openapi_spec_validator import validate


def test_committed_document_is_current_and_valid(cluster):
    path = REPOSITORY / "docs/openapi.json"
    document = fetch_text(cluster.list_urls()[0] + "/openapi.json")
    if os.environ.get("STAGEDEX_TEST_UPDATE_OPENAPI"):
        path.write_text(document + "\n")
    assert json.loads(path.read_text()) == json.loads(document), "run `make update-openapi`"
    validate(json.loads(document))
