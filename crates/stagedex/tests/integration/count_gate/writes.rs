//! The store requests of each kind of write.

use serde_json::json;
use stagedex::client::Rows;
use stagedex::local_cluster::Role;

use super::limits::{Counter, Counts};
use super::table::{TABLE, Table};

const ROW_COUNT: u64 = 100;

/// A restore undoes each write. Otherwise their segments would start a merge, which would race with
/// the later measurements.
pub async fn measure_writes(table: &Table) -> Counts {
    let (client, mut counts) = (&table.coordinator, Counts::new());
    let version = client.get_table(TABLE, None).await.unwrap().version;
    let (start, end) = (
        table.built_row_count / 3,
        table.built_row_count / 3 + ROW_COUNT,
    );
    for kind in ["append", "upsert", "update", "delete"] {
        let write = async {
            match kind {
                "append" => {
                    let ids = table.built_row_count + start..table.built_row_count + end;
                    client.append(TABLE, table.generate_rows(ids)).await
                }
                "upsert" => client.upsert(TABLE, table.generate_rows(start..end)).await,
                "update" => {
                    let rows = (start..end).map(|id| json!({"id": id, "category": id % 10}));
                    client.update(TABLE, Rows::from_json(rows)).await
                }
                _ => {
                    client
                        .delete_rows(TABLE, &format!("id >= {start} AND id < {end}"))
                        .await
                }
            }
        };
        let (result, requests) = table.record_store_requests(Role::Coordinator, write).await;
        result.unwrap();
        client.restore(TABLE, version, false).await.unwrap();
        let read_count = requests.iter().filter(|it| it.is_get("")).count();
        let written_bytes: usize = requests.iter().map(|it| it.body_length).sum();
        let values = vec![
            (Counter::STORE_READS, read_count as f64),
            (Counter::STORE_WRITES, (requests.len() - read_count) as f64),
            (Counter::WRITTEN_KB, written_bytes as f64 / 1e3),
        ];
        counts.push((kind.into(), values));
    }
    counts
}
