"""CSV files, through the command line."""

import datetime
import gzip
import json
import random
import subprocess
from decimal import Decimal

import duckdb
import pandas as pd
import polars as pl
import pytest
from stagedex import ScalarIndex

HEADER = "id,title,price\n"


@pytest.fixture
def write_csv(cluster, table, tmp_path):
    def write(content, command="append", name="rows.csv", flags=()):
        (tmp_path / name).write_bytes(content if isinstance(content, bytes) else content.encode())
        cluster.run_command(command, table.name, tmp_path / name, *flags)

    return write


def read_rows(table):
    names = [column["name"] for column in table.describe()["schema"]]
    return table.search().select(*names[1:]).consistency("strong").limit(100_000).to_list()


def test_types_are_inferred_without_changing_a_value(table, write_csv):
    write_csv(
        "id,zip,phone,serial,count,price,is_new,time,embedding,tags,mixed,empty\n"
        '1,94107,+4930,1,3,.5,TRUE,2024-01-31 12:00:00,"[0.5, 1]","[""a""]",1,\n'
        "2,02134,4930,18446744073709551616,,2,false,,[],,true,\n"
    )
    first = {"id": 1, "zip": "94107", "phone": "+4930", "serial": "1", "count": 3, "price": 0.5}
    first |= {"is_new": True, "time": datetime.datetime(2024, 1, 31, 12), "embedding": [0.5, 1]}
    first |= {"tags": ["a"], "mixed": "1", "empty": None}
    second = dict.fromkeys(first) | {"id": 2, "zip": "02134", "phone": "4930", "price": 2.0}
    second |= {"serial": "18446744073709551616", "is_new": False, "mixed": "true"}
    assert repr(read_rows(table)) == repr([first | {"embedding": [0.5, 1.0]}, second])


def test_later_file_follows_and_widens_the_types(table, write_csv):
    write_csv("id,code,price,rating\n1,a,1,\n")
    write_csv("rating,price,id,code\n4,1.5,2,1.50\n")
    assert read_rows(table)[1] == {"id": 2, "code": "1.50", "price": 1.5, "rating": 4}


def test_fields_convert_to_declared_types(connection, cluster, tmp_path):
    schema = {"id": "string", "is_new": "Boolean", "price": "Decimal128(38, 2)", "rate": "Float32"}
    table = connection.create_table("declared_csv", schema=schema, auto_index=False)
    price = "123456789012345678901234567890.10"
    (tmp_path / "a.csv").write_text(f"id,is_new,price,rate\n007,t,{price},-Infinity\n8,0, 5,.25\n")
    cluster.run_command("append", table.name, tmp_path / "a.csv")
    assert read_rows(table) == [
        {"id": "007", "is_new": True, "price": Decimal(price), "rate": float("-inf")},
        {"id": "8", "is_new": False, "price": Decimal(5), "rate": 0.25},
    ]


@pytest.mark.parametrize(
    "encode",
    [
        lambda text: text.removesuffix("\r\n").encode(),
        lambda text: text.encode("utf-8-sig"),
        lambda text: text.encode("utf-16"),
        lambda text: f"\r\n{text},,\r\n\r\n".encode(),
        lambda text: gzip.compress(text.encode()),
    ],
)
def test_quoted_fields_keep_every_character(table, write_csv, encode):
    write_csv(encode('id,title,price\r\n1,"é, ""b""\r\n\r\n,\nc",2\r\n2, 5" disk ,3\r\n'))
    assert [row["title"] for row in read_rows(table)] == ['é, "b"\r\n\r\n,\nc', ' 5" disk ']


def test_files_of_each_writer_load_alike(cluster, table, tmp_path):
    keys = range(30_000)
    frame = pd.DataFrame({"id": keys, "title": [f'"a",\n{key:040}' for key in keys]})
    frame["price"] = frame["id"] / 7
    frame.to_csv(tmp_path / "a.csv.gz", index=False)
    pl.from_pandas(frame).write_csv(tmp_path / "b.csv", quote_style="always")
    duckdb.from_df(frame).write_csv(str(tmp_path / "c.csv"))
    cluster.run_command("append", table.name, tmp_path)
    assert read_rows(table) == [row for row in frame.to_dict("records") for _ in range(3)]


@pytest.mark.parametrize(
    ("content", "expected"),
    [
        (HEADER + '2,"a\nb",1\n3,b,x\n', 'row 1 (line 4), column "price": found "x"'),
        (HEADER + "2,a,007\n", 'column "price": found "007"'),
        (HEADER + "2,a\n", "line 2: the record has 2 fields, but the header has 3"),
        (HEADER + '2,a,"1\n3,b,2\n', "line 2: a quotation mark is never closed"),
        (HEADER + '2,"a,1\n3,"b,2\n', "line 2: text follows a closing quotation mark"),
        (HEADER + ",a,1\n", "the key is null"),
        (HEADER.encode() + b"2,\xe9,1\n", "line 2: the text is not UTF-8"),
        (HEADER + "2,a,1\r3,b,2\r", "carriage return"),
        ("id,title,price\r2,a,1\n3,b,2\n", "line feed"),
        ("id\ttitle\tprice\n2\ta\t1\n", "has no comma"),
        ("id;title;price\n2;a;1.234\n", 'column "price": found "1.234", whose separator may'),
        ("id;title;price\n2;a;1,234\n", 'column "price": found "1,234", whose separator may'),
        ("ID,Title\n2,a\nID,Title\n", "the record repeats the header"),
        ("id,title,Title\n2,a,b\n", '"Title" does not exist'),
        (",id,title\n0,2,a\n", "index=False"),
        ("id,title,title\n2,a,b\n", '"title" occurs twice'),
        ("id,name\n2,a\n", '"name" does not exist'),
    ],
)
def test_invalid_file_is_refused_with_its_cause(table, write_csv, capfd, content, expected):
    write_csv(HEADER + "1,a,1\n")
    with pytest.raises(subprocess.CalledProcessError):
        write_csv(content)
    assert expected in capfd.readouterr().err
    assert table.count_rows() == 1


def test_first_file_needs_the_key_in_its_header(write_csv, capfd):
    with pytest.raises(subprocess.CalledProcessError):
        write_csv("key,title\n1,a\n")
    assert 'the header has no key column "id"' in capfd.readouterr().err


@pytest.mark.parametrize("command", ["append", "upsert"])
@pytest.mark.parametrize("has_schema", [False, True])
@pytest.mark.parametrize(
    "content",
    [
        'id;title;price\r\n1;"a;\nb";19,99\r\n;;\r\n2;1,234;0,250\r\n3;"";2.5\r\n',
        'id,title,price\r1,"a;\nb",19.99\r\r2,"1,234",.25\r\n3,"",2.5',
        'ID,title,price\n1,"a;\nb",19.99\n2,"1,234",.25\n3,"",2.5\n',
    ],
    ids=["semicolons", "carriage returns", "key in upper case"],
)
def test_file_of_a_spreadsheet_reads_like_a_clean_one(
    table, write_csv, command, has_schema, content
):
    write_csv(HEADER + "0,a,1\n" * has_schema)
    write_csv(content, command)
    rows = [list(row.values()) for row in read_rows(table)][has_schema:]
    assert rows == [[1, "a;\nb", 19.99], [2, "1,234", 0.25], [3, "", 2.5]]


def test_quotation_mark_within_a_name_does_not_hide_the_end_of_the_header(table, write_csv):
    write_csv('5" disk;id\r1,05;1\r')
    assert table.search().select('5" disk').to_list() == [{"id": 1, '5" disk': 1.05}]


def test_header_names_the_columns_in_any_case(table, write_csv):
    write_csv(HEADER + "1,a,1\n")
    write_csv("Id,PRICE\n1,2.5\n", "update")
    assert read_rows(table) == [{"id": 1, "title": "a", "price": 2.5}]


def test_ambiguous_number_among_semicolons_makes_no_column_text(read_refusal):
    assert 'found "1.234", whose separator may' in read_refusal("id;stock\n1;5\n2;1.234\n")


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        (["950", "12.500", "1.250.000", "80"], 'found "12.500", whose separator may'),
        (["950", "1.250.000"], 'found "1.250.000", expected a number'),
        (["950", "12 500", "1 250 000"], 'found "12 500", expected a number'),
        (["1,234", "2,345", "5", "1e5"], 'found "1,234", whose separator may'),
        (["31.01.2024", "01.02.2024"], 'found "31.01.2024", but the column has dates'),
        (["31.01.24", "01.02.24"], 'found "31.01.24", but the column has dates'),
        (["2024.01.31"], 'found "2024.01.31", but the column has dates'),
        (["38,40", "42,44", "36"], 'found "38,40", which may be a number with a decimal comma'),
    ],
    ids=str,
)
def test_ambiguous_column_among_semicolons_is_refused(
    table, write_csv, read_refusal, fields, message
):
    content = "id;value\n" + "".join(f"{key};{field}\n" for key, field in enumerate(fields))
    assert message in read_refusal(content)
    write_csv(content, flags=["--string-columns=value"])
    assert [row["value"] for row in read_rows(table)] == fields


def test_decimal_comma_is_accepted_once_a_field_or_the_type_excludes_a_list(table, write_csv):
    write_csv("id;price\n1;38,40\n2;5,00\n")
    write_csv("id;price\n3;42,44\n")
    assert [row["price"] for row in read_rows(table)] == [38.4, 5.0, 42.44]


@pytest.mark.parametrize("earlier", ["36", "36.5"])
def test_numeric_column_takes_a_decimal_comma_only_among_semicolons(
    table, write_csv, read_refusal, earlier
):
    write_csv(f"id,price\n1,{earlier}\n")
    assert 'row 0 (line 2), column "price": found "38,40"' in read_refusal('id,price\n2,"38,40"\n')
    write_csv("id;price\n2;38,40\n")
    assert [row["price"] for row in read_rows(table)] == [float(earlier), 38.4]


def test_long_names_count_toward_the_decoded_size(node):
    node.create_table()
    names = ["id", *(f"{index:04}" + "n" * 4090 for index in range(1023))]
    content = ",".join(names) + "\n" + ("1" + "," * 1023 + "\n") * 20_000
    body, headers = gzip.compress(content.encode()), {"Content-Type": "text/csv"}
    assert node.send_post("append", body, headers=headers, timeout=300).status == 413


@pytest.mark.parametrize(
    ("command", "flags", "first_records"),
    [
        ("update", [], "2,9,5\n"),
        ("update", [], "1,2,5\n1,2,\n"),
        ("update", ["--if-greater=revision"], "1,0,5\n2,9,6\n"),
        ("upsert", [], "1,2,5\n1,2,\n"),
        ("upsert", ["--if-greater=revision"], "1,1,5\n"),
    ],
)
def test_check_of_files_types_a_column_only_by_applied_rows(
    cluster, table, tmp_path, capfd, command, flags, first_records
):
    table.add([{"id": 1, "revision": 1, "note": None}])
    (tmp_path / "1.csv").write_text("id,revision,note\n1,2,5\n")
    (tmp_path / "2.csv").write_text("id,revision,note\n1,3,text\n")
    with pytest.raises(subprocess.CalledProcessError):
        cluster.run_command(command, table.name, tmp_path, *flags)
    assert "no file was sent" in capfd.readouterr().err
    (tmp_path / "1.csv").write_text("id,revision,note\n" + first_records)
    cluster.run_command(command, table.name, tmp_path, *flags)
    assert [row["note"] for row in read_rows(table)] == ["text"]


def test_update_keeps_absent_columns_and_clears_empty_fields(table, write_csv):
    write_csv(HEADER + "1,a,1\n2,b,2\n")
    write_csv(HEADER)
    write_csv("id,price\n1,\n2,5\n", "update")
    assert [list(row.values()) for row in read_rows(table)] == [[1, "a", None], [2, "b", 5]]


@pytest.mark.parametrize("command", ["upsert", "update"])
def test_files_of_a_directory_apply_in_order(cluster, table, write_csv, tmp_path, capfd, command):
    write_csv(HEADER + "1,a,1\n2,b,2\n3,c,3\n")
    directory = tmp_path / "changes"
    (directory / "later").mkdir(parents=True)
    (directory / "_SUCCESS").touch()
    (directory / "a.csv").write_text(HEADER + "1,a,10\n2,b,20\n")
    (directory / "later/b.jsonl").write_text('{"id": 2, "title": "b", "price": 21}')
    assert "3 rows" in cluster.run_command(command, table.name, directory)
    assert [row["price"] for row in read_rows(table)] == [10, 21, 3]
    (directory / "z.csv").write_text(HEADER + "3,c,x\n")
    with pytest.raises(subprocess.CalledProcessError):
        cluster.run_command(command, table.name, directory)
    assert "no file was sent" in capfd.readouterr().err
    assert [row["price"] for row in read_rows(table)] == [10, 21, 3]


@pytest.mark.parametrize("field", ["12e3", "A17", "007", "3.1.1"])
def test_integers_beside_a_code_are_text(table, write_csv, field):
    write_csv(f"id,code\n1,12000\n2,5\n3,{field}\n")
    assert [row["code"] for row in read_rows(table)] == ["12000", "5", field]


def test_floats_of_exporters_are_numbers(table, write_csv):
    fields = [f"{0.1:.18e}", f"{1 / 3:.17g}", repr(2.0**-44), "1e-05", "1.5E300", "0.0e0", "2.50"]
    write_csv("id,rate\n" + "".join(f"{key},{field}\n" for key, field in enumerate(fields)))
    assert [row["rate"] for row in read_rows(table)] == list(map(float, fields))


def test_hexadecimal_code_is_no_integer(table, write_csv):
    write_csv("id,code\n12000,123456\n")
    for record in ["12e3,1", "2,1234e5"]:
        with pytest.raises(subprocess.CalledProcessError):
            write_csv(f"id,code\n{record}\n", "upsert")
    assert read_rows(table) == [{"id": 12000, "code": 123456}]


@pytest.mark.parametrize("has_schema", [False, True])
def test_first_file_with_values_decides_the_type(cluster, table, tmp_path, has_schema):
    if has_schema:
        table.add([{"id": -1, "code": None, "stock": None}])
    for key, fields in enumerate([",", "007,", "110,5"]):
        (tmp_path / f"{key}.csv").write_text(f"id,code,stock\n{key},{fields}\n")
    cluster.run_command("append", table.name, tmp_path)
    rows = table.search().where("id >= 0").select("code", "stock").consistency("strong").to_list()
    assert [(row["code"], row["stock"]) for row in rows] == [
        (None, None),
        ("007", None),
        ("110", 5),
    ]


@pytest.fixture
def read_refusal(table, write_csv, capfd):
    def read(*arguments, **options):
        version = table.describe()["version"]
        with pytest.raises(subprocess.CalledProcessError):
            write_csv(*arguments, **options)
        assert table.describe()["version"] == version
        return capfd.readouterr().err

    return read


LONG_FLOATS = ["12345678901234567.89", "1234567.123456789012", "9007199254740993.0", "1e-400"]
LONG_FLOATS += ["99999999999999.99", "9.007199254740993E15", "4e-324"]


@pytest.mark.parametrize("field", [*LONG_FLOATS, "3.3333333333333333", "1.00000000000000000001"])
@pytest.mark.parametrize("earlier", ["19.99", "19"])
def test_later_file_cannot_round_a_number(write_csv, read_refusal, earlier, field):
    write_csv(f"id,amount\n1,{earlier}\n")
    error = read_refusal(f"id,amount\n2,0.5\n3,{field}\n")
    assert f'rows.csv: row 1 (line 3), column "amount": found {field}' in error


@pytest.mark.parametrize("number", LONG_FLOATS)
@pytest.mark.parametrize("template", ["%s", "[0.5, %s]", '{"net": %s}'])
def test_json_cannot_round_a_number(read_refusal, template, number):
    error = read_refusal(f'{{"id": 1, "amount": {template % number}}}', name="rows.jsonl")
    assert f'column "amount": found {number}' in error


@pytest.mark.parametrize("precision", [10, 14, 15])
def test_json_takes_the_floats_of_pandas(table, write_csv, precision):
    generator = random.Random(0)
    prices = [751.7, *(round(generator.uniform(0, 10_000), 2) for _ in range(2000))]
    values = prices + [10 ** generator.uniform(-20, 25) for _ in range(6000)]
    frame = pd.DataFrame({"id": range(len(values)), "value": values})
    content = frame.to_json(orient="records", lines=True, double_precision=precision)
    write_csv(content, name="rows.jsonl")
    assert read_rows(table) == [json.loads(line) for line in content.splitlines()]


def test_csv_takes_a_float_of_java_17(table, write_csv):
    write_csv("id,mass\n1,2.5923843663832796E25\n")
    assert read_rows(table) == [{"id": 1, "mass": 2.5923843663832796e25}]


def test_json_takes_any_17_digits_of_a_float(table, write_csv):
    write_csv('{"id": 1, "rate": 1.9400994884341944E25}', name="rows.jsonl")
    assert read_rows(table) == [{"id": 1, "rate": 1.9400994884341945e25}]


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        *((["100", "9", odd], odd) for odd in ["NA", "null", "-", "unknown", "12 kg", "#DIV/0!"]),
        *((["100", "9", odd], odd) for odd in ["1,234", "1,5", "$5", "5 €", "5%", *LONG_FLOATS]),
        (["1.5", "9", "1O0"], "1O0"),
        (["NA", "NA", "9"], "NA"),
        (["NULL", "NULL"], "NULL"),
        (["NaN"], "NaN"),
        (["1,5", "2,5"], "1,5"),
        (["3.1", "3.9", "3.10"], "3.10"),
        (["3.9", "3.10", "3.11"], "3.10"),
        (["1.100", "2", "1.99"], "1.100"),
        *((["2024-01-31", "2024-02-01", odd], odd) for odd in ["3/4/2024", "N/A", "soon", "45322"]),
        (["2024-01-31 12:00:00", "2024-02-01 12:00:00", "2024-02-30x"], "2024-02-30x"),
        *(([date], date) for date in ["31.01.2024", "1/31/24 9:30", "4-Mar-24", "Mar 4, 2024"]),
        (["01.02.2024", "31.01.2024"], "01.02.2024"),
        (["01.02.24", "31.01.24", "01.03.2024"], "01.02.24"),
        (["31.01.24 12:30", "31.01.24 12:45", "A1"], "31.01.24 12:30"),
        *(([date], date) for date in ["01.02.2024", "1. 2. 2024"]),
        *(([date], date) for date in ["31/Jan/2024", "January 31st, 2024", "2024年1月31日"]),
        *(([date], date) for date in ["Wed, 31 Jan 2024 12:00:00 GMT", "Friday, March 1, 2024"]),
    ],
    ids=str,
)
@pytest.mark.parametrize("has_schema", [False, True])
def test_field_that_would_make_numbers_or_dates_text_is_refused(
    table, write_csv, read_refusal, has_schema, fields, expected
):
    if has_schema:
        table.add([{"id": -1, "value": None}])
    content = "id,value\n" + "".join(f'{key},"{field}"\n' for key, field in enumerate(fields))
    row = fields.index(expected)
    assert f'row {row} (line {row + 2}), column "value": found "{expected}"' in read_refusal(
        content
    )
    write_csv(content, flags=["--string-columns=value"])
    assert [row["value"] for row in read_rows(table)][has_schema:] == fields


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        (["NaN", "100", "-inf"], [float("nan"), 100.0, float("-inf")]),
        ([" 100", " 9"], [100, 9]),
        (["100", str(2**64 - 1)], [100, 2**64 - 1]),
        (["19.90", "5", "5.00", "4.5"], [19.9, 5.0, 5.0, 4.5]),
        (["19.90", "5", "4.25"], [19.9, 5.0, 4.25]),
        (["19.99", "5.5", "12.50"], [19.99, 5.5, 12.5]),
        (["40.7128", "51.507350"], [40.7128, 51.50735]),
        (["0.5", "0.250"], [0.5, 0.25]),
        (["3.9", "3.10", "2.05"], [3.9, 3.1, 2.05]),
        *(
            (fields, fields)
            for fields in [
                ["1984", "Emma", "Dune"],
                ["NA", "EU"],
                ["Nan", "Bob"],
                ["94107", "02134", "NA"],
                ["10.0.0.1", "192.168.100.200"],
                ["1", "2,3", "4,5,6"],
                ["12 Main St", "3 Elm"],
                ["2024-01-31-001", "1.2.10"],
                ["20.10.17", "20.10.21", "19.03.15"],
                ["01-02-03", "09-01-28"],
                ["01.01.01", "01.01.02"],
                ["2024.01.31"],
                ["1.2.24", "10.15.17"],
                ["20-01-24", "30-11-75", "40-47-84"],
                ["01.11.11", "01.13.12"],
                ["01.02.03.04.05", "06.12.20.24.10"],
                ["7", "12", "10.11.12"],
                ["00.00.2000", "15.35.2019"],
                ["12 May St", "3 March Rd 20"],
            ]
        ),
    ],
    ids=str,
)
def test_ordinary_column_is_inferred(table, write_csv, fields, expected):
    write_csv("id,value\n" + "".join(f'{key},"{field}"\n' for key, field in enumerate(fields)))
    assert repr([row["value"] for row in read_rows(table)]) == repr(expected)


@pytest.mark.parametrize("name", ["date", "date_of_birth", "orderDay", "created_at", "Lieferdatum"])
@pytest.mark.parametrize("field", ["01.02.24", "01-31-24", "2024.01.31"])
def test_date_that_may_be_a_code_is_refused_under_the_name_of_a_date(read_refusal, name, field):
    error = read_refusal(f"id,{name}\n1,{field}\n2,N/A\n")
    assert f'row 0 (line 2), column "{name}": found "{field}", but the column has dates' in error


@pytest.mark.parametrize(
    "name", ["release", "VERSION", "python_version", "appVersion", "OSVersion"]
)
def test_version_cannot_lose_a_trailing_zero(table, write_csv, read_refusal, name):
    content = f"id,{name}\n1,3.11\n2,3.10\n"
    assert f'row 1 (line 3), column "{name}": found "3.10", which would' in read_refusal(content)
    write_csv(content, flags=[f"--string-columns={name}"])
    assert [row[name] for row in read_rows(table)] == ["3.11", "3.10"]


def test_version_cannot_lose_a_trailing_zero_beside_a_leading_one(read_refusal):
    assert 'found "20.10", which would' in read_refusal("id,ubuntu_version\n1,18.04\n2,20.10\n")


@pytest.mark.parametrize(
    ("name", "fields", "convert"),
    [
        ("conversion", ["3.10", "3.11"], float),
        ("co2_release", ["3.10", "3.11"], float),
        ("release_2024", ["1.50", "2.25"], float),
        ("score_version1", ["1.50", "2.25"], float),
        ("version", ["1.0", "2.0", "2.5"], float),
        ("version", ["1.00", "2.00"], float),
        ("release", ["2.05", "1.50"], float),
        ("version", ["20.10.17", "19.03.12"], str),
        ("release", ["2024.01.31"], str),
        ("update", ["20.10.17"], str),
        ("add_on", ["01-02-03"], str),
    ],
    ids=str,
)
def test_name_of_a_column_refuses_no_other_field(table, write_csv, name, fields, convert):
    write_csv(f"id,{name}\n" + "".join(f"{key},{field}\n" for key, field in enumerate(fields)))
    assert [row[name] for row in read_rows(table)] == list(map(convert, fields))


@pytest.mark.parametrize(
    ("records", "expected"),
    [
        ("1,100\nid,value\n2,9\n", "row 1 (line 3): the record repeats the header"),
        ("1,100\n2,9\nTotal,109\n", 'column "id": found "Total"'),
        ("1,100\n1.0,9\n", 'column "id": found "1.0"'),
        ("4.00638E+12,1\n", "a spreadsheet may have rounded"),
    ],
)
def test_first_file_with_an_invalid_record_is_refused(read_refusal, records, expected):
    assert expected in read_refusal(f"id,value\n{records}")


@pytest.mark.parametrize("field", ["3/4/2024", "N/A", "soon"])
def test_later_file_cannot_make_dates_text(
    cluster, table, write_csv, read_refusal, tmp_path, field
):
    write_csv("id,released\n1,2024-01-31\n")
    content = f"id,released\n2,{field}\n"
    assert f'row 0 (line 2), column "released": found "{field}"' in read_refusal(content, "upsert")
    (tmp_path / "second.csv").write_text(content)
    with pytest.raises(subprocess.CalledProcessError):
        cluster.run_command("append", table.name, tmp_path)
    write_csv(content, "upsert", flags=["--string-columns=released"])
    assert [row["released"] for row in read_rows(table)] == ["2024-01-31", field]


def test_integer_refuses_an_exponent_that_hides_digits(table, write_csv, read_refusal):
    write_csv("id,count\n1,1\n")
    for field in ["4.00638E+12", "4E+12", "4.00638e+12"]:
        assert "a spreadsheet may have rounded" in read_refusal(f"id,count\n{field},1\n", "upsert")
    write_csv("id,count\n1e+05,1.5E7\n1.23456E+05,1.2e+07\n")
    assert [list(row.values()) for row in read_rows(table)[1:]] == [[1e5, 1.5e7], [123456, 1.2e7]]


def test_quoted_empty_field_is_an_empty_string_in_a_string_column(table, write_csv):
    write_csv('id,title,price,note\n1,"a,""",1,b\n2,"","",\n3,,,""\n')
    rows = [list(row.values()) for row in read_rows(table)]
    assert rows[1:] == [[2, "", None, None], [3, None, None, ""]]


@pytest.mark.parametrize("has_schema", [False, True])
def test_quoted_empty_field_is_kept_before_any_other_text(table, write_csv, has_schema):
    if has_schema:
        table.add([{"id": 0, "note": None}])
    write_csv('id,note\n1,""\n2,\n')
    write_csv('id,note\n3,text\n4,""\n')
    assert [row["note"] for row in read_rows(table)][has_schema:] == ["", None, "text", ""]


@pytest.mark.parametrize("has_index", [False, True])
@pytest.mark.parametrize(
    ("field", "value", "condition"),
    [
        ("5", 5, "value < 9"),
        ("5.5", 5.5, "value != 0"),
        ("false", False, "NOT value"),
        ('"[1, 2]"', [1, 2], "NOT array_has(value, 3)"),
    ],
)
def test_quoted_empty_field_is_null_once_its_column_has_another_type(
    table, write_csv, has_index, field, value, condition
):
    write_csv('id,value\n1,""\n2,\n')
    if has_index:
        table.create_index(ScalarIndex("value")).wait()
    write_csv('id,value\n3,""\n')
    assert table.count_rows("value IS NULL") == 1
    write_csv(f'id,value\n4,{field}\n5,""\n')
    assert [row["value"] for row in read_rows(table)] == [None, None, None, value, None]
    counts = map(table.count_rows, ["value IS NULL", "value IS NOT NULL", condition])
    assert list(counts) == [4, 1, 1]
    assert table.verify()["ok"]


@pytest.mark.parametrize("command", ["append", "upsert"])
@pytest.mark.parametrize("has_schema", [False, True])
@pytest.mark.parametrize(("field", "empty_value"), [(5, None), ("text", "")])
def test_quoted_empty_field_does_not_depend_on_the_order_of_files(
    cluster, table, tmp_path, command, has_schema, field, empty_value
):
    if has_schema:
        table.add([{"id": -1, "first": None, "second": None}])
    (tmp_path / "1.csv").write_text(f'id,first,second\n1,"",{field}\n')
    (tmp_path / "2.csv").write_text(f'id,first,second\n2,{field},""\n')
    cluster.run_command(command, table.name, tmp_path)
    rows = [list(row.values()) for row in read_rows(table)][has_schema:]
    assert rows == [[1, empty_value, field], [2, field, empty_value]]


def test_quoted_empty_field_among_dates_is_null_and_precedes_no_date(table, write_csv):
    write_csv('id,value\n1,""\n')
    write_csv('id,value\n2,2024-01-31\n3,""\n')
    assert [row["value"] for row in read_rows(table)] == ["", "2024-01-31", None]
    for test in ["< '2024-02-01'", ">= '2024-01-01'", "BETWEEN '2024-01-01' AND '2024-02-01'"]:
        for condition, expected in [(f"value {test}", [2]), (f"NOT value {test}", [1])]:
            assert [row["id"] for row in table.search().where(condition).to_list()] == expected


@pytest.mark.parametrize("has_empty_field", [False, True])
def test_numbers_after_empty_strings_of_json_are_refused(
    table, write_csv, read_refusal, has_empty_field
):
    write_csv('id,value\n0,""\n' if has_empty_field else "id,value\n0,\n")
    write_csv('{"id": 1, "value": ""}', name="rows.jsonl")
    assert 'found "5", but the column has held empty strings' in read_refusal("id,value\n2,5\n")
    write_csv('id,value\n2,2024-01-31\n3,""\n')
    assert 'found "soon", but the column has held dates' in read_refusal("id,value\n4,soon\n")
    write_csv('id,value\n4,2024-01-31 12:00:00\n5,""\n')
    are_null = [row["value"] is None for row in read_rows(table)]
    assert are_null == [True, True, False, True, False, True]


def test_writer_that_quotes_every_field_leaves_a_column_of_nulls_untyped(table, write_csv):
    write_csv('"id","price"\n"1",""\n')
    write_csv('"id","price"\n"2","5"\n')
    assert [row["price"] for row in read_rows(table)] == [None, 5]


@pytest.mark.parametrize("content", ["2,hat,5\n", '{"id": 2}\n', "id,title,price2,hat,5"])
@pytest.mark.parametrize("command", ["append", "upsert"])
@pytest.mark.parametrize("has_schema", [False, True])
def test_only_record_is_not_taken_for_a_header(
    write_csv, read_refusal, has_schema, command, content
):
    write_csv(HEADER + "1,a,1\n" * has_schema)
    assert "header" in read_refusal(content, command)


@pytest.mark.parametrize("has_schema", [False, True])
def test_later_file_of_one_append_cannot_make_dates_text(
    cluster, table, tmp_path, capfd, has_schema
):
    if has_schema:
        table.add([{"id": -1, "released": None}])
    for key, field in enumerate(["", "2024-01-31", "soon"]):
        (tmp_path / f"{key}.csv").write_text(f"id,released\n{key},{field}\n")
    with pytest.raises(subprocess.CalledProcessError):
        cluster.run_command("append", table.name, tmp_path)
    assert '2.csv: row 0 (line 2), column "released": found "soon"' in capfd.readouterr().err


def test_string_column_must_exist_and_have_no_other_type(write_csv, read_refusal):
    content = "id,zip\n1,94107\n"
    assert '"zpi" does not exist' in read_refusal(content, flags=["--string-columns=zpi"])
    write_csv(content)
    assert "already has type Int64" in read_refusal(content, flags=["--string-columns=zip"])
