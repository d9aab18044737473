"""/ui in a real browser."""

import re
import shutil

import pytest
from harness import READ_API_KEY, build_with_lost_lease, pause_processes
from playwright.sync_api import expect, sync_playwright
from stagedex import ScalarIndex, TextIndex

MARKUP = '<img src=x onerror="document.title=1">&amp; #?/%'
COUNT_LOST_PIXELS = """canvas => {
  const { data } = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height);
  return new Uint32Array(data.buffer).filter((pixel) => pixel === 0xff3c35e5).length;
}"""

expect.set_options(timeout=30_000)


@pytest.fixture(scope="module")
def browser():
    executable = shutil.which("chromium") or shutil.which("google-chrome")
    assert executable, "chromium is not on PATH"
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=executable)


@pytest.fixture
def page(browser, cluster):
    errors = []
    with browser.new_page() as page:
        page.on("pageerror", lambda error: errors.append(error))
        page.goto(cluster.list_urls()[0])
        yield page
    assert errors == []


def submit_key(page, key):
    page.get_by_label("API key").fill(key)
    page.get_by_role("button", name="Connect").click()


def open_table(page, name):
    submit_key(page, READ_API_KEY)
    page.get_by_role("link", name=name).click()
    expect(page.locator("#table-name")).to_have_text(name)


def submit_query(page, **fields):
    for name, value in fields.items():
        page.locator(f"#query-form [name={name}]").fill(value)
    page.get_by_role("button", name="Search").click()


def test_page_shows_nothing_without_a_valid_key(products, page):
    submit_key(page, "wrong")
    expect(page.locator("#key-error")).to_have_text("the key is not valid")
    assert products.name not in page.content()
    open_table(page, products.name)
    page.reload()
    expect(page.locator("#table-summary")).to_contain_text("Version 2 · 200 rows")
    assert READ_API_KEY not in page.url
    page.get_by_role("button", name="Forget API key").click()
    expect(page.get_by_label("API key")).to_be_visible()
    assert products.name not in page.content()


def test_query_box_shows_rows_and_errors(products, page):
    open_table(page, products.name)
    submit_query(page, text="hat", filter="id < 10", columns="title")
    expect(page.locator("#rows td:first-child")).to_have_text(["2", "6"])
    submit_query(page, text="", vector="[7.1, 1]", limit="1")
    expect(page.locator("#rows td:first-child")).to_have_text(["7"])
    submit_query(page, vector="7, x")
    expect(page.locator("#query-error")).to_contain_text('"x"')
    expect(page.locator("#rows")).to_be_empty()


def test_query_box_sorts_counts_and_highlights(products, page):
    open_table(page, products.name)
    more = '{"prefix": true, "highlight": ["title"]}'
    submit_query(page, text="ha", facets="category", order_by="id:desc", limit="2", more=more)
    expect(page.locator("#rows td:first-child")).to_have_text(["198", "194"])
    expect(page.locator("#rows strong")).to_have_text(["hat", "hat"])
    expect(page.locator("#facets td")).to_have_text(["0", "17", "2", "17", "1", "16"])
    expect(page.locator("#query-summary")).to_contain_text("2 rows of 50")
    submit_query(page, more="[]")
    expect(page.locator("#query-error")).to_contain_text("JSON object")
    expect(page.locator("#facets")).to_be_empty()


def test_timeline_follows_a_build_and_marks_lost_leases(cluster, products, page):
    open_table(page, products.name)
    with pause_processes(cluster.list_processes("worker")):
        job = products.create_index(ScalarIndex("category"))
        expect(page.locator("#build-state")).to_have_text("running")
    expect(page.locator("#build-state")).to_have_text("committed")
    expect(page.locator("#versions td:nth-child(2)")).to_have_text(["build", "append", "create"])

    build_with_lost_lease(cluster, products).wait()
    expect(page.locator("#stages")).to_contain_text("text 10/10")
    assert int(page.locator("#stages li", has_text="lost").inner_text().split()[0]) > 0
    assert page.locator("#timeline").evaluate(COUNT_LOST_PIXELS) > 0
    page.get_by_label("Build").select_option(job.build_id)
    expect(page.locator("#stages")).to_contain_text("scalar")


def test_page_says_that_it_is_stale_until_the_node_answers_again(cluster, products, page):
    open_table(page, products.name)
    with pause_processes(cluster.list_processes("query-node")):
        expect(page.locator("#error")).to_contain_text("stale since", timeout=5000)
        expect(page.locator("#cluster")).to_be_hidden()
    expect(page.locator("#error")).to_be_hidden()
    page.route("**/v1/**", lambda route: route.abort())
    expect(page.locator("#error")).to_contain_text("the node is unreachable", timeout=5000)
    page.unroute_all()
    no_leader = cluster.describe() | {"leader": None, "workers": []}
    page.route("**/v1/cluster", lambda route: route.fulfill(json=no_leader))
    expect(page.locator("#cluster mark")).to_have_text(["No leader answers", "workers unknown"])
    page.unroute_all()
    expect(page.locator(".error:visible, mark")).to_have_count(0)


def test_selected_build_and_index_stay_selected(products, page):
    job = products.create_index(TextIndex("title", name="words"))
    job.wait()
    open_table(page, products.name)
    page.get_by_label("Build").select_option(job.build_id)
    products.create_index(TextIndex("title", name="stems", tokenizer="english")).wait()
    expect(page.locator("#builds option")).to_contain_text(["Newest", "committed", "committed"])
    expect(page.locator("#build-summary")).to_contain_text(job.build_id)
    submit_query(page, text="hats", filter="id < 10")
    expect(page.locator("#rows")).to_have_text("No row matches.")
    page.get_by_label("Text index").select_option("stems")
    submit_query(page)
    expect(page.locator("#rows td:first-child")).to_have_text(["2", "6"])


def test_running_build_is_not_hidden_by_a_newer_one_that_has_ended(cluster, products, page):
    with pause_processes(cluster.list_processes("worker")):
        running_job = products.create_index(TextIndex("title"))
        aborted_job = products.create_index(ScalarIndex("category"))
        aborted_job.cancel()
        open_table(page, products.name)
        expect(page.locator("#build-summary")).to_contain_text(running_job.build_id)
        page.get_by_label("Build").select_option(aborted_job.build_id)
        expect(page.locator("#other-builds")).to_have_text("1 other running build")
    running_job.wait()


def test_plots_show_rates_errors_latency_and_missing_nodes(products, page):
    products.search("hat").to_list()
    open_table(page, products.name)
    p99_line = page.get_by_label("Latency, ms").locator("path.warning")
    expect(p99_line).to_have_attribute("d", re.compile("^M"))

    busy = {"query_count": 500, "failed_count": 5, "refused_count": 10, "client_error_count": 0}
    idle = dict.fromkeys(busy, 0) | {"p50_ms": None, "p99_ms": None}
    busy |= {"p50_ms": 2, "p99_ms": 40}
    intervals = [
        counts | {"start_time_ms": 60_000 + 5000 * index}
        for index, counts in enumerate([busy] + [idle] * 10 + [busy])
    ]
    history = {"interval_ms": 5000, "intervals": intervals, "unreachable_nodes": ["http://b"]}
    page.route("**/v1/cluster/queries", lambda route: route.fulfill(json=history))
    legends = page.locator("figcaption span")
    expect(legends).to_have_text(["all: 100", "503: 1", "429: 2", "other: 0", "p99: 40", "p50: 2"])
    expect(p99_line).to_have_attribute("d", "M0 0.000h1M11 0.000h1")
    expect(page.locator("#plots-error")).to_have_text("The plots lack 1 query node: http://b")
    page.get_by_label("Queries/s").hover(force=True)
    expect(legends).to_contain_text(["all: 0", "p99: \N{EN DASH}"])
    history["intervals"] = []
    expect(page.locator("#plots")).to_have_text("No query node has reported its queries.")


def test_users_text_stays_text(connection, page):
    table = connection.create_table(MARKUP)
    table.add([{"id": 2**63 - 1, MARKUP: MARKUP}])
    table.create_index(ScalarIndex(MARKUP, name=MARKUP)).wait()
    open_table(page, MARKUP)
    expect(page.locator("#indexes td").first).to_have_text(MARKUP)
    submit_query(page)
    expect(page.locator("#rows th")).to_have_text(["id", MARKUP])
    expect(page.locator("#rows td")).to_have_text([str(2**63 - 1), MARKUP])
    submit_query(page, columns="<img src=x>")
    expect(page.locator("#query-error")).to_contain_text("<img src=x>")
    expect(page.locator("img")).to_have_count(0)
    expect(page).to_have_title("Stagedex")
