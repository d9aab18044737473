"""HTTPS to real nodes, in both clients."""

import pytest
import stagedex
import trustme
from harness import EXECUTABLE, find_free_port, is_listening, start_process, wait_until

pytestmark = pytest.mark.usefixtures("client_kind")


@pytest.fixture
def tls_flags(tmp_path):
    authority = trustme.CA()
    certificate = authority.issue_cert("127.0.0.1")
    authority.cert_pem.write_to_path(tmp_path / "ca.pem")
    certificate.cert_chain_pems[0].write_to_path(tmp_path / "node.pem")
    certificate.private_key_pem.write_to_path(tmp_path / "node.key")
    names = {"certificate": "node.pem", "key": "node.key", "ca": "ca.pem"}
    return [f"--tls-{flag}={tmp_path / name}" for flag, name in names.items()]


def test_large_messages_and_early_refusals_arrive(testbed, tls_flags, tmp_path):
    flags = [*tls_flags, "--api-key=write", "--read-api-key=read"]
    testbed.start_coordinator(*flags, must_be_ready=False)
    node = testbed.start_query_node(*flags, must_be_ready=False)
    wait_until(lambda: is_listening(node.port))
    url, tls_ca = f"https://127.0.0.1:{node.port}", str(tmp_path / "ca.pem")
    table = stagedex.connect(url, api_key="write", tls_ca=tls_ca).create_table("items")
    rows = [{"id": key, "body": f"{key:04}" * 2000} for key in range(2000)]
    table.add(rows)
    assert table.search().select("body").limit(2000).to_list() == rows
    with pytest.raises(stagedex.AuthenticationError):
        stagedex.connect(url, api_key="read", tls_ca=tls_ca).open_table("items").add(rows)


def test_certificate_is_verified(cluster, table, tls_flags, tmp_path):
    port = find_free_port()
    command = [EXECUTABLE, "coordinator", f"--listen=127.0.0.1:{port}", *tls_flags]
    url, tls_ca = f"https://127.0.0.1:{port}", str(tmp_path / "ca.pem")
    with start_process(command, env=cluster.get_store_environment()):
        wait_until(lambda: is_listening(port))
        assert table.name in stagedex.connect(url, tls_ca=tls_ca).list_tables()
        with pytest.raises(stagedex.UnavailableError, match="CERTIFICATE_VERIFY_FAILED"):
            stagedex.connect(url).list_tables()
        with pytest.raises(stagedex.UnavailableError, match="mismatch"):
            stagedex.connect(f"https://localhost:{port}", tls_ca=tls_ca).list_tables()
    with pytest.raises(stagedex.InvalidInputError, match="start with https://"):
        stagedex.connect(cluster.list_urls(), tls_ca=tls_ca)
    with pytest.raises(stagedex.InvalidInputError, match="start with https://"):
        stagedex.connect([url, *cluster.list_urls()])
