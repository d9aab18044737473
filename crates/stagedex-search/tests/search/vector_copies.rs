//! A hit never precedes or displaces its copy with a smaller key (A4).

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::prelude::*;
use serde_json::{Value, json};
use stagedex_core::{IndexKind, Metric, RowAddress};
use stagedex_search::Snapshot;

use crate::common::*;
use crate::vector_fixture::*;

const ROW_COUNT: usize = 30_000;
const ORIGINAL_COUNT: usize = 15_000;
/// A search for this target misses many rows.
const LOW_RECALL: f64 = 0.7;
const QUERY_COUNT: usize = 60;

type KeyFilter = fn(i64) -> bool;

struct CopyTable {
    table: TestTable,
    random: StdRng,
    clusters: Clusters,
    originals: Vec<Vector>,
    /// The index of the original of each live copy, by key.
    copies: BTreeMap<i64, usize>,
}

impl CopyTable {
    fn new(dimension: usize) -> Self {
        let mut random = StdRng::seed_from_u64(dimension as u64);
        let mut clusters = Clusters::new(&mut random, dimension);
        // In a single cluster, a search misses more rows.
        clusters.centers.truncate(1);
        Self {
            table: create_table(dimension),
            originals: clusters.draw_rows(&mut random, ORIGINAL_COUNT),
            random,
            clusters,
            copies: BTreeMap::new(),
        }
    }

    /// Appends a copy of each of `originals`, and then `other_count` new vectors.
    fn append_rows(&mut self, first_id: i64, originals: &[usize], other_count: usize) {
        let mut vectors = Vec::from_iter(originals.iter().map(|&it| self.originals[it].clone()));
        vectors.extend(self.clusters.draw_rows(&mut self.random, other_count));
        append_vectors_from(&mut self.table, first_id, &vectors);
        self.copies
            .extend((first_id..).zip(originals.iter().copied()));
    }

    /// Appends one fragment for each of three shards. Each has a copy of all originals if `has_copies`, and
    /// otherwise of a third of them.
    fn append_shards(&mut self, has_copies: bool) {
        for shard in 0..3 {
            let originals = (0..ORIGINAL_COUNT).filter(|it| has_copies || it % 3 == shard);
            let originals = Vec::from_iter(originals);
            let first_id = (shard * ROW_COUNT) as i64;
            self.append_rows(first_id, &originals, ROW_COUNT - originals.len());
        }
    }

    fn build_index(&mut self, metric: Metric, shard_count: usize, recall: f64) {
        let mut spec = create_vector_spec("vectors", "embedding", metric);
        if let IndexKind::Vector { target_recall, .. } = &mut spec.kind {
            *target_recall = Some(recall.try_into().unwrap());
        }
        self.table.build_indexes(&[spec], shard_count);
    }

    /// Returns the numbers of the queries that looked up copies, and of the copies that those found.
    fn check_queries(&mut self, mut request: Value, is_match: KeyFilter) -> (usize, u64) {
        let mut cold_node = TestNode::create_cold(&self.table, 64 << 20);
        cold_node.group_length = usize::MAX;
        // The first node has no room for code filters, and the second caches them.
        let mut caching_node = TestNode::create_cold(&self.table, 256 << 20);
        caching_node.load_snapshot(caching_node.snapshot.clone());
        caching_node.group_length = 1;
        let (node, mut groups) = (create_node(&self.table), BTreeMap::<_, Vec<_>>::new());
        for (&key, &original) in self.copies.iter().filter(|it| is_match(*it.0)) {
            groups.entry(original).or_default().push(key);
        }
        let (mut lookup_count, mut found_count) = (0, 0);
        request["profile"] = true.into();
        for query in self.clusters.draw_rows(&mut self.random, QUERY_COUNT) {
            request["vector"] = json!(query);
            let hits = find_hits(&node, &request);
            assert_eq!(hits, find_hits(&cold_node, &request));
            assert_eq!(hits, find_hits(&caching_node, &request));
            assert_eq!(hits.len() as u64, request["limit"].as_u64().unwrap());
            let mut returned = BTreeMap::<_, Vec<_>>::new();
            for (key, _) in &hits {
                assert!(is_match(*key), "key {key}");
                if let Some(original) = self.copies.get(key) {
                    returned.entry(original).or_default().push(*key);
                }
            }
            for (original, keys) in returned {
                let mut expected = groups[original].iter();
                let is_subsequence = keys.iter().all(|key| expected.any(|it| it == key));
                let preceding_count = groups[original].len() - expected.len();
                assert!(
                    is_subsequence && preceding_count == keys.len(),
                    "the hits {keys:?} are not the first of {:?}",
                    groups[original]
                );
            }
            let steps = node.run_query(&request).profile.unwrap().steps;
            let lookups = steps.iter().filter(|step| step.name == "vector_copies");
            lookup_count += lookups.clone().count().min(1);
            found_count += lookups.map(|step| step.row_count).sum::<u64>();
        }
        (lookup_count, found_count)
    }

    fn assert_missed_copies_are_found(&mut self) {
        assert!(self.check_requests() > 0, "no search missed a copy");
    }

    /// Returns the number of copies that lookups found.
    fn check_requests(&mut self) -> u64 {
        let requests: [(_, KeyFilter); 3] = [
            (json!({"limit": 10}), |_| true),
            (json!({"limit": 400}), |_| true),
            (json!({"limit": 50, "filter": "category > 2"}), |key| {
                key % 7 > 2
            }),
        ];
        let counts = requests.map(|(request, is_match)| self.check_queries(request, is_match).1);
        counts.iter().sum()
    }
}

#[test]
fn copies_in_other_shards_are_found() {
    for (dimension, metric) in [(64, Metric::L2), (64, Metric::Dot), (384, Metric::Cosine)] {
        let mut table = CopyTable::new(dimension);
        // Each shard then has several buckets of the last table.
        table.table.parallelism = 8;
        table.append_shards(true);
        table.build_index(metric, 3, LOW_RECALL);
        let deleted = (0..ORIGINAL_COUNT as u32).step_by(5);
        table
            .table
            .delete_rows(deleted.clone().map(|it| RowAddress::new(0, it)));
        deleted.for_each(|key| _ = table.copies.remove(&key.into()));
        table.assert_missed_copies_are_found();
    }
}

#[test]
fn copies_in_one_segment_are_found() {
    let mut table = CopyTable::new(64);
    let originals = Vec::from_iter((0..ORIGINAL_COUNT).cycle().take(5 * ORIGINAL_COUNT));
    table.append_rows(0, &originals, 2 * ROW_COUNT);
    table.build_index(Metric::L2, 1, LOW_RECALL);
    table.assert_missed_copies_are_found();
}

#[test]
fn appended_copies_are_found_with_larger_and_with_smaller_keys() {
    for (dimension, first_id) in [(64, 100_000), (64, -100_000), (384, -100_000)] {
        let mut table = CopyTable::new(dimension);
        table.append_shards(false);
        table.build_index(Metric::L2, 3, LOW_RECALL);
        table.append_rows(first_id, &Vec::from_iter(0..ORIGINAL_COUNT), 0);
        table.table.index_last_fragment(1);
        table.assert_missed_copies_are_found();
    }
}

#[test]
fn scanned_copies_tie_with_indexed_rows_without_the_store() {
    for (dimension, metric, shard_count, first_id) in [
        (64, Metric::L2, 1, 100_000),
        (64, Metric::Dot, 3, -100_000),
        (384, Metric::Cosine, 3, 100_000),
    ] {
        let mut table = CopyTable::new(dimension);
        table.append_shards(false);
        table.build_index(metric, shard_count, LOW_RECALL);
        table.append_rows(first_id, &Vec::from_iter(0..ORIGINAL_COUNT), 0);
        // A scan misses no row, so only an indexed row with the smaller key needs a lookup.
        assert_eq!(table.check_requests() > 0, first_id > 0);

        let node = TestNode::create_warm(&table.table);
        let list_keys = |mut request: Value| {
            // The search then misses no copy.
            request["nprobes"] = 1000.into();
            Vec::from_iter(find_hits(&node, &request).into_iter().map(|(key, _)| key))
        };
        for query in table.clusters.draw_rows(&mut table.random, QUERY_COUNT) {
            // Equal boosts keep the order, and take the path of a hybrid query.
            let boosts = json!([{"filter": "category < 7", "weight": 1}]);
            assert_eq!(
                list_keys(json!({"vector": query, "limit": 10})),
                list_keys(json!({"vector": query, "candidate_count": 10, "boosts": boosts}))
            );
        }
    }
}

#[test]
fn scanned_near_duplicates_keep_their_distances() {
    let mut table = CopyTable::new(64);
    table.append_shards(false);
    table.build_index(Metric::L2, 3, LOW_RECALL);
    let offsets = draw_vectors(&mut table.random, 20, 64);
    let rows = offsets.iter();
    let rows = Vec::from_iter(rows.map(|it| add_scaled(&table.originals[0], 1e-6, it)));
    append_vectors(&mut table.table, &rows);
    // Only a query that has the code of the indexed row needs the original vector of that row.
    let (node, offline_node) = (
        create_node(&table.table),
        TestNode::create_warm(&table.table),
    );
    let find_scanned_hits = |node: &TestNode, request: Value| {
        let hits = find_hits(node, &request).into_iter();
        Vec::from_iter(hits.filter(|(key, _)| *key != 0).take(9))
    };
    for (row, offset) in rows.iter().zip(&offsets) {
        for (query, searching_node) in [
            (row.clone(), &node),
            (add_scaled(row, 0.1, offset), &offline_node),
        ] {
            assert_eq!(
                find_scanned_hits(searching_node, json!({"vector": query})),
                find_scanned_hits(&node, json!({"vector": query, "exhaustive": true}))
            );
        }
    }
}

#[test]
fn copies_in_uniform_lists_and_of_exactly_ranked_hits_are_found() {
    // Above the default target, the original vectors rank all hits.
    for (copy_count, target_recall) in [(40, LOW_RECALL), (40, 0.951), (1, 0.951)] {
        let mut table = CopyTable::new(64);
        let originals = Vec::from_iter((0..500).cycle().take(copy_count * 500));
        table.append_rows(0, &originals, ROW_COUNT);
        table.append_rows(200_000, &originals[..500], 0);
        table.build_index(Metric::L2, 2, target_recall);
        // One partition fills the limit in the first shard, and the second must probe many.
        let request = json!({"limit": 50, "nprobes": 1});
        assert!(table.check_queries(request, |_| true).1 > 0);
    }
}

#[test]
fn only_hits_that_may_have_a_copy_are_looked_up() {
    let mut table = CopyTable::new(64);
    table.append_shards(false);
    table.build_index(Metric::L2, 3, LOW_RECALL);
    assert_eq!(table.check_queries(json!({"limit": 100}), |_| true), (0, 0));

    // About a tenth of the queries have one of these rows among their hits.
    table.append_rows(100_000, &[], 900);
    table.table.index_last_fragment(0);
    let (lookup_count, found_count) = table.check_queries(json!({"limit": 10}), |_| true);
    assert!(
        (1..QUERY_COUNT / 3).contains(&lookup_count),
        "{lookup_count}"
    );
    assert_eq!(found_count, 0);
}

#[test]
fn cached_code_filters_spare_the_lookup_after_an_append_of_smaller_keys() {
    let mut table = CopyTable::new(64);
    table.append_shards(false);
    table.build_index(Metric::L2, 3, LOW_RECALL);
    let mut node = TestNode::create_cold(&table.table, 256 << 20);
    node.group_length = 1;
    for shard_index in 0..3 {
        let first_key = -100 * (1 + i64::from(shard_index));
        table.append_rows(first_key, &[shard_index as usize], 20);
        table.table.index_last_fragment(shard_index);
        let manifest = Arc::new(table.table.manifest.clone());
        node.load_snapshot(Arc::new(Snapshot::new(
            "products",
            manifest,
            &[&node.snapshot],
        )));
        node.may_read_store = false;
        let list_lookup_shards = |vector: &Vector| {
            let response = node.run_query(&json!({"vector": vector, "limit": 1, "profile": true}));
            let steps = response.profile.unwrap().steps.into_iter();
            Vec::from_iter(
                steps
                    .filter(|it| it.name == "vector_copies")
                    .flat_map(|it| it.shards),
            )
        };
        // Only the first query asks for the new segment.
        assert_eq!(list_lookup_shards(&table.originals[10]), [shard_index]);
        for vector in &table.originals[10..60] {
            assert_eq!(list_lookup_shards(vector), [0u32; 0]);
        }
        // The original vectors rank two rows that have the query's code.
        node.may_read_store = true;
        let request = json!({"vector": table.originals[shard_index as usize], "limit": 1});
        assert_eq!(find_hits(&node, &request)[0].0, first_key);
    }
}

#[test]
fn lookup_without_a_match_does_not_evaluate_the_filter() {
    let mut table = CopyTable::new(64);
    table.append_shards(false);
    table.build_index(Metric::L2, 3, LOW_RECALL);
    table.append_rows(-100, &[], 20);
    table.table.index_last_fragment(0);
    let request = json!({"vector": table.originals[9], "filter": "category > 2", "profile": true});
    let profile = create_node(&table.table)
        .run_query(&request)
        .profile
        .unwrap();
    let names = Vec::from_iter(profile.steps.iter().map(|it| it.name.as_str()));
    let last_round = names.rsplit(|&it| it == "wait_for_shards").next().unwrap();
    assert_eq!(last_round, ["vector_copies", "merge"]);
}

/// Fails unless each of `hits` follows the rows with the same vector and smaller keys. A key is an index
/// into `originals`, which has the index of the row's vector.
fn assert_copies_are_in_key_order(hits: &[(i64, f64)], originals: &[usize]) {
    for (index, &(key, distance)) in hits.iter().enumerate() {
        let preceding = &originals[..key as usize];
        let copy = preceding
            .iter()
            .rposition(|&it| it == originals[key as usize]);
        assert!(
            copy.is_none_or(|it| hits[..index].contains(&(it as i64, distance))),
            "key {key} does not follow its copy {copy:?} in {hits:?}"
        );
    }
}

/// Some shards rank such rows by their codes, some by their original vectors, and some scan them.
#[test]
fn copies_of_one_hot_rows_tie_in_all_shards() {
    const ONE_HOT_ROW_COUNT: usize = 90_000;
    for (dimension, metric) in [(384, Metric::Dot), (128, Metric::L2)] {
        let mut random = StdRng::seed_from_u64(14);
        let vectors = Vec::from_iter((0..ONE_HOT_ROW_COUNT / 8).map(|index| {
            let mut vector = vec![0.0; dimension];
            vector[index % dimension] = 0.5 + random.random::<f32>();
            vector
        }));
        let draw_index = |_| random.random_range(0..vectors.len());
        let mut originals = Vec::from_iter((0..ONE_HOT_ROW_COUNT).map(draw_index));
        // One shard has most hits of a query, and the last one has copies of them.
        originals[..ONE_HOT_ROW_COUNT * 3 / 4].sort_by_key(|index| index % dimension);
        let mut table = create_table(dimension);
        for shard in originals.chunks(ONE_HOT_ROW_COUNT / 3) {
            let rows = shard.iter().map(|&index| vectors[index].clone());
            append_vectors(&mut table, &Vec::from_iter(rows));
        }
        build_index(&mut table, metric, 3);
        let mut node = create_node(&table);
        for limit in [10, 30, 100].into_iter().cycle().take(150) {
            let noise = draw_vectors(&mut random, 1, dimension).remove(0);
            let factor = *[0.0, 0.05].choose(&mut random).unwrap();
            let query = add_scaled(vectors.choose(&mut random).unwrap(), factor, &noise);
            let request = json!({"vector": query, "limit": limit});
            node.group_length = 1;
            let hits = find_hits(&node, &request);
            assert_copies_are_in_key_order(&hits, &originals);
            node.group_length = 2;
            assert_eq!(hits, find_hits(&node, &request));
        }
    }
}
