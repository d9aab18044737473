//! Lets a scanned hit, which has an exact value, tie with its indexed copies, which have an estimate.
//!
//! A shard encodes the hit as its index would. An indexed row with the resulting estimate has the same
//! 8-bit code, and takes the hit's value. That reads no original vector of an indexed row.

use std::collections::BTreeMap;

use foldhash::{HashMap, HashSet};
use serde::{Deserialize, Serialize};
use stagedex_core::{Result, RowAddress, Segment};
use stagedex_index::{Hit, RowBatch, SearchContext, get_file_key};

use super::copies::HitCode;
use super::open_segment::load_model;
use super::prepared_query::PreparedQuery;
use super::request::VectorQuery;
use super::rescore::score_residual;
use super::uncertainty::{ShardEstimates, ValueEstimate};
use crate::build::EntryEncoder;
use crate::metadata::SegmentMetadata;
use crate::segment_files::MODEL_FILE_INDEX;
use crate::vectors::VectorColumn;

/// A scanned hit with its code in an index.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ScannedHit {
    pub hit: Hit,
    code: HitCode,
    /// The value by its 8-bit code, even if that is imprecise.
    estimate: f64,
}

/// Encodes `hits` with the model of `segment`, which has vectors in format 3. `read_vectors` must pass
/// batches of their rows, with the vector column first, to its argument.
pub fn encode_scanned_hits(
    query: &VectorQuery,
    hits: &[Hit],
    (segment, metadata): (&Segment, &SegmentMetadata),
    context: &dyn SearchContext,
    read_vectors: impl FnOnce(&mut dyn FnMut(RowBatch) -> Result<()>) -> Result<()>,
) -> Result<Vec<ScannedHit>> {
    let model = &*load_model(segment, metadata, context)?;
    let model_key = get_file_key(&segment.files[MODEL_FILE_INDEX]);
    let (query, mut encoder) = (
        &PreparedQuery::new(model, &query.vector),
        EntryEncoder::new(model),
    );
    let hits = HashMap::from_iter(hits.iter().map(|hit| (hit.address, hit)));
    let mut encode_hit = |hit: &Hit, vector: &[f32]| {
        let entry = encoder.encode_vector(vector)?;
        let distance = match model.shape.is_projected {
            true => query.score_refine_record(&entry.record)?,
            false => score_residual(query, &entry.record),
        };
        let estimate = ValueEstimate {
            value: query.convert_to_value(distance.value),
            deviation: query.value_factor * f64::from(distance.deviation),
        };
        let is_precise = !query.is_out_of_range() && estimate.is_precise(metadata.metric);
        let code = HitCode {
            model_key,
            partition: entry.partition,
            words: entry.words,
            is_unique_in_build: false,
            estimate: is_precise.then_some(estimate.value),
        };
        Some(ScannedHit {
            hit: hit.clone(),
            code,
            estimate: estimate.value,
        })
    };
    let mut scanned_hits = Vec::new();
    read_vectors(&mut |batch| {
        let vectors = VectorColumn::new(&batch.columns[0], metadata.metric)?;
        for (row, address) in batch.addresses.iter().enumerate() {
            context.check_cancellation()?;
            let found = hits.get(address).zip(vectors.get_vector(row));
            scanned_hits.extend(found.and_then(|(hit, vector)| encode_hit(hit, vector)));
        }
        Ok(())
    })?;
    Ok(scanned_hits)
}

/// Returns the scanned hits of all `shards`, in groups of one estimate.
fn group_scanned_hits(shards: &[(u32, ShardEstimates)]) -> BTreeMap<u64, Vec<&ScannedHit>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for scanned in shards.iter().flat_map(|(_, it)| &it.scanned_hits) {
        let group = groups.entry(scanned.estimate.to_bits()).or_default();
        group.push(scanned);
    }
    groups
}

/// Gives those of `hits` that are indexed copies of the scanned hits of `shards` their value, and adds the
/// scanned copies that `hits` lacks. Returns the codes by which to look up further copies. Without
/// `finds_missed_copies`, those are only the codes of hits with a copy that a search has found.
pub fn tie_scanned_copies(
    hits: &mut Vec<Hit>,
    shards: &[(u32, ShardEstimates)],
    finds_missed_copies: bool,
) -> Vec<(RowAddress, HitCode)> {
    // A row that the original vectors have ranked behind the hits must not return as a copy.
    let has_exact_rows = shards.iter().any(|(_, it)| it.has_exact_indexed_rows());
    let indexed_rows = shards.iter().flat_map(|(_, it)| &it.indexed_rows);
    let found_values = HashSet::from_iter(indexed_rows.map(|row| row.value.to_bits()));
    let (mut codes, mut groups) = (Vec::new(), HashMap::default());
    for (estimate_bits, group) in group_scanned_hits(shards) {
        // Otherwise only its original vector tells which of the group an indexed row equals. That is
        // not worth a read of the store, which fails in an outage.
        let are_copies = group.iter().all(|it| it.hit.value == group[0].hit.value);
        let is_needed = finds_missed_copies || found_values.contains(&estimate_bits);
        if !is_needed || !are_copies && !has_exact_rows {
            continue;
        }
        let is_precise = are_copies && group.iter().all(|it| it.code.estimate.is_some());
        for &&ScannedHit {
            ref hit, mut code, ..
        } in &group
        {
            code.estimate = code.estimate.filter(|_| is_precise && !has_exact_rows);
            codes.push((hit.address, code));
        }
        if is_precise {
            groups.insert(estimate_bits, (group[0].hit.value, group));
        }
    }
    let (addresses, mut missing_hits) = (
        HashSet::from_iter(hits.iter().map(|hit| hit.address)),
        Vec::new(),
    );
    for hit in hits.iter_mut() {
        if let Some((value, group)) = groups.get_mut(&hit.value.to_bits()) {
            hit.value = *value;
            let copies = std::mem::take(group).into_iter().map(|it| &it.hit);
            missing_hits.extend(copies.filter(|it| !addresses.contains(&it.address)));
        }
    }
    hits.extend(missing_hits.into_iter().cloned());
    codes
}
