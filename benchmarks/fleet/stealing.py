"""Lets a machine that has finished its share of a load take chunks of slower machines' shares."""

import argparse
import random
from collections.abc import Iterator

from .api import FleetError
from .store import create_object, get_bucket_url, list_store_keys

VICTIM_COUNT = 32


def claim_chunks(arguments: argparse.Namespace, load_id: str, chunk_count: int) -> Iterator[int]:
    """Yields this machine's chunks, and with `--steal` then the last ones of other machines.

    A claim is an object outside the prefix of `--store`, which only one machine can create."""
    own_index, machine_count = arguments.machine_index, arguments.machine_count
    if not arguments.steal:
        yield from range(own_index, chunk_count, machine_count)
        return
    if not (hosts := arguments.store_hosts):
        raise FleetError("--steal needs --store-hosts")
    others = [index for index in range(machine_count) if index != own_index]
    for owner in [own_index, *random.sample(others, min(len(others), VICTIM_COUNT))]:
        bucket_url = get_bucket_url(arguments, hosts[owner % len(hosts)])
        prefix, chunks = f"claims/{load_id}/{owner}/", range(owner, chunk_count, machine_count)
        claimed_keys = list_store_keys(bucket_url, prefix) if owner != own_index else []
        for chunk in chunks if owner == own_index else reversed(chunks):
            key, claim = f"{prefix}{chunk}", str(own_index)
            if key not in claimed_keys and create_object(f"{bucket_url}/{key}", claim) == claim:
                yield chunk
