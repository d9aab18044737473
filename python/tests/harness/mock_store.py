"""An in-memory store with the requests of GCS and Azure Blob Storage that `object_store` sends."""

import email.utils
import hashlib
import itertools
import json
import re
import threading
import time
from dataclasses import dataclass
from urllib.parse import parse_qsl, unquote, urlsplit

from .proxies import HttpRequest, LoopbackServer, Reply, create_store_error


@dataclass
class StoredObject:
    body: bytes
    etag: str
    generation: int
    modified_time: float


class MockStore(LoopbackServer):
    """`scheme` is `gs` or `az`. It checks no signature. A test may replace `handle_http`."""

    def __init__(self, scheme):
        self.scheme, self.objects, self.generations = scheme, {}, itertools.count(1)
        self.lock, self.handle_http = threading.Lock(), self.serve_request
        super().__init__(HttpRequest, None)

    def create_environment(self):
        """Return static credentials and the endpoint, so that a node calls no other address."""
        environment = {
            "STAGEDEX_STORE": f"{self.scheme}://stagedex/data",
            "STAGEDEX_IMPORT_PREFIXES": f"{self.scheme}://stagedex/incoming",
        }
        if self.scheme == "az":
            return environment | {
                "AZURE_STORAGE_ACCOUNT_NAME": "account",
                "AZURE_STORAGE_SAS_KEY": "sv=2022-11-02&sp=racwdl&sig=test",
                "AZURE_STORAGE_ENDPOINT": self.url,
                "AZURE_ALLOW_HTTP": "true",
            }
        key = dict.fromkeys(["private_key", "private_key_id", "client_email"], "")
        key |= {"disable_oauth": True, "gcs_base_url": self.url}
        return environment | {
            "GOOGLE_SERVICE_ACCOUNT_KEY": json.dumps(key),
            "GOOGLE_BASE_URL": self.url,
            "GOOGLE_ALLOW_HTTP": "true",
        }

    def put_object(self, key, body):
        generation = next(self.generations)
        etag = hashlib.md5(body).hexdigest() if self.scheme == "gs" else f"0x{generation:X}"
        self.objects[key] = StoredObject(body, f'"{etag}"', generation, time.time())

    def serve_request(self, request):
        url = urlsplit(request.path)
        key = unquote(url.path).removeprefix("/stagedex").removeprefix("/")
        with self.lock:
            if request.command == "POST":
                return self.delete_objects(request.body.decode())
            if request.command == "PUT":
                return self.write_object(key, request)
            if request.command == "DELETE":
                self.objects.pop(key, None)
                return Reply(204)
            if key:
                return self.read_object(key, request.headers)
            return self.list_objects(dict(parse_qsl(url.query)).get("prefix", ""))

    def create_headers(self, key):
        stored = self.objects[key]
        headers = {"etag": stored.etag, "x-goog-generation": stored.generation}
        headers["date"] = email.utils.formatdate(usegmt=True)
        return headers | {
            "last-modified": email.utils.formatdate(stored.modified_time, usegmt=True)
        }

    def write_object(self, key, request):
        stored = self.objects.get(key, StoredObject(b"", "", 0, 0))
        generation = int(request.headers.get("x-goog-if-generation-match", stored.generation))
        if "If-None-Match" in request.headers and stored.generation:
            return create_store_error(409, "BlobAlreadyExists")
        if (generation, request.headers.get("If-Match", stored.etag)) != (
            stored.generation,
            stored.etag,
        ):
            return create_store_error(412, "ConditionNotMet")
        self.put_object(key, request.body)
        return Reply(200 if self.scheme == "gs" else 201, b"", self.create_headers(key))

    def read_object(self, key, request_headers):
        if not (stored := self.objects.get(key)):
            return create_store_error(404, "NoSuchKey" if self.scheme == "gs" else "BlobNotFound")
        headers = self.create_headers(key)
        if request_headers["If-None-Match"] == stored.etag:
            return Reply(304, b"", headers)
        if not (match := re.fullmatch(r"bytes=(\d+)-(\d+)", request_headers.get("Range", ""))):
            return Reply(200, stored.body, headers)
        first, last = int(match[1]), min(int(match[2]), len(stored.body) - 1)
        headers["content-range"] = f"bytes {first}-{last}/{len(stored.body)}"
        return Reply(206, stored.body[first : last + 1], headers)

    def list_objects(self, prefix):
        entries = "".join(
            self.format_entry(key) for key in sorted(self.objects) if key.startswith(prefix)
        )
        if self.scheme == "gs":
            return Reply(200, f"<ListBucketResult>{entries}</ListBucketResult>".encode())
        return Reply(
            200, f"<EnumerationResults><Blobs>{entries}</Blobs></EnumerationResults>".encode()
        )

    def format_entry(self, key):
        stored = self.objects[key]
        if self.scheme == "gs":
            timestamp = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(stored.modified_time))
            return (
                f"<Contents><Key>{key}</Key><LastModified>{timestamp}</LastModified>"
                f"<ETag>{stored.etag}</ETag><Size>{len(stored.body)}</Size></Contents>"
            )
        return (
            f"<Blob><Name>{key}</Name><Properties><Etag>{stored.etag}</Etag>"
            f"<Last-Modified>{self.create_headers(key)['last-modified']}</Last-Modified>"
            f"<Content-Length>{len(stored.body)}</Content-Length>"
            "<Content-Type>application/octet-stream</Content-Type></Properties></Blob>"
        )

    def delete_objects(self, batch):
        status, parts = 200 if self.scheme == "gs" else 202, []
        for content_id, path in re.findall(r"(?is)Content-ID: (\S+).*?DELETE ([^\s?]+)", batch):
            self.objects.pop(
                unquote(re.sub("^(/storage/v1/b/stagedex/o|/stagedex)/", "", path)), None
            )
            parts.append(
                "--batch\r\nContent-Type: application/http\r\n"
                f"Content-ID: {content_id.replace('<', '<response-')}\r\n\r\n"
                f"HTTP/1.1 {status} OK\r\nContent-Length: 0\r\n\r\n\r\n"
            )
        headers = {"content-type": "multipart/mixed; boundary=batch"}
        return Reply(status, "".join([*parts, "--batch--\r\n"]).encode(), headers)
