"""`stagedex store` with more clients than file descriptors."""

import resource

DESCRIPTOR_LIMIT = 128


def test_idle_connections_leave_the_store_descriptors_for_its_files(testbed):
    testbed.write_object("object", b"content")
    limits = DESCRIPTOR_LIMIT, DESCRIPTOR_LIMIT
    resource.prlimit(testbed.store.child.pid, resource.RLIMIT_NOFILE, limits)
    # Each client keeps its own connection open.
    clients = [testbed.open_bucket() for _ in range(DESCRIPTOR_LIMIT + 20)]
    for client in clients:
        with client.open_input_stream("object") as file:
            assert file.read() == b"content"
    assert "Too many open files" not in testbed.store.log_path.read_text()
