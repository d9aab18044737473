//! Damaged files, in queries and in `verify`.

use std::sync::Arc;

use serde_json::json;
use stagedex_core::{ColumnType, ErrorKind, IndexKind, Metric};
use stagedex_table::{Change, Manifest};
use stagedex_verify::Verification;

use crate::fixture::*;

async fn list_errors(fixture: &Fixture) -> Vec<String> {
    let response = fixture
        .engine
        .verify_table(TABLE, Default::default(), None)
        .await
        .unwrap();
    assert_eq!(response.ok, response.errors.is_empty());
    response.errors
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn damage_in_any_file_is_reported_with_its_path() {
    let mut fixture = Fixture::new().await;
    fixture.append(&generate_rows(0..300), 150).await;
    fixture.build(create_all_specs(Metric::L2)).await;
    fixture.delete(|row| row.id == 3).await;
    let request = json!({
        "vector": vec![1.0; DIMENSION], "text": "w1", "filter": "category >= 0",
        "columns": ["title"], "limit": 300,
    });
    let expected = fixture.query(request.clone()).await.rows;
    let manifest = fixture.load_manifest().await;
    let deletions = manifest
        .fragments
        .iter()
        .flat_map(|fragment| &fragment.deletions);
    let files = manifest
        .indexes
        .iter()
        .flat_map(|index| index.iterate_files())
        .chain(manifest.fragments.iter().map(|fragment| &fragment.file))
        .chain(deletions.flat_map(|deletions| &deletions.file));
    let mut failure_count = 0;
    for file in files {
        for offset in [file.checksum_offset / 2, file.checksum_offset] {
            let flip_bit = |object: &mut Vec<u8>| object[offset as usize] ^= 1;
            fixture.damage_file(file, flip_bit).await;
            let errors = list_errors(&fixture).await;
            assert!(
                errors.len() == 1 && errors[0].contains(&*file.path),
                "{errors:?}"
            );
            let cold_engine = fixture.start_engine(LARGE_CACHE_BYTES).await;
            match run_query(&cold_engine, request.clone()).await {
                Ok(response) => assert_eq!(response.rows.get(), expected.get()),
                Err(error) => {
                    assert_eq!(
                        error.kind,
                        ErrorKind::DamagedFile {
                            path: file.path.to_string()
                        }
                    );
                    failure_count += 1;
                }
            }
            fixture.damage_file(file, flip_bit).await;
            assert_eq!(
                run_query(&cold_engine, request.clone())
                    .await
                    .unwrap()
                    .rows
                    .get(),
                expected.get()
            );
        }
    }
    assert!(failure_count >= 10, "{failure_count}");
    assert_eq!(list_errors(&fixture).await, [""; 0]);
    let path = &manifest.fragments[1].file.path;
    fixture.store.delete(&[path]).await.unwrap();
    assert!(list_errors(&fixture).await[0].contains(&**path));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn verify_finds_lost_and_duplicated_rows() {
    let mut fixture = Fixture::new().await;
    fixture.append(&generate_rows(0..4), 2).await;
    let (transaction, mut indexes) = fixture.prepare_build(create_all_specs(Metric::L2), 1).await;
    for index in &mut indexes {
        let lost = index.segments.pop().unwrap();
        let segment = &mut index.segments[0];
        match index.spec.kind {
            IndexKind::Scalar { .. } => segment.files.extend(segment.files.clone()),
            _ => segment.fragment_ids |= lost.fragment_ids,
        }
    }
    fixture.commit(transaction, Change::Build(indexes)).await;
    let [first, second] = [0, 2].map(|row| fixture.rows[row].0.fragment_id());
    let expected = [0, 1].into_iter().flat_map(|row| {
        [
            format!(r#"index "categories" holds row {row} of fragment {first} more than once"#),
            format!(r#"index "vectors" lacks row {row} of fragment {second}"#),
            format!(r#"index "words" lacks row {row} of fragment {second}"#),
        ]
    });
    let mut expected: Vec<_> = expected.collect();
    expected.sort();
    assert_eq!(list_errors(&fixture).await, expected);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn verify_reports_every_defective_segment_and_names_the_rows_of_one_fragment() {
    let mut fixture = Fixture::new().await;
    fixture.append(&generate_rows(0..5), 1).await;
    let (transaction, mut indexes) = fixture.prepare_build(create_all_specs(Metric::L2), 1).await;
    indexes.retain(|index| index.spec.name == "words");
    let segments = &mut indexes[0].segments;
    for position in [1, 0, 0] {
        let lost = segments.pop().unwrap();
        segments[position].fragment_ids |= lost.fragment_ids;
    }
    fixture.commit(transaction, Change::Build(indexes)).await;
    let [first, second] = [2, 3].map(|row| fixture.rows[row].0.fragment_id());
    let expected = [
        format!("holds 0 live rows of fragment {second}, which differ from the expected 1"),
        "holds 1 live rows of segment 1, which differ from the expected 2".into(),
        format!("lacks row 0 of fragment {first}"),
    ];
    let expected = expected.map(|problem| format!(r#"index "words" {problem}"#));
    assert_eq!(list_errors(&fixture).await, expected);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn index_of_another_column_type_and_a_reused_column_id_are_reported() {
    let mut fixture = Fixture::new().await;
    fixture.append(&generate_rows(0..300), 300).await;
    let specs = create_all_specs(Metric::L2);
    let (transaction, mut indexes) = fixture.prepare_build(specs, usize::MAX).await;
    let column = "title".into();
    indexes[2].spec.kind = IndexKind::Scalar { column };
    fixture.commit(transaction, Change::Build(indexes)).await;
    let errors = list_errors(&fixture).await;
    let is_reported = errors.len() == 1 && errors[0].contains("another type");
    assert!(is_reported, "{errors:?}");

    let mut manifest = Manifest::clone(&*fixture.load_manifest().await);
    let columns = &mut Arc::make_mut(&mut manifest.schema).columns;
    columns[1].column_type = ColumnType::new_vector(DIMENSION as u32 + 1);
    columns[3].id = columns[2].id;
    let errors = Verification::new(Arc::new(manifest)).list_errors();
    assert_eq!(errors.len(), 2, "{errors:?}");
    assert!(errors[0].contains("same id") && errors[1].contains("dimension"));
}
