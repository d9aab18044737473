//! Times generation, input decoding, fragment encoding, scans and point reads on one thread.
//!
//! Usage: `cargo run --release -p stagedex-generator --example rows_benchmark [DIMENSION]`

use std::hint::black_box;
use std::sync::Arc;
use std::time::Instant;

use rand::prelude::*;
use stagedex_core::{FragmentSlice, MemoryFiles, Result, RowAddress};
use stagedex_generator::{Generator, GeneratorOptions};
use stagedex_index::RowSource;
use stagedex_rows::{FragmentCache, Input, InputFormat, RowReader, create_memory_fragment};

const FRAGMENT_COUNT: u32 = 8;

/// Prints the median and the slowest of `repeat_count` runs, divided by `unit_count`.
fn measure_time<T>(
    name: &str,
    repeat_count: usize,
    unit_count: u64,
    mut run: impl FnMut() -> Result<T>,
) -> Result<()> {
    let mut times = Vec::new();
    for _ in 0..repeat_count {
        let start = Instant::now();
        black_box(run()?);
        times.push(start.elapsed().as_secs_f64() * 1e6 / unit_count as f64);
    }
    times.sort_by(f64::total_cmp);
    println!(
        "{name:<44} median {:>9.4} us, max {:>9.4} us",
        times[repeat_count / 2],
        times[repeat_count - 1]
    );
    Ok(())
}

fn main() -> Result<()> {
    let dimension = std::env::args()
        .nth(1)
        .map_or(64, |text| text.parse().expect("DIMENSION is a number"));
    let generator = Generator::new(GeneratorOptions {
        dimension,
        ..GeneratorOptions::default()
    })?;
    let (schema, row_count) = (generator.schema(), generator.get_file_row_count());
    let (files, batch) = (
        MemoryFiles::default(),
        generator.generate_batch(0..row_count),
    );
    measure_time("generate a Parquet file, per row", 5, row_count, || {
        generator.encode_parquet(0..row_count)
    })?;
    let input = Input::from_bytes(
        "input",
        InputFormat::Parquet,
        generator.encode_parquet(0..row_count)?,
    );
    measure_time("decode and validate Parquet, per row", 5, row_count, || {
        input
            .read_part(&input.split_parts(u64::MAX)?[0], schema)?
            .try_for_each(|batch| batch.map(drop))
    })?;
    let encode = |id| create_memory_fragment(&files, id, schema, &batch).map(Arc::new);
    measure_time(
        "encode a fragment and copy it, per row",
        5,
        row_count,
        || encode(0),
    )?;

    let fragments = (0..FRAGMENT_COUNT)
        .map(encode)
        .collect::<Result<Vec<_>>>()?;
    let reader = RowReader::new(schema.clone(), &files, FragmentCache::new(1 << 26));
    let slices: Vec<FragmentSlice> = fragments.iter().cloned().map(Into::into).collect();
    for columns in [
        &["id", "embedding"][..],
        &["id", "title", "body"],
        &["id", "category"],
    ] {
        let scan = || {
            reader.scan_rows(&slices, columns, &mut |batch| {
                black_box(batch);
                Ok(())
            })
        };
        measure_time(
            &format!("scan {}, per row", columns.join(" ")),
            9,
            row_count * u64::from(FRAGMENT_COUNT),
            scan,
        )?;
    }
    let mut rng = StdRng::seed_from_u64(1);
    for (address_count, columns) in [(10_000, &["embedding"][..]), (10, &["title", "body"])] {
        let mut draw = |_| {
            RowAddress::new(
                rng.random_range(0..FRAGMENT_COUNT),
                rng.random_range(0..row_count as u32),
            )
        };
        let mut draws: Vec<Vec<_>> = (0..51)
            .map(|_| (0..address_count).map(&mut draw).collect())
            .collect();
        for addresses in &mut draws {
            addresses.sort();
            addresses.dedup();
        }
        let take = || reader.take_rows(&fragments, &draws.pop().unwrap_or_default(), columns);
        measure_time(
            &format!("take {address_count} rows of {}", columns.join(" ")),
            51,
            1,
            take,
        )?;
    }
    Ok(())
}
