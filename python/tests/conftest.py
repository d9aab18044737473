import os
import uuid

import pytest
from cluster import start_cluster

os.environ.pop("STAGEDEX_TLS_CA", None)


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    flags = ["--query-nodes=2", "--import-prefixes=s3://stagedex/incoming"]
    with start_cluster(tmp_path_factory.mktemp("cluster"), *flags) as cluster:
        yield cluster


@pytest.fixture
def connection(cluster):
    with cluster.connect() as connection:
        yield connection


@pytest.fixture
def table(connection):
    return connection.create_table(uuid.uuid4().hex, auto_index=False)


@pytest.fixture
def products(table):
    titles = ["red shoes", "blue shoes", "red hat", "shoes in red"]
    table.add(
        {"id": index, "title": titles[index % 4], "category": index % 3, "embedding": [index, 1]}
        for index in range(200)
    )
    return table
