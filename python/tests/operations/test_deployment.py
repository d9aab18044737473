"""Validates the deployment files, and runs their commands as processes on loopback."""

import contextlib
import re
import shutil
import subprocess

import kubernetes_validate
import pytest
import stagedex
import yaml
from harness import EXECUTABLE, REPOSITORY, find_free_port, is_listening, start_process, wait_until

KEYS = {"STAGEDEX_API_KEY": "test-api-key", "STAGEDEX_CLUSTER_KEY": "test-cluster-key"}


def render_compose_file(variables):
    command = [shutil.which("docker-compose"), "--file=deploy/compose.yaml", "config"]
    return subprocess.check_output(command, cwd=REPOSITORY, env=variables, text=True)


def move_to_loopback(text, ports, directory):
    """Replace every address with a free loopback port, and move every path into `directory`."""
    address_pattern = r"(?:0\.0\.0\.0|\[::\]|\$\(POD_IP\)|store|stagedex):(770\d)"
    text = re.sub(address_pattern, lambda match: f"127.0.0.1:{ports[match[1]]}", text)
    assert set(re.findall(r"(?:http://|listen=)([^:]+)", text)) == {"127.0.0.1"}
    return re.sub(r"=/(data|tmp)", rf"={directory}/\1", text)


def run_build(ports, processes, build_arguments, build_environment):
    """Start `processes`, pairs of arguments and environment, and build the table `products`.

    Return the indexes of that build. The table has four earlier ones.
    """
    with contextlib.ExitStack() as stack:
        # The store starts first, so that it stops last.
        for arguments, environment in sorted(processes, key=lambda pair: pair[0][0] != "store"):
            stack.enter_context(start_process([EXECUTABLE, *arguments], env=environment))
        wait_until(lambda: is_listening(ports["7700"]))
        url = f"http://127.0.0.1:{ports['7700']}"
        table = stagedex.connect(url, api_key=KEYS["STAGEDEX_API_KEY"]).create_table("products")
        table.add([{"id": 1, "embedding": [1, 2], "title": "a", "body": "b", "category": 3}])
        scalar_indexes = map(stagedex.ScalarIndex, ["id", "category"])
        job = table.create_index(
            stagedex.VectorIndex("embedding"), stagedex.TextIndex("body"), *scalar_indexes
        )
        job.wait()
        command = [EXECUTABLE, *build_arguments]
        subprocess.run(command, env=build_environment, check=True, timeout=60)
        return [it for it in table.describe()["indexes"] if it["build_id"] != job.build_id]


@pytest.fixture
def ports():
    return {f"770{digit}": find_free_port() for digit in range(4)}


@pytest.fixture
def services(ports, tmp_path):
    rendering = render_compose_file({**KEYS, "STAGEDEX_STORE_SECRET": "test-store-secret"})
    services = yaml.safe_load(move_to_loopback(rendering, ports, tmp_path))["services"]
    return {name: (entry["command"], entry["environment"]) for name, entry in services.items()}


def test_compose_file_has_no_default_key(capfd):
    with pytest.raises(subprocess.CalledProcessError):
        render_compose_file({})
    assert "set it to a random string" in capfd.readouterr().err


def test_compose_services_build_an_index(ports, services):
    arguments = ["build", "products", "--text=title", f"--url=http://127.0.0.1:{ports['7700']}"]
    assert len(run_build(ports, services.values(), arguments, KEYS)) == 1


def test_kubernetes_manifests_are_valid_and_their_job_builds(ports, services, tmp_path):
    command = ["kubectl", "kustomize", "deploy/kubernetes"]
    rendering = subprocess.check_output(command, cwd=REPOSITORY, text=True)
    for manifest in yaml.safe_load_all(rendering):
        kubernetes_validate.validate(manifest, "1.32", strict=True)

    manifests = list(yaml.safe_load_all(move_to_loopback(rendering, ports, tmp_path)))
    [config_map] = (manifest for manifest in manifests if manifest["kind"] == "ConfigMap")
    sources = {
        config_map["metadata"]["name"]: config_map["data"],
        # It overrides the ConfigMap's store with the file store.
        "stagedex-cluster": services["worker"][1],
        "stagedex-api": {"STAGEDEX_API_KEY": KEYS["STAGEDEX_API_KEY"]},
    }

    def convert_pod(template):
        [container] = template["spec"]["containers"]
        environment = {variable["name"]: "pod-field" for variable in container.get("env", [])}
        for source in container["envFrom"]:
            [reference] = source.values()
            environment |= sources[reference["name"]]
        return container["args"], environment

    specs = [manifest["spec"] for manifest in manifests if "spec" in manifest]
    roles = [convert_pod(spec["template"]) for spec in specs if "template" in spec]
    assert {environment["STAGEDEX_STORE"] for _, environment in roles} == {"s3://stagedex/cluster"}
    [job] = (spec["jobTemplate"]["spec"] for spec in specs if "jobTemplate" in spec)
    assert len(run_build(ports, [services["store"], *roles], *convert_pod(job["template"]))) == 4
