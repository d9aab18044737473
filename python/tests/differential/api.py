"""A table's HTTP routes. Unlike the Python client, this never retries, so every 5xx fails."""

import json
from typing import Any

import urllib3
from harness import API_KEY

MAX_LOGGED_CHARACTERS = 600


class TableApi:
    def __init__(self, url: str, table_name: str) -> None:
        self.table_url = f"{url}/v1/tables/{table_name}"

    def send_request(
        self, method: str, path: str, headers: dict[str, str], **options: Any
    ) -> bytes:
        # pytest shows the requests of a test that fails.
        print(method, path, headers, json.dumps(options.get("json"))[:MAX_LOGGED_CHARACTERS])
        headers = {"Authorization": f"Bearer {API_KEY}", **headers}
        url = self.table_url + path
        response = urllib3.request(
            method, url, headers=headers, retries=False, timeout=120, **options
        )
        assert response.status < 300, f"{path}: {response.status} {response.data.decode()}"
        return response.data

    def get_json(self, path: str) -> Any:
        return json.loads(self.send_request("GET", path, {}))

    def post_json(self, path: str, fields: dict[str, Any]) -> Any:
        return json.loads(self.send_request("POST", path, {}, json=fields))

    def post_rows(self, path: str, media_type: str, body: bytes) -> Any:
        return json.loads(self.send_request("POST", path, {"Content-Type": media_type}, body=body))
