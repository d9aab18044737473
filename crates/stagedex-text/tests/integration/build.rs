//! Plans, coverage of rows, and damaged files.

use std::sync::Arc;

use crate::common::*;
use arrow_array::{ArrayRef, RecordBatch, StringViewArray};
use rand::prelude::*;
use stagedex_core::{ErrorKind, Fragment, Key, Result, RowAddress, RowSpace, Segment, TaskGraph};
use stagedex_index::{IndexType, MemoryTable};
use stagedex_text::{MatchMode, TextIndex, TextQuery};

fn list_rows(build: &Build, segment: &Segment) -> Result<Vec<RowAddress>> {
    let mut addresses = Vec::new();
    TextIndex.visit_rows(segment, &*build.files, &mut |a| {
        addresses.extend_from_slice(a)
    })?;
    Ok(addresses)
}

/// Plans `row_count` rows of 400 bytes and returns the task count of each stage.
fn count_stage_tasks(row_count: u32, parallelism: u32, task_row_count: Option<u64>) -> Vec<usize> {
    const FRAGMENT_ROW_COUNT: u32 = 100_000;
    let table = generate_table(1, 1);
    let mut build = Build::new(&table);
    let fragments = (0..row_count / FRAGMENT_ROW_COUNT).map(|id| Fragment {
        id,
        row_count: FRAGMENT_ROW_COUNT,
        column_bytes: [8, 50, 350]
            .map(|b| b * u64::from(FRAGMENT_ROW_COUNT))
            .into(),
        ..Fragment::clone(&build.rows.fragments()[0])
    });
    build.rows = RowSpace::new(fragments.map(Arc::new).collect());
    (build.parallelism, build.task_row_count) = (parallelism, task_row_count);
    build.task_memory_bytes = 4 << 30;
    let TaskGraph { stages, tasks, .. } = TextIndex.plan_segment(&build.create_request()).unwrap();
    for task in &tasks {
        assert!(task.rows.end - task.rows.start <= task_row_count.unwrap_or(u64::MAX));
        assert!(task.memory_bytes <= build.task_memory_bytes);
    }
    let count_tasks = |stage| tasks.iter().filter(|task| task.stage == stage).count();
    (0..stages.len() as u16).map(count_tasks).collect()
}

#[test]
fn part_count_does_not_depend_on_task_count() {
    assert_eq!(count_stage_tasks(100_000, 1, None), [1]);
    assert_eq!(count_stage_tasks(10_000_000, 16, None), [16, 1]);
    let small_tasks = count_stage_tasks(10_000_000, 1000, Some(500));
    assert!(small_tasks[0] >= 20_000);
    assert_eq!(small_tasks[1..], [16, 1]);
    // Parts grow once a segment has 50, however many threads build them.
    assert_eq!(count_stage_tasks(60_000_000, 3200, None), [50, 1]);
    assert_eq!(count_stage_tasks(2_000_000_000, 3200, None), [775, 1]);
    // They also grow until each thread has two, up to their largest size.
    assert_eq!(count_stage_tasks(40_000_000, 12, None), [24, 1]);
    assert_eq!(count_stage_tasks(250_000_000, 126, None), [97, 1]);
    assert_eq!(count_stage_tasks(2_000_000_000, 16, None), [775, 1]);
}

#[test]
fn every_live_row_is_indexed_once() {
    let mut table = generate_table(3000, 500);
    let addresses = (0..3000).map(|row| RowAddress::new(row / 500, row % 500));
    let is_deleted = |a: &RowAddress| a.fragment_id() == 2 || a.offset() % 7 == 3;
    let (deleted, expected): (Vec<_>, Vec<_>) = addresses.partition(is_deleted);
    table.deleted_rows.extend(deleted);
    for task_row_count in [None, Some(1), Some(700)] {
        for task_memory_bytes in [100 << 10, 1 << 30] {
            let mut build = Build::new(&table);
            (build.task_row_count, build.task_memory_bytes) = (task_row_count, task_memory_bytes);
            let segment = build.build_segment().unwrap();
            assert_eq!(list_rows(&build, &segment).unwrap(), expected);
        }
    }
}

#[test]
fn table_without_rows_gives_an_empty_segment() {
    let table = MemoryTable::new("id", Vec::new());
    assert_eq!(Build::new(&table).build_segment().unwrap().files, []);
}

#[test]
fn string_key_is_returned_and_may_be_indexed() {
    let names: ArrayRef = Arc::new(StringViewArray::from(vec!["red shoes", "a blue raincoat"]));
    let batch = RecordBatch::try_from_iter([("name", names)]).unwrap();
    let table = MemoryTable::new("name", vec![batch]);
    let mut build = Build::new(&table);
    (build.spec, build.task_row_count) = (create_spec(&["name"], None, true), Some(1));
    let query = TextQuery::new(&build.spec.kind, MatchMode::Words, "blue", None).unwrap();
    let hits = search_all(&build.build_parts(), &query, 10);
    assert_eq!(hits.len(), 1);
    assert_eq!(hits[0].key, Key::Text("a blue raincoat".into()));
}

#[test]
fn invalid_definitions_are_refused_when_planned() {
    let table = generate_table(1, 1);
    let cases: [(&[&str], _, _); 5] = [
        (
            &["body"],
            Some("klingon"),
            "tokenizer \"klingon\" does not exist",
        ),
        (&["missing"], None, "column \"missing\" does not exist"),
        (&["id"], None, "column \"id\" is not a string column"),
        (&["body", "body"], None, "lists \"body\" twice"),
        (&[], None, "at least one"),
    ];
    for (columns, tokenizer, expected) in cases {
        let mut build = Build::new(&table);
        build.spec = create_spec(columns, tokenizer, true);
        let error = TextIndex.plan_segment(&build.create_request()).unwrap_err();
        assert_eq!(error.kind, ErrorKind::InvalidInput);
        assert!(error.message.contains(expected), "{error}");
    }
}

#[test]
fn damaged_part_never_panics() {
    let random = &mut StdRng::seed_from_u64(4);
    for content in damage::create_samples() {
        damage::read_sample(&content).unwrap();
        let mut error_count = 0;
        for index in 0..content.len() {
            let mut damaged = content.clone();
            damaged[index] ^= random.random_range(1..=u8::MAX);
            error_count += usize::from(damage::read_sample(&damaged).is_err());
        }
        assert!(error_count > content.len() / 10);
    }
}

/// The first overflowed an integer, and the second took many seconds to search.
#[test]
fn parts_that_the_fuzzer_found_are_damaged() {
    assert!(damage::read_sample(include_bytes!("../fixtures/huge-dictionary.part")).is_err());
    assert!(damage::read_sample(include_bytes!("../fixtures/huge-frequency.part")).is_err());
}
