//! Counts the work of each kind of query and write, and compares it with `limits.txt`.
//!
//! Nothing is timed. `journal/count-gate.md` explains why the counts do not depend on the load.

mod limits;
mod queries;
mod table;
mod writes;

use limits::{Counts, check_limits};
use queries::{measure_cold_queries, measure_queries};
use table::{TABLE, Table};
use writes::measure_writes;

#[tokio::test(flavor = "multi_thread")]
async fn queries_and_writes_stay_within_their_limits() {
    let mut counts = Vec::new();
    for (dimension, row_count) in [(64, 200_000), (768, 40_000)] {
        let mut add_counts = |state: &str, new_counts: Counts| {
            let add_prefix = |(name, values)| (format!("{dimension}/{state}/{name}"), values);
            counts.extend(new_counts.into_iter().map(add_prefix));
        };
        let directory = tempfile::tempdir().unwrap();
        let table = Table::start_cluster(directory.path(), "1GiB", dimension, row_count).await;
        table.load_rows().await;
        add_counts("fresh", measure_queries(&table).await);
        add_counts("fresh", measure_writes(&table).await);
        // Two appends add 1.5% of the rows, and the category has 1%.
        let append_row_count = row_count * 75 / 10_000;
        for first_id in [2 * row_count, 3 * row_count] {
            table
                .append_rows(first_id..first_id + append_row_count)
                .await;
        }
        let deletion = table.coordinator.delete_rows(TABLE, "category = 12");
        deletion.await.unwrap();
        add_counts("changed", measure_queries(&table).await);
        add_counts("changed", measure_writes(&table).await);
        table.stop_cluster().await;
        let table = Table::start_cluster(directory.path(), "1KiB", dimension, row_count).await;
        add_counts("cold", measure_cold_queries(&table).await);
    }
    check_limits(&counts);
}
