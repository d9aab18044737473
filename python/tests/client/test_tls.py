"""HTTPS to a real node."""

import pytest
import stagedex
import trustme
from harness import EXECUTABLE, find_free_port, is_listening, start_process, wait_until


def test_certificate_is_verified(cluster, table, tmp_path):
    authority, port = trustme.CA(), find_free_port()
    certificate = authority.issue_cert("127.0.0.1")
    authority.cert_pem.write_to_path(tmp_path / "ca.pem")
    certificate.cert_chain_pems[0].write_to_path(tmp_path / "node.pem")
    certificate.private_key_pem.write_to_path(tmp_path / "node.key")
    command = [EXECUTABLE, "coordinator", f"--listen=127.0.0.1:{port}"]
    command += ["--tls-certificate=node.pem", "--tls-key=node.key", "--tls-ca=ca.pem"]
    url, tls_ca = f"https://127.0.0.1:{port}", str(tmp_path / "ca.pem")
    with start_process(command, env=cluster.get_store_environment(), cwd=tmp_path):
        wait_until(lambda: is_listening(port))
        assert table.name in stagedex.connect(url, tls_ca=tls_ca).list_tables()
        with pytest.raises(stagedex.UnavailableError, match="CERTIFICATE_VERIFY_FAILED"):
            stagedex.connect(url).list_tables()
    with pytest.raises(stagedex.InvalidInputError, match="start with https://"):
        stagedex.connect(cluster.list_urls(), tls_ca=tls_ca)
    with pytest.raises(stagedex.InvalidInputError, match="start with https://"):
        stagedex.connect([url, *cluster.list_urls()])
