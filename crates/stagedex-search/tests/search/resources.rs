//! What a node loads, and what a task does when that is missing.

use std::collections::BTreeSet;
use std::sync::Arc;

use rand::prelude::*;
use serde_json::json;
use stagedex_core::{DerivedFile, ErrorKind, IndexKind, Metric};
use stagedex_index::{KEY_LOOKUP_ENCODING, encode_key_lookup};
use stagedex_rows::{FragmentCache, RowReader};
use stagedex_search::{ResourceKind, Snapshot};

use crate::brute_force::decode_ids;
use crate::common::*;
use crate::fixture::*;
use crate::results::FILTERS;

fn list_ids(node: &TestNode, snapshot: &Snapshot, is_partial: bool) -> Vec<BTreeSet<u128>> {
    let list_shard = |index| node.searcher.list_resources(snapshot, index, is_partial);
    let lists = (0..snapshot.shard_count()).map(list_shard);
    lists
        .map(|list| list.iter().map(|resource| resource.id).collect())
        .collect()
}

#[test]
fn loaded_shards_answer_without_the_store_and_others_fail_with_not_cached() {
    let fixture = Fixture::create_aged(Metric::Cosine, [2; 4]);
    let (warm_node, mut cold_node) = (
        TestNode::create_warm(&fixture.table),
        TestNode::create_cold(&fixture.table, 0),
    );
    cold_node.may_read_store = false;
    let read_bytes = warm_node.cache.get_statistics().store_read_bytes;
    let stored_vector = &fixture.rows[2].1.vector;
    for (filter, _) in &FILTERS[..FILTERS.len() - 1] {
        for mut request in [
            json!({"vector": stored_vector}),
            json!({"vector": vec![0.5; DIMENSION], "text": "w3 w200"}),
            json!({"phrase": "w1 w2"}),
            json!({"limit": 1000}),
        ] {
            (request["filter"], request["columns"]) =
                (json!(filter), json!(["title", "brand", "price"]));
            warm_node.run_query(&request);
            assert_eq!(
                cold_node.try_query(&request).unwrap_err().kind,
                ErrorKind::NotCached
            );
        }
    }
    assert_eq!(
        warm_node.cache.get_statistics().store_read_bytes,
        read_bytes
    );
    assert_eq!(cold_node.cache.get_statistics().store_read_bytes, 0);
}

#[test]
fn what_a_preview_loads_serves_a_commit_that_assigns_other_fragment_ids() {
    let mut fixture = Fixture::create_aged(Metric::L2, [2; 4]);
    fixture.append_rows(&generate_rows(10_000..11_000), 1000);
    fixture.table.index_last_fragment(1);
    fixture.append_rows(&generate_rows(11_000..12_000), 1000);
    let mut node = TestNode::create_warm(&fixture.table);
    let request = json!({
        "vector": vec![0.5; DIMENSION], "text": "w3", "filter": "category < 9 AND id >= 10000",
        "columns": ["title"], "limit": 100,
    });
    let (preview, expected) = (node.snapshot.clone(), node.run_query(&request));

    let (mut manifest, shift) = (fixture.table.manifest.clone(), 5);
    manifest.version.number += 1;
    for mut fragment in manifest.fragments.to_vec().into_iter().rev().take(2) {
        manifest.fragments.remove(fragment.id);
        Arc::make_mut(&mut fragment).id += shift;
        manifest.fragments.insert(fragment);
    }
    for index in &mut manifest.indexes {
        let segment = Arc::make_mut(&mut index.segments.last_mut().unwrap().segment);
        segment.fragment_id_map.shift += shift;
        segment.fragment_ids = segment.fragment_ids.iter().map(|id| id + shift).collect();
    }
    node.snapshot = Arc::new(Snapshot::new("products", Arc::new(manifest), &[&preview]));
    assert_eq!(
        list_ids(&node, &node.snapshot, false),
        list_ids(&node, &preview, false)
    );
    assert_eq!(node.run_query(&request).rows.get(), expected.rows.get());
}

#[test]
fn append_changes_the_resources_of_only_one_shard() {
    let mut fixture = Fixture::new();
    fixture.append_rows(&generate_rows(0..4000), 1000);
    fixture
        .table
        .build_indexes(&create_all_specs(Metric::L2), 4);
    let node = TestNode::create_cold(&fixture.table, 0);
    fixture.append_rows(&generate_rows(4000..4100), 1000);
    let manifest = Arc::new(fixture.table.manifest.clone());
    let successor = Snapshot::new("products", manifest, &[&node.snapshot]);
    let old_ids = list_ids(&node, &node.snapshot, false);
    let new_ids = list_ids(&node, &fixture.table.create_snapshot(), false);
    let mut changed_count = 0;
    for (index, (old, new)) in (0..).zip(old_ids.iter().zip(&new_ids)) {
        assert_eq!(
            successor.has_same_resources(&node.snapshot, index),
            old == new
        );
        changed_count += usize::from(old != new);
    }
    assert_eq!((new_ids.len(), changed_count), (4, 1));
}

#[test]
fn unfinished_segments_list_a_subset_and_a_rebuild_replaces_only_index_resources() {
    let mut fixture = Fixture::new();
    fixture.append_rows(&generate_rows(0..4000), 1000);
    fixture
        .table
        .build_indexes(&create_all_specs(Metric::L2), 2);
    let node = TestNode::create_cold(&fixture.table, 0);
    fixture
        .table
        .build_indexes(&create_all_specs(Metric::L2), 2);
    let rebuilt_ids = list_ids(&node, &fixture.table.create_snapshot(), false).remove(0);
    let mut kept_derived_count = 0;
    for resource in node.searcher.list_resources(&node.snapshot, 0, false) {
        let is_kept = rebuilt_ids.contains(&resource.id);
        if resource.is_derived() && resource.kind == ResourceKind::Column {
            kept_derived_count += usize::from(is_kept);
        } else {
            assert_eq!(is_kept, resource.kind != ResourceKind::Index);
        }
        assert!(
            !resource.is_derived() || resource.range_bytes == 0,
            "a stored column is marked as derived"
        );
    }
    // The values of three columns in two fragments, and none of the codes in the order of an index.
    assert_eq!(kept_derived_count, 6);
    for entry in fixture
        .table
        .manifest
        .indexes
        .iter_mut()
        .flat_map(|index| &mut index.segments)
    {
        let segment = Arc::make_mut(&mut entry.segment);
        segment.files.drain(..segment.files.len() / 2);
        segment.files.pop();
        segment.metadata.clear();
    }
    let partial_ids = list_ids(&node, &fixture.table.create_snapshot(), true).remove(0);
    assert!(partial_ids.is_subset(&rebuilt_ids));
    assert!(!partial_ids.is_subset(&list_ids(&node, &node.snapshot, false)[0]));
}

/// A build's announcement is partial until its last task, and again in each round of catching up.
#[test]
fn partial_view_lists_the_filter_codes_of_finished_segments() {
    let mut fixture = Fixture::new();
    fixture.append_rows(&generate_rows(0..33_000), 11_000);
    fixture
        .table
        .build_indexes(&create_all_specs(Metric::L2), 1);
    let node = TestNode::create_cold(&fixture.table, 0);
    let list_codes = |fixture: &Fixture, is_partial| {
        let snapshot = fixture.table.create_snapshot();
        let mut resources = node.searcher.list_resources(&snapshot, 0, is_partial);
        resources.retain(|it| it.is_derived() && it.kind == ResourceKind::Index);
        BTreeSet::from_iter(resources.iter().map(|it| it.id))
    };
    let all_codes = list_codes(&fixture, false);
    assert_eq!(list_codes(&fixture, true), all_codes);
    let mut counts = vec![all_codes.len()];
    for position in 0..fixture.table.manifest.indexes.len() {
        let index = &mut fixture.table.manifest.indexes[position];
        if !matches!(index.spec.kind, IndexKind::Scalar { .. }) {
            let segment = Arc::make_mut(&mut index.segments[0].segment);
            segment.files.pop();
            segment.metadata.clear();
            let codes = list_codes(&fixture, true);
            assert!(codes.is_subset(&all_codes));
            counts.push(codes.len());
        }
    }
    assert_eq!(counts, [all_codes.len(), all_codes.len() / 2, 0]);
    assert!(!all_codes.is_empty());
}

#[test]
fn cold_lookup_of_a_random_key_reads_only_its_fragment() {
    let (mut fixture, mut rows) = (Fixture::new(), generate_rows(0..100_000));
    rows.shuffle(&mut StdRng::seed_from_u64(1));
    fixture.append_rows(&rows, 1000);
    let TestTable {
        files, manifest, ..
    } = &mut fixture.table;
    let reader = RowReader::new(
        manifest.schema.clone(),
        &**files,
        FragmentCache::new(1 << 20),
    );
    let content = encode_key_lookup(&manifest.fragments.to_vec(), "id", &reader, false).unwrap();
    let file = files.insert("lookup", &[content]);
    manifest.fragments.update_fragments(
        |_| true,
        |fragment| {
            fragment.derived_files.push(DerivedFile {
                column_id: 0,
                encoding: KEY_LOOKUP_ENCODING.into(),
                offsets: 0..1000,
                file: file.clone(),
            });
        },
    );
    fixture.delete_rows(|row| row.id % 10 == 0);
    for (filter, expected) in [
        ("id = 501", vec![501]),
        ("id IN (7, 500, 77777, -1)", vec![7, 77_777]),
    ] {
        let node = TestNode::create_cold(&fixture.table, 1 << 30);
        let request = json!({"filter": filter, "columns": ["title"]});
        assert_eq!(decode_ids(&node.run_query(&request)), expected);
        let read_bytes = node.cache.get_statistics().store_read_bytes;
        assert!(read_bytes < 1 << 20, "{filter} read {read_bytes} bytes");
        assert_eq!(
            decode_ids(&TestNode::create_warm(&fixture.table).run_query(&request)),
            expected
        );
    }
}
