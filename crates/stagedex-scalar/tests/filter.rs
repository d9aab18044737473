//! Compares filters, with and without indexes, against a direct model of SQL's null logic.

mod common;

use std::sync::Arc;

use arrow_array::*;
use common::{build_index, damage};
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
    let indexed = select_rows(&filter, rows.fragments(), &[index], &files, &table)?;
    let scanned = select_rows(&filter, rows.fragments(), &[], &files, &table)?;
    assert_eq!(indexed.rows, scanned.rows);
    Ok(scanned
        .rows
        .iter_addresses()
        .map(RowAddress::offset)
        .collect())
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
    match random.random_range(0..if depth == 0 { 10 } else { 24 }) {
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
        10..14 => {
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
        let segments = ["a", "b", "t"].map(|column| {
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
        let indexes = segments.each_ref().map(|(column, segment)| ColumnIndex {
            column,
            segments: vec![segment],
        });
        for _ in 0..60 {
            let (sql, model) = generate_filter(random, 3);
            let filter = Filter::parse(&sql, &table.schema).unwrap();
            let actual =
                select_rows(&filter, all_rows.fragments(), &indexes, &files, &table).unwrap();
            let expected = live_rows.iter().filter(|(_, row)| model(row) == Some(true));
            assert!(
                actual.rows.iter_addresses().eq(expected.map(|row| row.0)),
                "seed {seed}: {sql}"
            );
            let mut fragments = all_rows.fragments().to_vec();
            fragments.retain(|f| (segments.iter()).all(|(_, s)| s.fragment_ids.contains(f.id)));
            if let Some(test) = filter.to_column_test()
                && let Some((_, segment)) = segments.iter().find(|(name, _)| *name == test.column)
            {
                let ranges = test.find_ranks(segment, &files).unwrap();
                let ranks = SegmentRanks::compute(segment, &files).unwrap();
                let (buckets, _) = ranks.find_buckets(&ranges);
                for fragment in fragments
                    .iter()
                    .filter(|f| segment.fragment_ids.contains(f.id))
                {
                    let addresses =
                        (0..fragment.row_count).map(|row| RowAddress::new(fragment.id, row));
                    let is_match = |&row: &_| {
                        ranges
                            .iter()
                            .any(|range| range.contains(&ranks.get_rank(row)))
                    };
                    let matches = addresses.filter(is_match);
                    let expected = actual.rows.get_offsets(fragment.id).into_iter().flatten();
                    assert!(
                        matches.clone().map(RowAddress::offset).eq(expected),
                        "seed {seed}: {sql}"
                    );
                    let actual_buckets = ranks.list_buckets(matches);
                    assert!(
                        actual_buckets.iter().all(|bucket| buckets.contains(bucket)),
                        "seed {seed}: {sql}"
                    );
                }
            }
            let sets = select_bit_sets(&filter, &fragments, &indexes, &files).unwrap();
            for (fragment, words) in fragments.iter().zip(sets.into_iter().flatten()) {
                let offsets = 0..words.len() as u32 * 64;
                let offsets =
                    offsets.filter(|row| words[*row as usize / 64] >> (row % 64) & 1 == 1);
                let expected = actual.rows.get_offsets(fragment.id).into_iter().flatten();
                assert!(offsets.eq(expected), "seed {seed}: {sql}");
            }
        }
    }
}
