"""Runs examples/storefront on a short package list."""

import os
import subprocess
import sys

from harness import API_KEY, REPOSITORY

PACKAGES = """\
Package: cutter
Description: Non-linear video editor
Section: video
Installed-Size: 5000

Package: cutter-data
Source: cutter (1.0)
Description: Data files of a non-linear video editor

Package: painter
Description: Image editor
Depends: cutter (>= 1) | other, libc6
"""


def test_example_loads_and_searches(cluster):
    def run_example(*arguments):
        return subprocess.check_output(
            [sys.executable, "-m", "examples.storefront.packages", *arguments],
            input=PACKAGES,
            text=True,
            cwd=REPOSITORY,
            env=os.environ | {"STAGEDEX_URL": cluster.list_urls()[0], "STAGEDEX_API_KEY": API_KEY},
        ).splitlines()

    assert run_example("load") == ["Loaded 3 packages"]
    assert run_example("search", "vidoe edi") == [
        "2 packages",
        "cutter: Non-linear [video] [editor]",
        "Sections: unknown (1), video (1)",
        "From KiB: 0 (1), 100 (0), 1000 (1), 10000 (0)",
    ]
    assert run_example("search", "photo")[1] == "painter: [Image] editor"
