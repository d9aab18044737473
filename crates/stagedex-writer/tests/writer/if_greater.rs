//! `if_greater` in writes that commit alone. The model in `groups` covers its other rules.

use serde_json::{Value, json};
use stagedex_core::ErrorKind;
use stagedex_table::ReadTarget::Strong;
use stagedex_writer::RowBody;

use crate::cluster::{Cluster, TABLE, create_body};

fn create_conditional_body(rows: Value, column: &str) -> RowBody {
    RowBody {
        if_greater: Some(column.into()),
        ..create_body(rows)
    }
}

#[tokio::test]
async fn a_rebased_upsert_compares_with_the_latest_rows() {
    let cluster = Cluster::new().await;
    let writer = cluster.create_writer();
    writer
        .append(TABLE, create_body(json!([[1, 9], [2, 1], [3, 1]])), None)
        .await
        .unwrap();
    let body = create_conditional_body(json!([[1, 5], [2, 5], [3, 5]]), "value");
    let held = cluster
        .hold_commit(async |w| w.upsert(TABLE, body, None).await)
        .await;
    writer.delete(TABLE, "id = 1", None).await.unwrap();
    // This also widens the column to floats.
    writer
        .upsert(TABLE, create_body(json!([[2, 5.5]])), None)
        .await
        .unwrap();
    assert_eq!(held.await.unwrap().row_count, 2);
    assert_eq!(
        cluster.read_rows(Strong).await,
        json!([[2, 5.5], [1, 5.0], [3, 5.0]])
    );
}

#[tokio::test]
async fn strings_times_and_zeros_compare_as_in_filters() {
    for (stored, lesser_or_equal, greater) in [
        (json!("b"), json!("ab"), json!("ba")),
        (
            json!("2026-01-02T00:00:00Z"),
            json!("2026-01-02T01:00:00+02:00"),
            json!("2026-01-03T00:00:00Z"),
        ),
        (json!(-0.0), json!(0.0), json!(0.5)),
    ] {
        let writer = Cluster::new().await.create_writer();
        for (value, row_count) in [(stored, 1), (lesser_or_equal, 0), (greater, 1)] {
            let body = create_conditional_body(json!([[1, value]]), "value");
            assert_eq!(
                writer.upsert(TABLE, body, None).await.unwrap().row_count,
                row_count,
                "{value}"
            );
        }
    }
}

#[tokio::test]
async fn times_and_numbers_in_a_string_column_compare_by_value() {
    for (stored, lesser, greater) in [
        (
            "2026-01-02T10:00:00Z",
            "2026-01-02T11:00:00+02:00",
            "2026-01-02T10:00:00.5Z",
        ),
        ("900000000000000000000", "99", "1800000000000000000000"),
    ] {
        let writer = Cluster::new().await.create_writer();
        let rows = json!([[0, "text"], [1, stored]]);
        writer.append(TABLE, create_body(rows), None).await.unwrap();
        for (value, row_count) in [(lesser, 0), (greater, 1)] {
            let body = create_conditional_body(json!([[1, value]]), "value");
            let result = writer.upsert(TABLE, body, None).await.unwrap();
            assert_eq!(result.row_count, row_count, "{value}");
        }
    }
}

#[tokio::test]
async fn an_invalid_column_or_a_reused_key_is_refused() {
    let writer = Cluster::new().await.create_writer();
    let rows = json!([[1, ["tag"]]]);
    writer
        .upsert(TABLE, create_body(rows.clone()), Some("key"))
        .await
        .unwrap();
    for (column, key, expected) in [
        ("value", None, ErrorKind::InvalidInput),
        ("absent", None, ErrorKind::InvalidInput),
        ("id", Some("key"), ErrorKind::Conflict),
    ] {
        let result = writer
            .upsert(TABLE, create_conditional_body(rows.clone(), column), key)
            .await;
        assert_eq!(result.unwrap_err().kind, expected);
    }
}
