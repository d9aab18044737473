"""/ui and the command line show what they cannot read as unknown, not as empty or 0."""

import subprocess

import pytest
from harness import EXECUTABLE, TABLE, create_products, list_paths
from operations import test_ui
from playwright.sync_api import expect

browser = test_ui.browser


def run_command(node, *arguments):
    command = [EXECUTABLE, *arguments, f"--url={node.url}"]
    return subprocess.run(command, env={}, capture_output=True, text=True, check=False)


@pytest.mark.parametrize("kind", ["manifest", "head"])
def test_damaged_tables_are_listed_with_their_damage(testbed, browser, kind):
    coordinator, paths = testbed.start_coordinator("--lease-timeout=3s"), []
    for name in ("other", TABLE):
        table = coordinator.create_table(create_products(0, 10), name=name)
        paths.append(list_paths(table, kind)[0] if kind == "manifest" else f"data/heads/{name}")
    coordinator.stop()
    for path in paths:
        testbed.damage_object(path)
    coordinator.start().wait_until_ready()
    with browser.new_page() as page:
        page.goto(f"{coordinator.url}/ui#table={TABLE}")
        expect(page.locator("#tables small")).to_have_text(["damaged", "damaged"])
        expect(page.locator("#table-error")).to_contain_text(paths[1].removeprefix("data/"))
        expect(page.locator("#indexes")).to_have_text("Unknown")
        expect(page.locator("#no-table")).to_be_hidden()
        if kind == "manifest":
            expect(page.locator("#versions td:first-child")).to_have_text(["2", "1"])
        else:
            expect(page.locator("#versions-note, #build-summary")).to_have_text(["Unknown"] * 2)
            expect(page.locator("#versions-error")).to_contain_text(f"heads/{TABLE}")
        expect(page.locator("#error")).to_be_hidden()
    lines = run_command(coordinator, "table", "list").stdout.splitlines()
    assert lines[2].split() == [TABLE, "damaged", "unknown", "unknown"]
    cleanup = run_command(coordinator, "cleanup", "--dry-run")
    assert "Would delete at least 0 objects" in cleanup.stdout
    assert (cleanup.returncode, cleanup.stderr.count("is incomplete")) == (1, 2)


def test_workers_and_builds_are_unknown_without_a_leader(testbed, node, browser):
    node.create_table()
    testbed.coordinator.stop()
    assert "Workers: unknown" in run_command(node, "cluster").stdout
    with browser.new_page() as page:
        page.goto(f"{node.url}/ui")
        expect(page.locator("#cluster mark")).to_have_text(["No leader answers", "workers unknown"])
        expect(page.locator("#build-summary")).to_have_text("Unknown")
