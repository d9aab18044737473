//! Compares filters, with and without indexes, against a direct model of SQL's null logic.

mod common;

use std::collections::HashMap;
use std::sync::Arc;

use arrow_array::*;
use common::{build_index, damage, match_rows};
use rand::prelude::*;
use stagedex_core::*;
use stagedex_index::*;
use stagedex_scalar::*;

/// Returns the offsets that match `filter` in a column `c`, after checking that an index agrees.
fn select_offsets(column: impl Array + 'static, filter: &str) -> Result<Vec<u32>> {
    let batch = RecordBatch::try_from_iter([("c", Arc::new(column) as ArrayRef)]).unwrap();
    let (table, files) = (MemoryTable::new("c", vec![batch]), MemoryFiles::default());
    let (rows, filter) = (
        table.create_row_space(),
        Filter::parse(filter, &table.schema)?,
    );
    let segment = build_index(&table, "c", &rows, None, &files)?;
    let index = ColumnIndex {
        column: "c",
        segments: vec![&segment],
    };
    let select = |indexes: &[_]| {
        select_rows(
            &filter,
            &table.schema,
            rows.fragments(),
            indexes,
            &files,
            &table,
        )
    };
    let (indexes, scanned) = ([index], select(&[])?);
    assert_eq!(select(&indexes)?, scanned);
    for addresses in match_rows(&table, &rows, &filter, &[("c", &segment)], &files, true)? {
        assert!(scanned.iter_addresses().eq(addresses));
    }
    Ok(scanned.iter_addresses().map(RowAddress::offset).collect())
}

#[test]
fn literals_are_compared_without_rounding() {
    let select = |filter| select_offsets(Int8Array::from(vec![-3, 2, 3, 127]), filter).unwrap();
    assert_eq!(select("c = 2.5"), [0u32; 0]);
    assert_eq!(select("c <> 2.5"), [0, 1, 2, 3]);
    assert_eq!(select("c > 2.5"), [2, 3]);
    assert_eq!(select("c <= -2.5"), [0]);
    assert_eq!(select("c < 1e60 AND -1e60 < c AND 1 = 1"), [0, 1, 2, 3]);
    assert_eq!(
        select("c < 1e60 AND 1e30 > 1e25 AND 1e-30 < 1e-25"),
        [0, 1, 2, 3]
    );
    let large = UInt64Array::from(vec![u64::MAX - 1, u64::MAX]);
    assert_eq!(
        select_offsets(large, "c = 18446744073709551615"),
        Ok(vec![1])
    );
    let prices = Decimal128Array::from(vec![1999, 2000]).with_precision_and_scale(6, 2);
    assert_eq!(select_offsets(prices.unwrap(), "c >= 19.995"), Ok(vec![1]));
}

#[test]
fn floats_follow_sql_order() {
    let column = || Float32Array::from(vec![-0.0, 0.1, f32::NAN, -7.0]);
    assert_eq!(select_offsets(column(), "c = 0"), Ok(vec![0]));
    assert_eq!(select_offsets(column(), "c = 0.1"), Ok(vec![1]));
    assert_eq!(select_offsets(column(), "c > -1"), Ok(vec![0, 1, 2]));
}

#[test]
fn dates_times_and_booleans_are_supported() {
    let dates = Date32Array::from(vec![0, 1, 2]);
    assert_eq!(
        select_offsets(dates, "c >= DATE '1970-01-02'"),
        Ok(vec![1, 2])
    );
    let seconds = TimestampSecondArray::from(vec![0, 1]).with_timezone("Europe/Paris");
    assert_eq!(
        select_offsets(seconds, "c >= '1970-01-01 01:00:00.5'"),
        Ok(vec![1])
    );
    let times = Time32SecondArray::from(vec![59, 60]);
    assert_eq!(select_offsets(times, "c < '00:01:00'"), Ok(vec![0]));
    let flags = || BooleanArray::from(vec![Some(true), Some(false), None]);
    assert_eq!(select_offsets(flags(), "NOT c"), Ok(vec![1]));
    assert_eq!(select_offsets(flags(), "c IS NOT TRUE"), Ok(vec![1, 2]));
}

#[test]
fn text_literals_stay_text() {
    let column = || StringViewArray::from(vec!["it's", "100%", "a\nb", "É", "a.b"]);
    assert_eq!(select_offsets(column(), "c = 'it''s'"), Ok(vec![0]));
    assert_eq!(select_offsets(column(), r"c LIKE '%\%'"), Ok(vec![1]));
    assert_eq!(select_offsets(column(), "c LIKE 'a_b'"), Ok(vec![2, 4]));
    assert_eq!(select_offsets(column(), "c LIKE '_._'"), Ok(vec![4]));
    assert_eq!(select_offsets(column(), "c ILIKE 'é'"), Ok(vec![3]));
}

#[test]
fn empty_list_contains_no_value() {
    let select = |filter| select_offsets(Int64Array::from(vec![Some(1), None]), filter);
    assert_eq!(select("c IN ( )"), Ok(vec![]));
    assert_eq!(select("c NOT IN ()"), Ok(vec![0, 1]));
    assert_eq!(select("NOT (c IN ()) AND c = 1"), Ok(vec![0]));
}

#[test]
fn lists_are_tested_by_their_elements() {
    let select = |filter| {
        let mut lists = builder::ListBuilder::new(builder::StringBuilder::new());
        lists.append_value([Some("a"), Some("b"), Some("a")]);
        lists.append_value([Some("b"), None]);
        lists.append(true);
        lists.append_null();
        select_offsets(lists.finish(), filter)
    };
    for (filter, expected) in [
        ("array_has(c, 'a')", vec![0]),
        ("NOT ARRAY_HAS(c, 'a')", vec![1, 2]),
        ("array_has(c, NULL) OR NOT array_has(c, NULL)", vec![]),
        ("array_has_any(c, ['a', 'b', NULL])", vec![0, 1]),
        ("array_has_any(c, [])", vec![]),
        ("NOT array_has_any(c, [])", vec![0, 1, 2]),
        ("array_has_all(c, ARRAY['a', 'b'])", vec![0]),
        ("NOT array_has_all(c, ['a', 'b'])", vec![1, 2]),
        ("array_has_all(c, [])", vec![0, 1, 2]),
        ("c IS NULL", vec![3]),
    ] {
        assert_eq!(select(filter), Ok(expected), "{filter}");
    }
    for (filter, expected) in [
        ("array_has(c, 1)", "cannot be compared"),
        ("array_has_any(c, 'a')", "array_has_any(column, ['a', 'b'])"),
        ("array_has(DISTINCT c, 'a')", "expected a call"),
        ("lower(c)", "function lower is not supported"),
    ] {
        let error = select(filter).unwrap_err();
        assert!(error.message.contains(expected), "{error}");
    }
}

#[test]
fn index_serves_a_column_whose_type_changed_between_integers_and_floats() {
    let create_table = |column: ArrayRef| {
        MemoryTable::new(
            "id",
            vec![RecordBatch::try_from_iter([("c", column)]).unwrap()],
        )
    };
    let integers = create_table(Arc::new(Int64Array::from(vec![-3, 0, 79, 80, 81])));
    let floats = create_table(Arc::new(Float64Array::from(vec![
        -3.0, 0.0, 79.0, 80.0, 81.0,
    ])));
    for (indexed, queried) in [(&integers, &floats), (&floats, &integers)] {
        let (rows, files) = (indexed.create_row_space(), MemoryFiles::default());
        let segment = build_index(indexed, "c", &rows, None, &files).unwrap();
        for (sql, expected) in [("c = 80", 3..4), ("c > 79.5", 3..5), ("c <= 0", 0..2)] {
            let filter = Filter::parse(sql, &queried.schema).unwrap();
            for actual in
                match_rows(queried, &rows, &filter, &[("c", &segment)], &files, true).unwrap()
            {
                assert!(
                    actual.iter().map(|row| row.offset()).eq(expected.clone()),
                    "{sql}"
                );
            }
        }
    }
}

#[test]
fn name_of_a_sql_function_is_a_column() {
    for name in ["user", "current_date"] {
        let filter = format!("{name} = 1");
        let error = select_offsets(Int64Array::from(vec![1]), &filter).unwrap_err();
        let expected = format!("column {name:?} does not exist");
        assert!(error.message.contains(&expected), "{error}");
    }
}

#[test]
fn invalid_filters_name_the_cause() {
    let long_chain = vec!["c = 1"; 5000].join(" OR ");
    let deep_nesting = format!("{}c = 1{}", "(".repeat(500), ")".repeat(500));
    for (filter, expected) in [
        ("missing = 1", "column \"missing\" does not exist"),
        ("c = 'one'", "column \"c\""),
        ("c = 1; DROP TABLE t", "found: ;"),
        ("c + 1 = 2", "c + 1"),
        ("c LIKE 'a'", "LIKE needs a text column"),
        ("array_has(c, 1)", "array_has needs a list"),
        ("c = 1e999999999", "at most 400 digits"),
        ("", "Expected"),
        (&long_chain, "use IN"),
        (&deep_nesting, "recursion limit"),
    ] {
        let error = select_offsets(Int64Array::from(vec![1]), filter).unwrap_err();
        assert_eq!(error.kind, ErrorKind::InvalidInput);
        assert!(error.message.contains(expected), "{error}");
    }
}

#[test]
fn comment_is_never_evaluated() {
    let select = |filter| select_offsets(Int64Array::from(vec![1, 2]), filter);
    assert_eq!(
        select("c = 1 /* ! OR /*! */ c > 1 */ -- /*! */"),
        Ok(vec![0])
    );
    for filter in ["c = 1 /*! OR c > 1 */", "c > 0 /*!50110 AND c = 1 */"] {
        assert!(select(filter).unwrap_err().message.contains("/*!"));
    }
    let texts = StringViewArray::from(vec!["/*! a */", "a"]);
    assert_eq!(select_offsets(texts, "c = '/*! a */'"), Ok(vec![0]));
}

#[test]
fn key_compares_as_text_with_a_column() {
    let create_column = |text| Arc::new(StringViewArray::from(vec![text])) as ArrayRef;
    let batch = RecordBatch::try_from_iter([
        ("id", create_column("2024-01-31")),
        ("day", create_column("2024-01-31")),
        ("time", create_column("2024-01-31T00:00:00Z")),
    ]);
    let table = MemoryTable::new("id", vec![batch.unwrap()]);
    let (rows, files) = (table.create_row_space(), MemoryFiles::default());
    for (text, expected_count) in [
        ("id = time", 0),
        ("time = id", 0),
        ("id < time", 1),
        ("id = day", 1),
        ("day = time", 1),
    ] {
        let filter = Filter::parse(text, &table.schema).unwrap();
        let matches = select_rows(
            &filter,
            &table.schema,
            rows.fragments(),
            &[],
            &files,
            &table,
        );
        assert_eq!(
            matches.unwrap().iter_addresses().count(),
            expected_count,
            "{text}"
        );
    }
}

/// Release 0.3.0 stored empty strings in columns of dates that can still widen.
#[test]
fn empty_string_matches_no_typed_time_literal() {
    let batch = RecordBatch::try_from_iter([
        ("id", Arc::new(Int64Array::from(vec![0, 1])) as ArrayRef),
        ("x", Arc::new(StringViewArray::from(vec!["2024-01-31", ""]))),
    ]);
    let mut table = MemoryTable::new("id", vec![batch.unwrap()]);
    table.schema.columns[1].can_widen = true;
    table.schema.columns[1].widening_limits.has_date_text = true;
    let (rows, files) = (table.create_row_space(), MemoryFiles::default());
    let segment = build_index(&table, "x", &rows, None, &files).unwrap();
    let index = [ColumnIndex {
        column: "x",
        segments: vec![&segment],
    }];
    for (text, expected) in [
        ("x < TIMESTAMP '2024-01-01 00:00:00'", &[][..]),
        ("x < TIMESTAMP '2024-01-31 13:00:00'", &[0]),
        ("DATE '2024-01-31' >= x", &[0]),
        ("x != DATE '2024-01-01'", &[0]),
        ("NOT (x > DATE '2024-01-01')", &[]),
        ("x NOT IN (DATE '2024-01-01')", &[0]),
        ("x NOT BETWEEN DATE '2024-01-01' AND DATE '2024-02-01'", &[]),
        ("x = ''", &[1]),
    ] {
        let filter = Filter::parse(text, &table.schema).unwrap();
        for indexes in [&index[..], &[]] {
            let matches = select_rows(
                &filter,
                &table.schema,
                rows.fragments(),
                indexes,
                &files,
                &table,
            )
            .unwrap();
            let offsets = Vec::from_iter(matches.iter_addresses().map(RowAddress::offset));
            assert_eq!(offsets, expected, "{text}");
        }
    }
}

#[test]
fn unsupported_syntax_does_not_overflow_the_stack() {
    let pattern = format!("a MATCH_RECOGNIZE(PATTERN ({}", "(".repeat(4000));
    for filter in [
        format!("c IN (SELECT 1 FROM {pattern}"),
        format!("c IN (FROM {pattern}"),
        format!("c IN (WITH b AS (UPDATE {pattern}"),
        format!("c IN (WITH b AS (MERGE INTO {pattern}"),
        format!("c::INT{} = 1", "[]".repeat(2000)),
        format!("c{} = 1", "::INT".repeat(2000)),
        format!("c = {}1", "INTERVAL ".repeat(4000)),
    ] {
        let error = select_offsets(Int64Array::from(vec![1]), &filter).unwrap_err();
        assert_eq!(error.kind, ErrorKind::InvalidInput);
    }
}

#[test]
fn filters_near_the_size_limits_work() {
    let numbers: Vec<_> = (1..=50_000).map(|number| (-number).to_string()).collect();
    let column = || Int64Array::from(vec![1, -50_000]);
    let list = format!("c IN ({})", numbers.join(", "));
    assert_eq!(select_offsets(column(), &list), Ok(vec![1]));
    assert_eq!(
        select_offsets(column(), &vec!["c = 1"; 1300].join(" OR ")),
        Ok(vec![0])
    );
    assert!(select_offsets(column(), &format!("c = {}", vec!["1"; 4000].join("+"))).is_err());
}

#[test]
fn damaged_part_never_panics() {
    let random = &mut StdRng::seed_from_u64(1);
    for content in damage::create_samples() {
        damage::read_sample(&content).unwrap();
        let mut error_count = 0;
        for index in (0..content.len()).chain((0..48).cycle().take(2000)) {
            let mut damaged = content.clone();
            damaged[index] ^= random.random_range(1..=u8::MAX);
            error_count += usize::from(damage::read_sample(&damaged).is_err());
        }
        assert!(error_count > content.len() / 2);
    }
}

#[derive(Clone)]
struct Row {
    numbers: [Option<i64>; 2],
    text: Option<String>,
    list: Option<Vec<Option<i64>>>,
}

type Model = Box<dyn Fn(&Row) -> Option<bool>>;

fn generate_filter(random: &mut StdRng, depth: u32) -> (String, Model) {
    let column = random.random_range(0..2);
    let name = ["a", "b"][column];
    let [x, y] = [(); 2].map(|()| random.random_range(-3..[5, 700][column]));
    let test_number = |sql: String, test: Box<dyn Fn(i64) -> Option<bool>>| -> (String, Model) {
        (
            sql,
            Box::new(move |row| row.numbers[column].and_then(&test)),
        )
    };
    match random.random_range(0..if depth == 0 { 14 } else { 32 }) {
        0 => test_number(format!("{name} = {x}"), Box::new(move |v| Some(v == x))),
        1 => test_number(format!("{x} < {name}"), Box::new(move |v| Some(x < v))),
        2 => test_number(format!("{name} >= {x}"), Box::new(move |v| Some(v >= x))),
        3 => test_number(
            format!("{name} BETWEEN {x} AND {y}"),
            Box::new(move |v| Some(x <= v && v <= y)),
        ),
        4 => test_number(
            format!("{name} NOT IN ({x}, {y})"),
            Box::new(move |v| Some(v != x && v != y)),
        ),
        5 => test_number(
            format!("{name} IN ({x}, NULL)"),
            Box::new(move |v| (v == x).then_some(true)),
        ),
        6 => (
            format!("{name} IS NULL"),
            Box::new(move |row| Some(row.numbers[column].is_none())),
        ),
        7 => (
            "a <= b".into(),
            Box::new(|row| Some(row.numbers[0]? <= row.numbers[1]?)),
        ),
        8 => (
            format!("t LIKE '{x}%'"),
            Box::new(move |row| Some(row.text.as_ref()?.starts_with(&x.to_string()))),
        ),
        9 => (
            format!("t <= '{x}'"),
            Box::new(move |row| Some(*row.text.as_ref()? <= x.to_string())),
        ),
        10 => (
            format!("t ILIKE '%{x}_'"),
            Box::new(move |row| {
                let text = row.text.as_ref()?;
                Some(text[..text.len() - 1].ends_with(&x.to_string()))
            }),
        ),
        11 => (
            format!("array_has_any(l, [{x}, {y}])"),
            Box::new(move |row| {
                Some(
                    row.list
                        .as_ref()?
                        .iter()
                        .flatten()
                        .any(|v| [x, y].contains(v)),
                )
            }),
        ),
        12 => (
            format!("array_has_all(l, [{x}, {y}])"),
            Box::new(move |row| {
                let list = row.list.as_ref()?;
                Some(list.contains(&Some(x)) && list.contains(&Some(y)))
            }),
        ),
        13 => ("l IS NULL".into(), Box::new(|row| Some(row.list.is_none()))),
        14..20 => {
            let (sql, model) = generate_filter(random, depth - 1);
            (
                format!("NOT ({sql})"),
                Box::new(move |row| model(row).map(|value| !value)),
            )
        }
        choice => {
            let [left, right] = [(); 2].map(|()| generate_filter(random, depth - 1));
            let (operator, dominant) = [("AND", false), ("OR", true)][choice % 2];
            let model = move |row: &Row| match (left.1(row), right.1(row)) {
                (left, right) if [left, right].contains(&Some(dominant)) => Some(dominant),
                (left, right) => left.and(right),
            };
            (
                format!("({}) {operator} ({})", left.0, right.0),
                Box::new(model),
            )
        }
    }
}

#[test]
fn random_filters_match_the_model_at_any_coverage_and_task_size() {
    for seed in 0..24 {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut fragments: Vec<Vec<Row>> = Vec::new();
        for _ in 0..4 {
            let row_count = random.random_range(1..1500);
            let mut draw = |end| {
                random
                    .random_bool(0.9)
                    .then(|| random.random_range(-2..end))
            };
            let rows = (0..row_count).map(|_| Row {
                numbers: [draw(4), draw(700)],
                text: draw(700).map(|number| number.to_string()),
                list: draw(4).map(|length| (-2..length).map(|_| draw(4)).collect()),
            });
            fragments.push(rows.collect());
        }
        let batches = fragments.iter().map(|rows| {
            let get_numbers =
                |i: usize| Arc::new(Int64Array::from_iter(rows.iter().map(|r| r.numbers[i])));
            let texts = Arc::new(StringViewArray::from_iter(
                rows.iter().map(|r| r.text.clone()),
            ));
            RecordBatch::try_from_iter([
                ("a", get_numbers(0) as ArrayRef),
                ("b", get_numbers(1)),
                ("t", texts),
                (
                    "l",
                    Arc::new(ListArray::from_iter_primitive::<types::Int64Type, _, _>(
                        rows.iter().map(|r| r.list.clone()),
                    )),
                ),
            ])
            .unwrap()
        });
        let mut table = MemoryTable::new("a", batches.collect());
        let mut live_rows = Vec::new();
        for (id, rows) in (0..).zip(&fragments) {
            for (offset, row) in (0..).zip(rows) {
                match random.random_bool(0.1) {
                    true => drop(table.deleted_rows.insert(RowAddress::new(id, offset))),
                    false => live_rows.push((RowAddress::new(id, offset), row)),
                }
            }
        }
        let (all_rows, files) = (table.create_row_space(), MemoryFiles::default());
        let segments = ["a", "b", "t", "l"].map(|column| {
            let covered = all_rows
                .fragments()
                .iter()
                .filter(|_| random.random_bool(0.7));
            let covered = RowSpace::new(covered.cloned().collect());
            let task_row_count = *[None, Some(3), Some(400)].choose(random).unwrap();
            let segment = build_index(&table, column, &covered, task_row_count, &files).unwrap();
            let mut stored = RowChecksum::default();
            let mut add_rows = |rows: &[RowAddress]| stored += rows.iter().copied().collect();
            ScalarIndex
                .visit_rows(&segment, &files, &mut add_rows)
                .unwrap();
            covered.check_coverage(stored).unwrap();
            (column, segment)
        });
        let indexes = segments
            .each_ref()
            .map(|(column, segment)| (*column, segment));
        let mut positions: Vec<_> = live_rows.iter().map(|(address, _)| *address).collect();
        positions.shuffle(random);
        let buckets = compute_buckets(&table, &positions);
        for _ in 0..60 {
            let (sql, model) = generate_filter(random, 3);
            let filter = Filter::parse(&sql, &table.schema).unwrap();
            let expected = live_rows.iter().filter(|(_, row)| model(row) == Some(true));
            let expected: Vec<_> = expected.map(|(address, _)| *address).collect();
            let is_loaded = random.random();
            for actual in
                match_rows(&table, &all_rows, &filter, &indexes, &files, is_loaded).unwrap()
            {
                assert_eq!(actual, expected, "seed {seed}: {sql}");
            }
            let columns: Vec<_> = filter
                .columns()
                .iter()
                .map(|name| buckets.get(name).cloned())
                .collect();
            if let Some(bucket_filter) = BucketFilter::new(&filter, &columns) {
                let (prefilter, start) = (bucket_filter.open_prefilter(0), positions.len() / 7);
                let mut words = vec![0; (positions.len() - start).div_ceil(64)];
                prefilter.select_positions(start..positions.len(), &mut words);
                let mut retained: Vec<_> = (0..positions.len() as u32).collect();
                prefilter.retain_positions(&mut retained);
                let may_pass = |&position: &u32| prefilter.may_contain(position as usize);
                assert!((0..positions.len() as u32).filter(may_pass).eq(retained));
                for index in 0..words.len() * 64 {
                    let is_selected = words[index / 64] >> (index % 64) & 1 == 1;
                    let address = positions.get(start + index);
                    assert_eq!(
                        is_selected,
                        address.is_some() && prefilter.may_contain(start + index)
                    );
                    let is_match = address.is_some_and(|it| expected.binary_search(it).is_ok());
                    assert!(is_selected || !is_match, "seed {seed}: {sql}");
                }
            }
        }
    }
}

/// Returns the buckets of each column in a file that holds `addresses`. The last
/// fragment is absent while they are computed.
fn compute_buckets(
    table: &MemoryTable,
    addresses: &[RowAddress],
) -> HashMap<&'static str, Arc<RowBuckets>> {
    let table = MemoryTable::new("a", table.batches.clone());
    let segment = Segment {
        files: vec![MemoryFiles::default().insert("file", &[])],
        ..Segment::default()
    };
    let visit_file = |_, visit: &mut dyn FnMut(&[RowAddress])| {
        visit(addresses);
        Ok(())
    };
    let rows = table.create_row_space();
    let (_, fragments) = rows.fragments().split_last().unwrap();
    let compute = |name| {
        RowBuckets::compute(&SegmentColumn {
            column: table.schema.find_column(name)?.1,
            segment: &segment,
            fragments,
            rows: &table,
            visit_file: &visit_file,
        })
    };
    ["a", "b", "t", "l"]
        .map(|column| (column, Arc::new(compute(column).unwrap())))
        .into()
}

type KeyModel<'a> = &'a dyn Fn(&Key) -> bool;

/// Checks random filters of a key column against the keys' own order. `keys` are ascending.
fn check_key_filters(keys: &[Key], create_array: fn(&[Key]) -> ArrayRef) {
    let format_key = |key: &Key| match key {
        Key::Signed(key) => key.to_string(),
        Key::Unsigned(key) => key.to_string(),
        Key::Text(key) => format!("'{key}'"),
    };
    let random = &mut StdRng::seed_from_u64(1);
    // Some keys are absent and some repeated, and the second half is shuffled.
    let mut stored: Vec<_> = keys
        .iter()
        .flat_map(|key| vec![key.clone(); random.random_range(0..3)])
        .collect();
    stored[keys.len() / 2..].shuffle(random);
    let fragments: Vec<_> = stored.chunks(333).collect();
    let batches = fragments
        .iter()
        .map(|keys| RecordBatch::try_from_iter([("key", create_array(keys))]));
    let table = MemoryTable::new("key", batches.map(Result::unwrap).collect());
    let mut metadata = table.create_row_space().fragments().to_vec();
    for (fragment, keys) in metadata.iter_mut().zip(&fragments).skip(1) {
        let bounds = keys.iter().map(Fragment::truncate_key);
        Arc::make_mut(fragment).key_range = bounds.clone().min().zip(bounds.max());
    }
    let rows = RowSpace::new(metadata);
    for _ in 0..60 {
        let [x, y, z] = [(); 3].map(|()| keys.choose(random).unwrap());
        let [a, b, c] = [x, y, z].map(format_key);
        let cases: [(_, KeyModel<'_>); 7] = [
            (format!("key <> {a}"), &|key| key != x),
            (format!("key NOT IN ({a}, {b}, {c})"), &|key| {
                ![x, y, z].contains(&key)
            }),
            (format!("key NOT IN ({a}, {b}) OR key IS NULL"), &|key| {
                key != x && key != y
            }),
            (format!("key IN ({a}, {b}, {c})"), &|key| {
                [x, y, z].contains(&key)
            }),
            (format!("key > {a}"), &|key| key > x),
            (format!("key <= {a} OR key = {b}"), &|key| {
                key <= x || key == y
            }),
            (format!("key BETWEEN {a} AND {b} AND key <> {c}"), &|key| {
                (x..=y).contains(&key) && key != z
            }),
        ];
        for (sql, is_match) in cases {
            let mut expected = Vec::new();
            for (id, keys) in (0..).zip(&fragments) {
                let matches = (0..).zip(*keys).filter(|(_, key)| is_match(key));
                expected.extend(matches.map(|(offset, _)| RowAddress::new(id, offset)));
            }
            let (filter, files) = (
                Filter::parse(&sql, &table.schema).unwrap(),
                MemoryFiles::default(),
            );
            for actual in
                match_rows(&table, &rows, &filter, &[], &files, random.random_bool(0.8)).unwrap()
            {
                assert_eq!(actual, expected, "{sql}");
            }
        }
    }
}

#[test]
fn key_filters_match_the_order_of_integer_keys() {
    let keys = [i64::MIN].into_iter().chain(-700..700).chain([i64::MAX]);
    check_key_filters(&keys.map(Key::Signed).collect::<Vec<_>>(), |keys| {
        Arc::new(Int64Array::from_iter(keys.iter().map(|key| match key {
            Key::Signed(key) => Some(*key),
            _ => None,
        })))
    });
}

#[test]
fn key_filters_match_the_order_of_text_keys_with_long_prefixes() {
    let prefixes = ["", "a", "https://example.org/items/", &"é".repeat(60)];
    let keys = prefixes
        .iter()
        .flat_map(|prefix| (0..400).map(move |it| Key::Text(format!("{prefix}{it}"))));
    let mut keys: Vec<_> = keys.collect();
    keys.sort();
    check_key_filters(&keys, |keys| {
        Arc::new(StringViewArray::from_iter(keys.iter().map(
            |key| match key {
                Key::Text(key) => Some(key),
                _ => None,
            },
        )))
    });
}
