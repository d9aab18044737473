//! Times the build and top-10 queries on one thread, on rows of 68 words.
//!
//! `cargo bench -p stagedex-text -- --rows 10000000 [--task-row-count 500] [--tantivy]`

#[path = "../tests/common/mod.rs"]
mod common;

use std::hint::black_box;
use std::path::PathBuf;
use std::time::Duration;

use clap::Parser;
use common::corpus::generate_text;
use common::oracle::Oracle;
use common::*;
use rand::prelude::*;
use rustix::time::{ClockId, clock_gettime};
use stagedex_index::MemoryTable;
use stagedex_text::{MatchMode, TextQuery};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const VOCABULARY_SIZE: u32 = 200_000;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 2_000_000)]
    rows: usize,
    /// The default is the planner's choice for 10 million rows on 16 cores.
    #[arg(long, default_value_t = 208_334)]
    part_row_count: usize,
    #[arg(long)]
    task_row_count: Option<u64>,
    /// The number of parts that are built at once.
    #[arg(long, default_value_t = 1)]
    build_threads: usize,
    #[arg(long)]
    tokenizer: Option<String>,
    /// Time only the build, of rows whose titles are the lines of this file, repeated.
    #[arg(long)]
    title_file: Option<PathBuf>,
    /// Also time the queries on one tantivy segment.
    #[arg(long)]
    tantivy: bool,
    /// Time only the query workloads whose name contains this text.
    #[arg(long, default_value = "")]
    workload: String,
    #[arg(long, default_value_t = 1)]
    repeats: usize,
    /// Passed by Cargo.
    #[arg(long, hide = true)]
    bench: bool,
}

fn generate_row(row_index: usize) -> Row {
    let random = &mut SmallRng::seed_from_u64(row_index as u64);
    [8, 60].map(|mean_length| {
        let trials = (0..mean_length * 8).filter(|_| random.next_u32() < u32::MAX / 8);
        let word_count = trials.count().max(1);
        Some(generate_text(random, word_count, 1..VOCABULARY_SIZE))
    })
}

fn measure_cpu_time<T>(run: impl FnOnce() -> T) -> (T, f64) {
    let get_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let start = get_time();
    (run(), (get_time() - start).as_secs_f64() * 1e6)
}

fn time_queries(engine: &str, workload: &str, search: impl Fn(MatchMode, &str) -> usize) {
    let workloads = [
        (
            "2 or 3 words",
            MatchMode::Words,
            2..4,
            100..VOCABULARY_SIZE,
            2000,
        ),
        ("1 word", MatchMode::Words, 1..2, 1..VOCABULARY_SIZE, 500),
        (
            "5 to 9 words with stop words",
            MatchMode::Words,
            5..10,
            1..VOCABULARY_SIZE,
            100,
        ),
        (
            "phrase of 2 words",
            MatchMode::Phrase,
            2..3,
            1..VOCABULARY_SIZE,
            500,
        ),
        (
            "phrase of 3 words",
            MatchMode::Phrase,
            3..4,
            1..VOCABULARY_SIZE,
            500,
        ),
    ];
    for (name, mode, word_counts, ranks, query_count) in workloads {
        if !name.contains(workload) {
            continue;
        }
        let random = &mut SmallRng::seed_from_u64(1);
        let time_query = |_| {
            let word_count = random.random_range(word_counts.clone());
            let text = generate_text(random, word_count, ranks.clone());
            measure_cpu_time(|| black_box(search(mode, &text))).1
        };
        let mut times: Vec<f64> = (0..query_count).map(time_query).collect();
        times.sort_by(f64::total_cmp);
        let mean = times.iter().sum::<f64>() / query_count as f64;
        let (p50, p99) = (times[query_count / 2], times[query_count * 99 / 100]);
        println!("{engine}, {name}: mean {mean:.0} us, p50 {p50:.0} us, p99 {p99:.0} us");
    }
}

fn main() {
    let arguments = Arguments::parse();
    let title_file = arguments.title_file.as_ref();
    let titles = title_file.map(|path| std::fs::read_to_string(path).unwrap());
    let titles = titles.as_ref().map(|text| Vec::from_iter(text.lines()));
    let create_row = |row_index: usize| match &titles {
        Some(titles) => [Some(titles[row_index % titles.len()].into()), None],
        None => generate_row(row_index),
    };
    let spec = create_spec(&COLUMNS, arguments.tokenizer.as_deref(), true);
    let (mut parts, mut build_time) = (Segments::default(), 0.0);
    let build_part = |start: usize| {
        let indexes = (start..arguments.rows).take(arguments.part_row_count);
        let indexes = Vec::from_iter(indexes);
        let batches = indexes.chunks(62_500).map(|indexes| {
            let rows = Vec::from_iter(indexes.iter().copied().map(create_row));
            create_batch(indexes[0] as i64.., &rows)
        });
        let table = MemoryTable::new("id", batches.collect());
        let mut build = Build::new(&table);
        build.spec = spec.clone();
        (build.task_row_count, build.task_memory_bytes) = (arguments.task_row_count, 3 << 30);
        (build.files, build.path_prefix) = (parts.files.clone(), start.to_string());
        measure_cpu_time(|| build.build_segment().unwrap())
    };
    // A few parts at a time, so that the table's text is never in memory as a whole.
    let starts = Vec::from_iter((0..arguments.rows).step_by(arguments.part_row_count));
    for starts in starts.chunks(arguments.build_threads) {
        std::thread::scope(|scope| {
            let threads = starts.iter().map(|&it| scope.spawn(move || build_part(it)));
            for thread in Vec::from_iter(threads) {
                let (segment, time) = thread.join().unwrap();
                parts.segments.push(segment);
                build_time += time;
            }
        });
    }
    let parts = parts.load_files().unwrap();
    let files = parts.segments.iter().flat_map(|segment| &segment.files);
    println!(
        "build: {:.3} us a row, {} stored and {} resident bytes a row, {} parts",
        build_time / arguments.rows as f64,
        files.map(|file| file.size_bytes).sum::<u64>() / arguments.rows as u64,
        parts.resident_bytes / arguments.rows as u64,
        parts.segments.len()
    );
    if titles.is_some() {
        return;
    }
    let rows = (0..arguments.rows).map(generate_row);
    let oracle = arguments.tantivy.then(|| Oracle::new(rows));
    for _ in 0..arguments.repeats {
        time_queries("stagedex", &arguments.workload, |mode, text| {
            search_all(
                &parts,
                &TextQuery::new(&spec.kind, mode, text, None).unwrap(),
                10,
            )
            .len()
        });
        if let Some(oracle) = &oracle {
            let columns = COLUMNS.map(String::from);
            time_queries("tantivy", &arguments.workload, |mode, text| {
                oracle.search_rows(mode, text, &columns, 10).len()
            });
        }
    }
}
