//! Computes the distances of the calibration queries' candidates from their refine codes.
//!
//! Partition tasks have only the projections of their rows. The candidates' refine codes take tens
//! of thousands of small reads, which several tasks share.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use stagedex_core::{
    DerivedFile, FileSource, FragmentId, RangeRequest, Result, RowAddress, TaskOutput, codec,
    split_by_bytes,
};

use super::report::Report;
use super::step::{Step, create_output};
use crate::refine_file::{RefineCode, create_refine_request, find_refine_file};
use crate::search::{Estimate, PreparedQuery};

/// Reading this many unneeded bytes costs less than one more request, even on a slow network. The
/// candidates of a table of a few million rows are mostly that close to each other.
const MAX_GAP_BYTES: u64 = 32 << 10;
/// Limits the length of a request to about 1 MiB.
const MAX_COALESCED_COUNT: usize = 32;
const MAX_BUFFERED_BYTES: u64 = 8 << 20;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct CandidateRow {
    address: RowAddress,
    query_index: usize,
}

#[derive(Serialize, Deserialize)]
struct RescoredRow {
    row: CandidateRow,
    distance: Estimate,
}

/// Outputs the merged report, and then the candidates in order of address.
pub fn list_candidates(step: Step<'_>) -> Result<TaskOutput> {
    let (report, mut candidates) = (Report::merge_inputs(step)?, Vec::new());
    for (query_index, query) in report.queries.iter().enumerate() {
        let create_row = |address| CandidateRow {
            address,
            query_index,
        };
        candidates.extend(query.list_uncertain_rows().into_iter().map(create_row));
    }
    candidates.sort_by_key(|row| row.address);
    Ok(TaskOutput {
        files: vec![
            report.write(step)?,
            step.write_value("candidates", &candidates)?,
        ],
        ..TaskOutput::default()
    })
}

/// Rescores the candidates among the task's rows.
pub fn rescore_candidates(step: Step<'_>) -> Result<TaskOutput> {
    let (model, files) = (step.open_model()?, step.context.files());
    let candidates: Vec<CandidateRow> = codec::decode(&files.read_file(&step.inputs[0].files[1])?)?;
    let mut new_files = BTreeMap::<FragmentId, Vec<DerivedFile>>::new();
    for (id, file) in step
        .side_inputs
        .iter()
        .flat_map(|input| &input.derived_files)
    {
        new_files.entry(*id).or_default().push(file.clone());
    }
    let (mut rows, mut requests) = (Vec::new(), Vec::new());
    for slice in step.slices.iter().filter(|_| model.shape.is_projected) {
        let fragment = &slice.fragment;
        // A new file replaces a damaged one.
        let sources = [new_files.get(&fragment.id), Some(&fragment.derived_files)];
        let [start, end] = [slice.offsets.start, slice.offsets.end].map(|offset| {
            candidates.partition_point(|row| row.address < RowAddress::new(fragment.id, offset))
        });
        for &row in &candidates[start..end] {
            let offset = row.address.offset();
            if let Some(file) = sources
                .into_iter()
                .flatten()
                .find_map(|files| find_refine_file(files, step.plan.column_id, offset))
            {
                rows.push(row);
                requests.push(create_refine_request(
                    file,
                    model.padded_dimension(),
                    offset..offset + 1,
                ));
            }
        }
    }
    // A verified read would be of a whole checksum block. A corrupt code changes one of thousands
    // of measurements, and no row of the index.
    let records = read_records(files, &requests)?;
    let held_out = step.read_held_out_rows()?;
    let queries: Vec<_> = held_out
        .iter()
        .map(|row| PreparedQuery::new(&model, &row.vector))
        .collect();
    let rescored = rows.into_iter().zip(&records).filter_map(|(row, record)| {
        let code = RefineCode::decode(record, &model.header.transform)?;
        let distance = model.compute_refined_distance(&queries[row.query_index].vector, code);
        let distance = queries[row.query_index].finish_distance(distance, code.squared_error, None);
        Some(RescoredRow { row, distance })
    });
    step.write_value("rescored", &rescored.collect::<Vec<_>>())
        .map(create_output)
}

/// Returns the unverified bytes of each of `requests`, which are equally long, and ascending within
/// each file.
fn read_records(files: &dyn FileSource, requests: &[RangeRequest<'_>]) -> Result<Vec<Vec<u8>>> {
    let runs = requests.chunk_by(|(file, range), (next_file, next)| {
        file == next_file && next.start <= range.end + MAX_GAP_BYTES
    });
    let groups = Vec::from_iter(runs.flat_map(|run| run.chunks(MAX_COALESCED_COUNT)));
    let get_span = |group: &[RangeRequest<'_>]| group[0].1.start..group[group.len() - 1].1.end;
    let count_bytes = |group: &&[RangeRequest<'_>]| get_span(group).end - get_span(group).start;
    let mut records = Vec::with_capacity(requests.len());
    for groups in split_by_bytes(&groups, MAX_BUFFERED_BYTES, count_bytes) {
        let spans = Vec::from_iter(groups.iter().map(|group| (group[0].0, get_span(group))));
        for (group, content) in groups.iter().zip(files.read_unverified_ranges(&spans)?) {
            let get_offset = |position| (position - get_span(group).start) as usize;
            for (_, range) in *group {
                records.push(content[get_offset(range.start)..get_offset(range.end)].to_vec());
            }
        }
    }
    Ok(records)
}

/// Replaces the estimates in `report` with the results of the rescore tasks.
pub fn apply_rescored_distances(step: Step<'_>, report: &mut Report) -> Result<()> {
    let inputs = step.side_inputs;
    Step { inputs, ..step }.visit_input_values(|rows: Vec<RescoredRow>| {
        for RescoredRow { row, distance } in rows {
            report.queries[row.query_index].set_distance(row.address, distance);
        }
    })
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use bytes::Bytes;
    use stagedex_core::MemoryFiles;

    use super::*;

    #[derive(Default)]
    struct CountedFiles {
        files: MemoryFiles,
        request_count: AtomicUsize,
    }

    impl FileSource for CountedFiles {
        fn read_ranges(&self, requests: &[RangeRequest<'_>]) -> Result<Vec<Bytes>> {
            self.request_count
                .fetch_add(requests.len(), Ordering::Relaxed);
            self.files.read_ranges(requests)
        }
    }

    #[test]
    fn nearby_and_repeated_records_of_one_file_share_a_request() {
        let source = CountedFiles::default();
        let [first, second] = [251, 241].map(|period| {
            let content = Bytes::from_iter((0..100_000).map(|index| (index % period) as u8));
            source.files.insert(&period.to_string(), &[content])
        });
        let starts = [
            (&first, 7),
            (&first, 7),
            (&first, 900),
            (&first, 90_000),
            (&second, 90_010),
        ];
        let requests = starts.map(|(file, start)| (file, start..start + 10));
        let expected = source.files.read_ranges(&requests).unwrap();
        assert_eq!(read_records(&source, &requests).unwrap(), expected);
        assert_eq!(source.request_count.into_inner(), 3);
    }
}
