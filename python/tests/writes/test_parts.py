"""An append in parts under races with its commit, and with a store that lacks its files."""

import itertools
import threading
import time

import pytest
import urllib3
from harness import TABLE, wait_for
from storage.test_recovery import query_keys


@pytest.fixture
def race(testbed):
    """Two query nodes behind store proxies, and the path of a transaction with part 0."""
    testbed.start_coordinator()
    uploader, committer = (testbed.start_query_node(store_proxy=True) for _ in range(2))
    uploader.create_table()
    return uploader, committer, uploader.open_append([{"id": 0}])


@pytest.mark.parametrize("damage", ["name", "omission"])
def test_damaged_listing_of_the_seals_acknowledges_no_excluded_part(testbed, race, damage):
    uploader, committer, path = race
    listings, listing_numbers = [], itertools.count(1)
    has_listed, is_released = threading.Event(), threading.Event()

    def hold_listing_after_seal(request):
        # Every listing of the commit shows the parts as they were before part 1 was stored.
        if not listings:
            listings.append(request.forward())
        if any("/seals/" in key for key in testbed.list_objects(f"data/tables/{TABLE}")):
            has_listed.set()
            is_released.wait()
        return listings[0]

    def damage_listing(request):
        reply = request.forward()
        if damage == "name":
            reply.body = reply.body.replace(b"/seals/1-", b"/seals/3-")
        elif next(listing_numbers) == 1:
            reply.body = reply.body.replace(b"Contents>", b"Contentz>")
        return reply

    committer.store_proxy.intercept_requests("GET", "%2Fparts%2F", hold_listing_after_seal)
    try:
        with uploader.store_proxy.hold_first_response("PUT", ".parquet") as has_arrived:
            part = testbed.start_thread(uploader.send_post, f"{path}/parts/1", [{"id": 1}])
            wait_for("the upload", has_arrived.is_set)
            commit = testbed.start_thread(committer.send_post, f"{path}/commit", {"part_count": 1})
            wait_for("the listing of the parts", has_listed.is_set)
            uploader.store_proxy.intercept_requests("GET", "%2Fseals%2F", damage_listing)
        assert part.result().status in (409, 503)
    finally:
        is_released.set()
    commit.result().require_success()
    assert query_keys(committer) == [0]


def test_part_that_stays_stored_after_a_race_with_a_commit_is_not_refused(testbed, race):
    uploader, committer, path = race
    has_listed = threading.Event()

    def record_listing(request):
        reply = request.forward()
        has_listed.set()
        return reply

    with committer.store_proxy.hold_first_response("PUT", "/seals/") as has_sealed:
        with uploader.store_proxy.hold_first_response("PUT", ".parquet") as has_arrived:
            part = testbed.start_thread(uploader.send_post, f"{path}/parts/1", [{"id": 1}])
            wait_for("the upload", has_arrived.is_set)
            commit = testbed.start_thread(committer.send_post, f"{path}/commit", {"part_count": 1})
            wait_for("the seal", has_sealed.is_set)
            uploader.store_proxy.intercept_requests("GET", "%2Fseals%2F", record_listing)
        wait_for("the listing of the seals", has_listed.is_set)
    assert commit.result().status == 400
    assert part.result().status in (200, 503)
    uploader.send_post(f"{path}/parts/1", [{"id": 1}]).require_success()
    committer.send_post(f"{path}/commit", {"part_count": 2}).require_success()
    assert query_keys(committer) == [0, 1]


def test_repeat_of_a_commit_that_takes_effect_is_not_refused(testbed, race):
    uploader, committer, path = race
    listings, listing_numbers = [], itertools.count(1)
    has_listed, is_released = threading.Event(), threading.Event()

    def hold_listing_after_seal(request):
        # Every listing of the first attempt shows the parts as they were before part 1 was stored.
        if next(listing_numbers) == 1:
            listings.append(request.forward())
        if any("/seals/" in key for key in testbed.list_objects(f"data/tables/{TABLE}")):
            has_listed.set()
            is_released.wait()
        return listings[0]

    def has_part_record():
        return any(key.endswith("/parts/1") for key in testbed.list_objects(f"data/tables/{TABLE}"))

    committer.store_proxy.intercept_requests("GET", "%2Fparts%2F", hold_listing_after_seal)
    try:
        with uploader.store_proxy.hold_first_response("PUT", ".parquet") as has_arrived:
            part = testbed.start_thread(uploader.send_post, f"{path}/parts/1", [{"id": 1}])
            wait_for("the upload", has_arrived.is_set)
            commit = testbed.start_thread(committer.send_post, f"{path}/commit", {"part_count": 1})
            wait_for("the listing of the parts", has_listed.is_set)
        wait_for("the record of part 1", has_part_record)
        assert uploader.send_post(f"{path}/commit", {"part_count": 1}).status == 503
    finally:
        is_released.set()
    result = commit.result().require_success()
    assert part.result().status in (409, 503)
    assert uploader.send_post(f"{path}/commit", {"part_count": 1}).require_success() == result
    assert query_keys(committer) == [0]


def test_late_seal_of_a_refused_commit_refuses_no_part(testbed, race):
    uploader, committer, path = race
    seals = []

    def store_part_before_seal(request):
        committer.store_proxy.clear_fault()
        seals.append((request.path, request.body, dict(request.headers)))
        uploader.send_post(f"{path}/parts/1", [{"id": 1}]).require_success()
        return request.forward()

    committer.store_proxy.intercept_requests("PUT", "/seals/", store_part_before_seal)
    assert committer.send_post(f"{path}/commit", {"part_count": 1}).status == 400
    # A delayed duplicate of the seal's PUT arrives.
    [(seal_path, body, headers)] = seals
    url = committer.store_proxy.url + seal_path
    assert urllib3.request("PUT", url, body=body, headers=headers, timeout=60).status == 200
    assert uploader.send_post(f"{path}/parts/2", [{"id": 2}]).status == 200
    committer.send_post(f"{path}/commit", {"part_count": 3}).require_success()
    assert query_keys(committer) == [0, 1, 2]


@pytest.mark.parametrize("suffix", [".parquet", "/schema"])
def test_commit_of_a_part_that_lacks_an_object_releases_the_key(testbed, suffix):
    node, key = testbed.start_coordinator(), {"Idempotency-Key": "load"}
    table = node.create_table()

    def upload_part():
        transaction = node.send_post("transactions", headers=key).require_success()
        path = f"transactions/{transaction['transaction_id']}"
        node.send_post(f"{path}/parts/0", [{"id": 1}]).require_success()
        return path

    path = upload_part()
    [lost_key] = [name for name in testbed.list_objects("data/tables") if name.endswith(suffix)]
    testbed.open_bucket().delete_file(lost_key)
    assert node.send_post(f"{path}/commit", {"part_count": 1}).status == 409
    node.send_post(f"{upload_part()}/commit", {"part_count": 1}).require_success()
    assert table.describe()["row_count"] == 1


@pytest.mark.parametrize("ending", ["disconnect", "crash"])
def test_commit_that_ends_after_its_seal_leaves_no_part_undecided(testbed, race, ending):
    uploader, committer, path = race

    def list_keys(path_part):
        return [key for key in testbed.list_objects(f"data/tables/{TABLE}") if path_part in key]

    def make_seal_old(request):
        reply = request.forward()
        reply.headers["last-modified"] = "Mon, 01 Jan 2001 00:00:00 GMT"
        return reply

    with committer.store_proxy.hold_first_response("PUT", "/seals/") as has_sealed:
        with uploader.store_proxy.hold_first_response("PUT", ".parquet") as has_arrived:
            part = testbed.start_thread(uploader.send_post, f"{path}/parts/1", [{"id": 1}])
            wait_for("the upload", has_arrived.is_set)
            connection = committer.start_post(f"{path}/commit", {"part_count": 1}).thing
            wait_for("the seal", has_sealed.is_set)
        wait_for("the record of part 1", lambda: list_keys("/parts/1"))
        if ending == "crash":
            committer.stop()
            uploader.store_proxy.intercept_requests("HEAD", "/seals/", make_seal_old)
        connection.close()
        time.sleep(1)
    part.result()
    assert uploader.send_post(f"{path}/commit", {"part_count": 1}).status == 400
    uploader.send_post(f"{path}/parts/1", [{"id": 1}]).require_success()
    uploader.send_post(f"{path}/commit", {"part_count": 2}).require_success()
    assert query_keys(uploader) == [0, 1]


def test_repeat_completes_a_commit_whose_node_ended_after_its_seal_was_accepted(testbed, race):
    uploader, committer, path = race
    with (
        committer.store_proxy.hold_first_response("PUT", "/decisions/") as has_decided,
        uploader.store_proxy.hold_first_response("PUT", ".parquet") as has_arrived,
    ):
        part = testbed.start_thread(uploader.send_post, f"{path}/parts/1", [{"id": 1}])
        wait_for("the upload", has_arrived.is_set)
        with committer.start_post(f"{path}/commit", {"part_count": 1}):
            wait_for("the decision", has_decided.is_set)
            committer.stop()
    assert part.result().status == 503
    uploader.send_post(f"{path}/commit", {"part_count": 1}).require_success()
    assert uploader.send_post(f"{path}/parts/1", [{"id": 1}]).status == 409
    assert query_keys(uploader) == [0]
