"""The client commands: repeats, several files, flags and `build compare`."""

import json
import re
import subprocess

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness.cluster import API_KEY, EXECUTABLE
from harness.proxies import start_proxy
from stagedex import TextIndex


@pytest.fixture
def run_command(cluster, tmp_path):
    def run(*arguments, **variables):
        variables = {"STAGEDEX_URL": cluster.list_urls()[0], **variables}
        return subprocess.run(
            [EXECUTABLE, *arguments],
            env={"STAGEDEX_API_KEY": API_KEY, **variables},
            cwd=tmp_path,
            capture_output=True,
            text=True,
            check=False,
        )

    return run


def write_lines(path, *rows):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text("".join(f"{json.dumps(row)}\n" for row in rows))


def read_values(table, column):
    return [row[column] for row in table.search().select(column).consistency("strong").to_list()]


def write_export(cluster, table, rows):
    prefix = f"stagedex/incoming/{table.name}/"
    pq.write_table(rows, f"{prefix}0.parquet", filesystem=cluster.open_store())
    return f"s3://{prefix}"


@pytest.mark.parametrize("command", ["append", "import", "upsert", "update", "delete"])
def test_repeated_write_command_has_one_effect(cluster, table, tmp_path, run_command, command):
    table.add([{"id": 1, "price": 1}])
    for index in range(2):
        write_lines(tmp_path / f"rows/{index}.jsonl", {"id": 1, "price": 2 + index})
    argument = {
        "import": write_export(cluster, table, pa.table({"id": [2], "price": [2]})),
        "delete": "--filter=id = 1",
    }.get(command, "rows")
    first = run_command(command, table.name, argument, "--idempotency-key=day-1")
    assert first.returncode == 0, first.stderr
    table.upsert([{"id": 1, "price": 9}])
    expected = read_values(table, "price")
    repeat = run_command(command, table.name, argument, STAGEDEX_IDEMPOTENCY_KEY="day-1")
    assert (repeat.returncode, repeat.stdout) == (0, first.stdout)
    assert read_values(table, "price") == expected


def test_repeated_table_command_returns_its_first_result(table, run_command):
    table.add([{"id": 1}])
    for name, *arguments in [["add-column", "stock=Int64"], ["restore", "--version=2"], ["drop"]]:
        command = ["table", name, table.name, *arguments, f"--idempotency-key={name}"]
        first, repeat = run_command(*command), run_command(*command)
        assert (repeat.returncode, repeat.stdout) == (0, first.stdout), repeat.stderr


def test_refused_append_releases_its_key_and_a_committed_one_binds_it(table, tmp_path, run_command):
    table.add([{"id": 1, "price": 1}])
    for price, expected_status in [("x", 1), (2, 0), (3, 3)]:
        write_lines(tmp_path / "rows.jsonl", {"id": 2, "price": price})
        result = run_command("append", table.name, "rows.jsonl", "--idempotency-key=load")
        assert result.returncode == expected_status, result.stderr
    assert read_values(table, "price") == [1, 2]


def test_write_of_unknown_outcome_names_the_key_for_its_repeat(
    cluster, table, tmp_path, run_command
):
    def truncate_commit_response(path, forward):
        response = forward(cluster.list_urls()[0])
        if path.endswith("/commit"):
            response._body = b"{"
        return response

    write_lines(tmp_path / "rows.jsonl", {"id": 1, "price": 1})
    with start_proxy(truncate_commit_response) as url:
        result = run_command("append", table.name, "rows.jsonl", STAGEDEX_URL=url)
    [key] = re.findall(r"--idempotency-key (\w+)", result.stderr)
    assert run_command("append", table.name, "rows.jsonl", "--idempotency-key", key).returncode == 0
    assert read_values(table, "price") == [1]


@pytest.mark.parametrize("command", ["upsert", "update"])
@pytest.mark.parametrize("extension", ["jsonl", "parquet"])
def test_directory_with_an_invalid_file_commits_nothing(
    table, tmp_path, run_command, command, extension
):
    table.add([{"id": 1, "price": 1, "brand": None}])
    write_lines(tmp_path / "changes/1.jsonl", {"id": 1, "price": 1.5})
    write_lines(tmp_path / "changes/2.jsonl", {"id": 1, "price": 2, "brand": "b"})
    for price, expected_status, expected in [("unknown", 1, [1]), (3.0, 0, [3])]:
        row, path = {"id": 1, "price": price, "brand": "c"}, tmp_path / f"changes/3.{extension}"
        write_lines(path, row)
        if extension == "parquet":
            pq.write_table(pa.Table.from_pylist([row]), path)
        result = run_command(command, table.name, "changes")
        assert (result.returncode, read_values(table, "price")) == (expected_status, expected)
        assert (path.name in result.stderr) == bool(expected_status)


def test_directory_upsert_continues_with_the_key_in_its_error(table, tmp_path, run_command):
    table.add([{"id": 0, "price": 1, "brand": "a"}])
    write_lines(tmp_path / "changes/1.jsonl", {"id": 1, "price": 10})
    write_lines(tmp_path / "changes/2.jsonl", {"id": 1, "price": 11, "brand": "b"})
    write_lines(tmp_path / "changes/3.jsonl", {"id": 0, "price": 2})
    error = run_command("upsert", table.name, "changes").stderr
    [key] = re.findall(r"2 of 3 files were committed.*--idempotency-key (\w+)", error)
    write_lines(tmp_path / "changes/3.jsonl", {"id": 0, "price": 2, "brand": "a"})
    assert run_command("upsert", table.name, "changes", "--idempotency-key", key).returncode == 0
    assert read_values(table, "price") == [2, 11]


def test_upsert_refuses_arguments_that_are_not_in_the_order_of_names(table, tmp_path, run_command):
    for day in (1, 2):
        write_lines(tmp_path / f"{day}.jsonl", {"id": 1, "day": day})
    result = run_command("upsert", table.name, "2.jsonl", "1.jsonl")
    assert "2.jsonl precedes 1.jsonl" in result.stderr
    assert table.describe()["row_count"] == 0
    assert run_command("upsert", table.name, "1.jsonl", "./2.jsonl").returncode == 0
    assert read_values(table, "day") == [2]


ORDERED_NAMES = [
    ["day-1", "day-2", "day-9", "day-10", "day-11"],
    ["2024-9-30", "2024-10-1"],
    ["9/b", "10/a"],
    ["999999999", "1000000000"],
    ["v9-b", "v10-a"],
    ["09", "0a", "10"],
    ["01HZ12AB", "01HZ1CCC", "01HZ9AAA"],
]


def write_revisions(directory, names):
    paths = [directory / f"{name}.jsonl" for name in names]
    for revision, path in enumerate(paths):
        write_lines(path, {"id": 1, "revision": revision})
    return paths


@pytest.mark.parametrize(
    "names",
    [
        ["20270109", "202701091530", "20270110"],
        ["00", "0000000100000019", "000000010000001A"],
        ["0_initial", "01HZ12AB", "01HZ1CCC", "01HZ9AAA"],
        ["20270110-091500", "20270110-1530"],
        ["1799586000.25", "1799586000.5"],
        ["202612", "2027"],
        ["run=20270109153000/rows", "run=202701101530/rows"],
    ],
    ids=str,
)
def test_upsert_refuses_a_directory_whose_order_is_ambiguous(table, tmp_path, run_command, names):
    write_revisions(tmp_path / "changes", names)
    assert "is ambiguous" in run_command("upsert", table.name, "changes").stderr
    assert table.describe()["row_count"] == 0


@pytest.mark.parametrize("names", [*ORDERED_NAMES, ["apple", "Banana"]], ids=str)
def test_upsert_takes_arguments_in_the_order_of_numbers_or_of_a_locale(
    table, tmp_path, run_command, names
):
    run_command("upsert", table.name, *write_revisions(tmp_path, names)).check_returncode()
    assert read_values(table, "revision") == [len(names) - 1]


@pytest.mark.parametrize("command", ["upsert", "update"])
@pytest.mark.parametrize("names", ORDERED_NAMES, ids=str)
def test_numbered_files_of_a_directory_apply_by_value(table, tmp_path, run_command, command, names):
    table.add([{"id": 1, "revision": -1}])
    write_revisions(tmp_path / "changes", names)
    run_command(command, table.name, "changes").check_returncode()
    assert read_values(table, "revision") == [len(names) - 1]


def test_numbered_partitions_apply_by_value(table, tmp_path, run_command):
    names = ["day=9/hour=9/rows", "day=9/hour=10/rows", "day=10/hour=0/rows"]
    write_revisions(tmp_path / "changes", names)
    run_command("upsert", table.name, "changes").check_returncode()
    assert read_values(table, "revision") == [2]


@pytest.mark.parametrize("days", [[-10, -9], [-2, -1], [-100, -10, -9, -1, 0, 9, 10]], ids=str)
@pytest.mark.parametrize("has_one_argument", [False, True])
def test_negative_partitions_apply_by_value(table, tmp_path, run_command, days, has_one_argument):
    names = [f"day={day}/hour={hour}/rows" for day in days for hour in (9, 10)]
    write_revisions(tmp_path / "changes", names)
    arguments = ["changes"] if has_one_argument else [f"changes/day={day}" for day in days]
    run_command("upsert", table.name, *arguments).check_returncode()
    assert read_values(table, "day") == [days[-1]]
    assert read_values(table, "revision") == [len(names) - 1]


def test_negative_fractions_of_partitions_apply_by_value(table, tmp_path, run_command):
    values = ["-10.0", "-2", "-1.5", "-1.25", "-1.0", "0.5"]
    write_revisions(tmp_path / "changes", [f"offset={value}/rows" for value in values])
    for value in reversed(values):
        run_command("upsert", table.name, "changes").check_returncode()
        assert read_values(table, "revision") == [values.index(value)]
        (tmp_path / f"changes/offset={value}/rows.jsonl").unlink()


def test_upsert_refuses_a_glob_that_puts_10_before_2(table, tmp_path, run_command):
    names = sorted(path.name for path in write_revisions(tmp_path, ORDERED_NAMES[0]))
    assert "day-11.jsonl precedes day-2.jsonl" in run_command("upsert", table.name, *names).stderr
    assert table.describe()["row_count"] == 0


def test_files_widen_a_column_of_a_node_that_omits_widening_columns(
    cluster, table, tmp_path, run_command
):
    def remove_widening_columns(path, forward):
        response = forward(cluster.list_urls()[0])
        body = response.json()
        body.pop("widening_columns", None)
        response._body = json.dumps(body).encode()
        return response

    table.add([{"id": 1, "price": 5}])
    write_lines(tmp_path / "changes/1.jsonl", {"id": 1, "price": 5.5})
    write_lines(tmp_path / "changes/2.jsonl", {"id": 2, "price": 6})
    with start_proxy(remove_widening_columns) as url:
        run_command("upsert", table.name, "changes", STAGEDEX_URL=url).check_returncode()
    assert read_values(table, "price") == [5.5, 6]


def test_files_are_checked_against_a_table_without_widening_columns(table, tmp_path, run_command):
    table.add(pa.table({"id": [1], "price": [5]}))
    write_lines(tmp_path / "changes/1.jsonl", {"id": 1, "price": 6})
    write_lines(tmp_path / "changes/2.jsonl", {"id": 2, "price": 6.5})
    assert "no file was sent" in run_command("upsert", table.name, "changes").stderr
    assert table.describe()["widening_columns"] == {}


@pytest.mark.parametrize("value", ["x", "01234"])
def test_invalid_partition_commits_nothing_and_names_its_remedy(
    table, tmp_path, run_command, value
):
    write_lines(tmp_path / "first/zip=1/rows.jsonl", {"id": 1, "price": 1})
    run_command("append", table.name, "first").check_returncode()
    write_lines(tmp_path / "changes/zip=0/rows.jsonl", {"id": 1, "price": 2})
    write_lines(tmp_path / f"changes/zip={value}/rows.jsonl", {"id": 2, "price": 2})
    error = run_command("upsert", table.name, "changes").stderr
    assert "no file was sent" in error
    assert "rename the directory" in error
    assert read_values(table, "price") == [1]


def test_repeated_word_keeps_all_synonyms_and_repeated_weight_is_refused(table, run_command):
    table.add([{"id": 1, "title": "television"}, {"id": 2, "title": "telly"}])
    query = ["query", table.name, "--text=tv", "--json"]
    result = run_command(*query, "--synonyms=tv=television", "--synonyms=tv=telly")
    assert [row["id"] for row in json.loads(result.stdout)["rows"]] == [1, 2]
    assert '"title" twice' in run_command(*query, "--text-weights=title=1,title=2").stderr


@pytest.mark.parametrize("value", ["0.5.0", "1"])
def test_release_in_the_environment_selects_no_version(table, run_command, value):
    expected = table.add([{"id": 1}])["version"]
    for command in [["query"], ["verify"], ["table", "show"]]:
        result = run_command(*command, table.name, "--json", STAGEDEX_VERSION=value)
        assert json.loads(result.stdout)["version"] == expected


def test_text_index_keeps_its_tokenizer_when_it_gains_a_column(table, run_command):
    table.add([{"id": 1, "title": "running shoes", "body": "leather"}])
    build = ["build", table.name, "--text-index=words"]
    run_command(*build, "--text=title", "--tokenizer=english").check_returncode()
    run_command(*build, "--text=title,body").check_returncode()
    assert [row["id"] for row in table.search("shoe").consistency("strong").to_list()] == [1]


@pytest.mark.parametrize(
    ("query", "expected"),
    [
        ({"filter": "brand = 'a'", "count": True, "limit": 0}, 0.25),
        ({"facets": [{"column": "brand"}], "limit": 1}, 0.25),
        ({"vector_key": 3}, 0),
    ],
    ids=str,
)
def test_compare_covers_counts_and_facets(cluster, table, tmp_path, run_command, query, expected):
    rows = pa.table({"id": range(4), "brand": ["a"] * 4, "embedding": [[0.5, 1]] * 4})
    version = table.add(rows)["version"]
    source = write_export(cluster, table, rows[:3].set_column(1, "brand", [["a", "b", "b"]]))
    job = table.import_parquet(source, mode="replace", since_version=version, publish="manual")
    job.wait()
    compare, empty_query = ["build", "compare", table.name, job.build_id], {"filter": "id < 0"}
    write_lines(tmp_path / "queries.jsonl", query, empty_query)
    comparison = json.loads(run_command(*compare, "queries.jsonl", "--json").stdout)
    assert comparison["mean_overlap"] == expected
    write_lines(tmp_path / "empty.jsonl", empty_query)
    assert "nothing was compared" in run_command(*compare, "empty.jsonl").stderr


def test_compare_passes_at_exactly_the_min_overlap(table, tmp_path, run_command):
    table.add([{"id": key, "title": "shoe" if key < 8 else "shoes"} for key in range(10)])
    table.create_index(TextIndex("title")).wait()
    job = table.create_index(TextIndex("title", tokenizer="english"), publish="manual")
    job.wait()
    write_lines(tmp_path / "queries.jsonl", *[{"text": "shoe"}] * 10)
    compare = ["build", "compare", table.name, job.build_id, "queries.jsonl"]
    statuses = [run_command(*compare, f"--min-overlap={it}").returncode for it in (0.8, 0.801)]
    assert statuses == [0, 1]
