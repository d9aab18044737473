//! Finds the writes that make their group fail, such as those whose keys are in a damaged file.

use std::collections::BTreeSet;
use std::ops::Range;

use futures::{StreamExt, TryStreamExt, stream};
use stagedex_core::Result;

/// A failing range is split into this many, which is also the number of concurrent probes.
const SPLIT_COUNT: usize = 8;

fn split_range(range: Range<usize>) -> impl Iterator<Item = Range<usize>> {
    let (length, end) = (range.len().div_ceil(SPLIT_COUNT).max(1), range.end);
    (range.step_by(length)).map(move |start| start..end.min(start + length))
}

/// Returns each index below `write_count` for which `probe` fails alone. A retryable error of `probe`
/// concerns no single write, and is returned.
pub(super) async fn find_failing_writes<F: Future<Output = Result<()>>>(
    write_count: usize,
    probe: impl Fn(Range<usize>) -> F,
) -> Result<BTreeSet<usize>> {
    let (mut ranges, mut indexes) = (Vec::from_iter(split_range(0..write_count)), BTreeSet::new());
    while !ranges.is_empty() {
        let probes = std::mem::take(&mut ranges).into_iter().map(|range| {
            let result = probe(range.clone());
            async move {
                match result.await {
                    Err(error) if error.is_retryable() => Err(error),
                    result => Ok(result.is_err().then_some(range)),
                }
            }
        });
        let probes = stream::iter(Vec::from_iter(probes)).buffer_unordered(SPLIT_COUNT);
        for range in probes.try_collect::<Vec<_>>().await?.into_iter().flatten() {
            match range.len() {
                1 => indexes.extend(range),
                _ => ranges.extend(split_range(range)),
            }
        }
    }
    Ok(indexes)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use stagedex_core::Error;
    use stagedex_simulation::{Simulation, run_seeds};

    use super::*;

    #[test]
    fn few_round_trips_find_exactly_the_failing_writes() {
        const ROUND_TRIP: Duration = Duration::from_millis(30);
        run_seeds(0..50, |seed| {
            let simulation = Simulation::new(seed);
            let environment = &simulation.handle().environment();
            let choose = |count: usize| environment.generate_random() as usize % count;
            let write_count = 1 + choose(2048);
            let expected = &BTreeSet::from_iter((0..choose(4)).map(|_| choose(write_count)));
            let probe = |range: Range<usize>| async move {
                environment.sleep(ROUND_TRIP).await;
                match expected.range(range).next() {
                    Some(_) => Err(Error::damaged_file("data", "its checksum differs")),
                    None => Ok(()),
                }
            };
            let start_time = environment.now();
            let indexes = simulation.block_on(find_failing_writes(write_count, probe));
            assert_eq!(indexes.as_ref(), Ok(expected));
            let round_trip_count = 1 + 3 * expected.len() as u32;
            assert!(environment.now() - start_time < (round_trip_count + 1) * ROUND_TRIP);
        });
    }
}
