"""Runs the commands of the README and the quick start, as a new user would.

A `text` block in a document is the end of the output of the block before it.
"""

import contextlib
import os
import re
import shlex
import shutil
import subprocess
import venv

import pytest
from harness import REPOSITORY, start_process

TARGET_DIRECTORY = os.environ.get("CARGO_TARGET_DIR", REPOSITORY / "target")
# Every install shares one release build. The one from git reuses what the first test compiled from
# the same files. A fixed path and commit date keep the copies in `CARGO_HOME` from accumulating.
CHECKOUT = REPOSITORY / "target/install-checkout"
GIT_VARIABLES = {
    f"GIT_{role}_{name}": value
    for role in ["AUTHOR", "COMMITTER"]
    for name, value in [("NAME", "test"), ("EMAIL", "test"), ("DATE", "2020-01-01T00:00:00Z")]
}


@pytest.fixture(scope="module")
def checkout():
    """Return a new repository that has the files of the working tree."""
    shutil.rmtree(CHECKOUT, ignore_errors=True)
    listing = ["git", "ls-files", "-z", "--cached", "--others", "--exclude-standard"]
    for name in subprocess.check_output(listing, cwd=REPOSITORY, text=True).split("\0"):
        if (REPOSITORY / name).is_file():
            (CHECKOUT / name).parent.mkdir(parents=True, exist_ok=True)
            shutil.copy2(REPOSITORY / name, CHECKOUT / name)
    script = "git init --quiet && git add . && git commit --quiet --no-gpg-sign --message Test"
    subprocess.run(script, shell=True, check=True, cwd=CHECKOUT, env=os.environ | GIT_VARIABLES)
    yield CHECKOUT
    shutil.rmtree(CHECKOUT)


class User:
    """Has an empty directory for Cargo's binaries, and an empty Python environment."""

    def __init__(self, home, processes):
        venv.create(home, with_pip=True)
        self.processes = processes
        self.environment = {
            name: value
            for name, value in os.environ.items()
            if not name.startswith(("STAGEDEX_", "AWS_", "PYTHON", "MAKE"))
        } | {
            "PATH": f"{home}/bin:{os.environ['PATH']}",
            "CARGO_INSTALL_ROOT": str(home),
            "CARGO_TARGET_DIR": str(TARGET_DIRECTORY),
            "no_proxy": f"127.0.0.1,localhost,{os.environ.get('no_proxy', '')}",
        }

    def run_block(self, language, code, directory):
        """Return the output. A last line `stagedex up` keeps running."""
        options = {"cwd": directory, "env": self.environment, "text": True}
        if language == "python":
            return subprocess.check_output(["python", "-c", code], **options)
        # `make test` is a step of its own in CI.
        code = re.sub(r"^make test$", "", code, flags=re.MULTILINE)
        code = code.replace("REPOSITORY_URL", CHECKOUT.as_uri())
        script, *up_command = re.split(r"^(?=stagedex up )", code, flags=re.MULTILINE)
        output = subprocess.check_output(["bash", "-ec", script], **options)
        for command in up_command:
            process = start_process(shlex.split(command), stdout=subprocess.PIPE, **options)
            output += self.processes.enter_context(process).stdout.readline()
            assert "ready at http://127.0.0.1:7700" in output
        return output

    def follow_document(self, name, directory, heading="", block_count=None):
        """Run the first `block_count` blocks after `heading`, and return their joined output."""
        text = (REPOSITORY / name).read_text()
        blocks = re.findall(r"```(\w*)\n(.*?)```", text[text.index(heading) :], re.DOTALL)
        output = ""
        for language, code in blocks[:block_count]:
            if language == "text":
                assert output.endswith(code)
            else:
                output += self.run_block(language, code, directory)
        return output


@pytest.fixture
def user(tmp_path):
    with contextlib.ExitStack() as processes:
        yield User(tmp_path / "home", processes)


def test_readme_and_installation_from_a_checkout(user, checkout, tmp_path):
    output = user.follow_document("README.md", checkout)
    for expected in [
        " 0 failed or wrong",
        "Appended 100,000 rows",
        "committed as version 3",
        "10 rows from version 3",
        "Verified version 3 of table products: no errors",
    ]:
        assert expected in output
    user.follow_document("docs/deployment.md", checkout, "## Install", 1)
    code = "import stagedex; print(stagedex.connect().open_table('products').count_rows())"
    assert user.run_block("python", code, tmp_path) == "100000\n"

    user.run_block("sh", "pip uninstall --yes stagedex; stagedex table drop products", tmp_path)
    user.follow_document("docs/python.md", checkout, block_count=2)
    user.run_block("sh", "stagedex table drop products", tmp_path)
    assert '"title":"red shoes"' in user.follow_document("docs/api.md", tmp_path, block_count=1)


def test_quick_start_outside_of_the_checkout(user, checkout, tmp_path):
    output = user.follow_document("docs/quick-start.md", tmp_path)
    assert '"title":"blue suede shoes"' in output
