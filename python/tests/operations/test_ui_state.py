"""/ui in a real browser."""

import re
import signal

import pytest
from harness import TABLE, create_products, pause_processes, wait_for
from operations import test_ui
from playwright.sync_api import expect
from stagedex import TextIndex

browser, page = test_ui.browser, test_ui.page
# The page refreshes every 3 s.
REFRESH_TIMEOUT_MS = 10_000


@pytest.fixture
def table_page(products, page):
    test_ui.open_table(page, products.name)
    page.locator("#cluster", has_text="Leader").wait_for()
    return page


def run_query(page, **fields):
    test_ui.submit_query(page, **fields)
    page.locator("#query-summary", has_text="from version").wait_for()


def test_query_box_uses_the_oldest_index_by_default(products, table_page):
    products.create_index(TextIndex("title", name="plain")).wait()
    products.create_index(TextIndex("title", name="stems", tokenizer="english")).wait()
    table_page.locator("#indexes", has_text="stems").wait_for()
    run_query(table_page, text="hats")
    keys = table_page.locator("#rows td:first-child").all_inner_texts()
    assert keys == [str(row["id"]) for row in products.search("hats").to_list()]


def test_chosen_index_stays_selected_when_an_index_is_added(products, table_page):
    products.create_index(
        TextIndex("title", name="first"), TextIndex("title", name="second")
    ).wait()
    table_page.get_by_label("Text index").select_option("first")
    products.create_index(TextIndex("title", name="third")).wait()
    table_page.locator("#indexes", has_text="third").wait_for()
    assert table_page.get_by_label("Text index").input_value() == "first"


def test_staged_build_is_shown_until_it_is_published(products, table_page):
    job = products.create_index(TextIndex("title"), publish="manual")
    table_page.locator("#build-state", has_text="staged").wait_for()
    expect(table_page.locator("#build-summary")).to_contain_text("waiting to be published")
    job.publish()
    table_page.locator("#build-state", has_text="committed").wait_for()


def test_header_shows_no_cluster_state_while_the_page_asks_for_a_key(table_page):
    table_page.evaluate("sessionStorage.setItem('stagedex-api-key', 'revoked')")
    table_page.get_by_label("API key").wait_for()
    leader = table_page.locator("#cluster", has_text="Leader")
    expect(leader).to_be_hidden(timeout=REFRESH_TIMEOUT_MS)


def test_results_disappear_when_their_table_is_replaced(connection, products, table_page):
    run_query(table_page, text="hat")
    # No refresh sees the time without the table.
    table_page.context.set_offline(True)
    connection.drop_table(products.name)
    connection.create_table(products.name)
    table_page.context.set_offline(False)
    table_page.locator("#table-summary", has_text="Version 1 ").wait_for()
    expect(table_page.locator("#rows")).to_be_empty(timeout=REFRESH_TIMEOUT_MS)


def test_timeline_does_not_deny_leases_that_were_lost_before_a_failover(testbed, browser):
    node = testbed.start_cluster("--lease-timeout=2s")
    table = node.create_table(create_products(0, 200))
    testbed.worker.pause()
    job = table.create_index(TextIndex("title"), task_row_count=20)
    wait_for("a lease", lambda: job.status()["attempt_count"])
    wait_for(
        "a lost lease", lambda: "lost" in str(node.get_body(f"builds/{job.build_id}/timeline"))
    )
    testbed.worker.stop()
    testbed.coordinator.restart(signal.SIGTERM)
    testbed.start_worker()
    job.wait()
    with browser.new_page() as page:
        page.goto(f"{node.url}/ui#table={TABLE}")
        page.locator("#build-state", has_text="committed").wait_for()
        legend = page.locator("#stages li", has_text="lost lease").inner_text()
        assert legend.endswith(("among the attempts shown", "under this leader"))


def test_each_query_node_is_listed_with_its_zone_health_and_shards(testbed, browser):
    coordinator = testbed.start_coordinator()
    testbed.start_worker()
    nodes = [testbed.start_query_node(f"--zone={zone}") for zone in ("a", "<b>")]
    coordinator.create_table(create_products(0, 10), TextIndex("title"))
    with browser.new_page() as page:
        page.goto(f"{coordinator.url}/ui")
        cells = page.locator("#query-nodes tr", has_text=nodes[1].url).locator("td:nth-child(n+3)")
        expect(cells).to_have_text(["<b>", "healthy", "1 of 1", f"#0 of 1 in {TABLE}"])
        nodes[1].pause()
        expect(cells).to_have_text(["<b>", "down", "unknown", f"last reported: #0 of 1 in {TABLE}"])
        expect(page.locator("#query-nodes td").first).to_have_text(nodes[1].url)
        expect(page.locator("#cluster mark")).to_have_text("2 query nodes, 1 down")
        expect(page.locator("#plots-error")).to_contain_text(nodes[1].url)
        nodes[1].resume()
        expect(page.locator(".error:visible, mark")).to_have_count(0)


def test_stale_notice_is_in_view_at_the_end_of_the_page(table_page):
    run_query(table_page, limit="100")
    table_page.evaluate("scrollTo(0, document.body.scrollHeight)")
    table_page.context.set_offline(True)
    table_page.locator("#error", has_text="stale since").wait_for()
    expect(table_page.locator("#error")).to_be_in_viewport(timeout=REFRESH_TIMEOUT_MS)


def test_stale_notice_does_not_blame_the_node_for_a_paused_store(cluster, table_page):
    with pause_processes(cluster.list_processes("store")):
        table_page.locator("#error", has_text="stale since").wait_for()
        assert "the node does not answer" not in table_page.locator("#error").inner_text()


def test_page_is_not_stale_while_each_request_takes_a_second(node, browser):
    node.create_table(create_products(0, 10), TextIndex("title"))
    with browser.new_page() as page:
        # Only `run_for` advances the page's clock, so the machine's load adds no latency.
        page.clock.install(time=0)
        page.clock.pause_at(86_400)
        page.goto(f"{node.url}/ui#table={TABLE}")
        page.locator("#build-state", has_text="committed").wait_for()
        page.locator("#versions td").first.wait_for()
        routes = []
        page.route(re.compile("/(cluster|builds|timeline)$"), lambda route: routes.append(route))
        page.clock.run_for(1000)
        for name in ("cluster", "builds", "timeline"):
            # Playwright runs the route handler only during one of its calls.
            wait_for(f"the request for {name}", lambda: page.title() and routes)
            route = routes.pop()
            assert route.request.url.endswith(name)
            page.clock.run_for(1000)
            assert page.locator("#error").is_hidden()
            route.continue_()


def test_chosen_index_answers_a_phrase_of_more_fields(products, table_page):
    products.create_index(TextIndex("title", name="plain")).wait()
    products.create_index(TextIndex("title", name="stems", tokenizer="english")).wait()
    table_page.get_by_label("Text index").select_option("stems")
    run_query(table_page, more='{"phrase": "hats"}')
    expect(table_page.locator("#query-summary")).to_contain_text("10 rows")


def test_more_fields_keep_the_digits_of_a_long_key(table, page):
    keys = [2**53, 2**53 + 1]
    table.add([{"id": key, "embedding": [float(index), 0.5]} for index, key in enumerate(keys)])
    test_ui.open_table(page, table.name)
    run_query(page, more=f'{{"vector_key": {keys[1]}}}')
    expect(page.locator("#rows td:first-child")).to_have_text([str(keys[0])])


def test_card_shows_the_outcome_of_the_build_that_it_followed(products, table_page):
    job = products.create_index(TextIndex("title", name="first"), publish="manual")
    other_job = products.create_index(TextIndex("title", name="second"), publish="manual")
    other_job.cancel()
    expect(table_page.locator("#builds")).to_contain_text(f"aborted · {other_job.build_id}")
    expect(table_page.locator("#build-state")).to_have_text("staged")
    job.publish()
    expect(table_page.locator("#builds")).to_contain_text(f"committed · {job.build_id}")
    expect(table_page.locator("#build-state")).to_have_text("committed")
