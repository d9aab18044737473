//! What calibration needs to know about one query and some partition files.
//!
//! A survey has the nearest rows, with all that each stage of a search estimates about them, and a
//! sample of the lists and sublists from which their ranks follow. Surveys of files can be merged.

use serde::{Deserialize, Serialize};
use stagedex_core::{Result, RowAddress};
use stagedex_index::SearchContext;

use super::open_segment::OpenFile;
use super::prepared_query::{Estimate, PreparedQuery};
use super::probe_rule::Cluster;
use super::scanner::Scanner;
use super::sublist_queue::score_sublists;
use crate::calibration::Thresholds;
use crate::directory::List;
use crate::kernels::SublistScores;

/// More than the ten that recall counts, so that a simulated search has realistic bounds.
const NEIGHBOR_COUNT: usize = 20;
/// The most rows that may be among those, given the errors of their distances.
const MAX_CANDIDATE_COUNT: usize = 160;
/// Bounds the memory of one of the hundreds of surveys that run together.
const MAX_POOL_ROW_COUNT: usize = 1024;
const DEVIATION_COUNT: f32 = 3.0;
/// A sampled cluster stands for at most this fraction of the clusters before it.
const SAMPLE_RESOLUTION: f32 = 0.2;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct SurveyedRow {
    pub address: RowAddress,
    /// The most precise distance that is known.
    pub distance: Estimate,
    /// The distance by which a search ranks its hits while it probes.
    pub rescored: Estimate,
    pub scanned: Estimate,
    pub list: Cluster,
    pub sublist: Option<Cluster>,
}

impl SurveyedRow {
    /// Any threshold finds such rows, so they would inflate the measured recall.
    pub fn is_copy_of_query(&self) -> bool {
        self.distance.value == 0.0
    }
}

/// A list or a sublist that stands for `count` at similar distances.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct SampledCluster<T> {
    pub cluster: Cluster,
    pub count: f32,
    pub details: T,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ListSize {
    pub partition: u32,
    pub row_count: u32,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Survey {
    pub rows: Vec<SurveyedRow>,
    pub lists: Vec<SampledCluster<ListSize>>,
    /// Each with its list.
    pub sublists: Vec<SampledCluster<Cluster>>,
}

impl Survey {
    pub fn merge_survey(&mut self, other: &Self) {
        self.rows.extend(&other.rows);
        self.lists.extend(&other.lists);
        self.sublists.extend(&other.sublists);
    }

    /// Returns whether more rows than the survey holds may be among the nearest.
    pub fn is_truncated(&self) -> bool {
        self.rows.len() == MAX_CANDIDATE_COUNT
    }

    /// Bounds the survey's size.
    pub fn reduce_size(&mut self) {
        sample_clusters(&mut self.lists);
        sample_clusters(&mut self.sublists);
        self.rows
            .sort_by(|a, b| a.rescored.value.total_cmp(&b.rescored.value));
        if let Some(&last) = self.rows.get(NEIGHBOR_COUNT - 1) {
            let is_near = |it: Estimate| it.add_deviations(-DEVIATION_COUNT) <= last.rescored.value;
            self.rows.retain(|row| is_near(row.rescored));
        }
        self.rows.truncate(MAX_CANDIDATE_COUNT);
    }
}

/// Replaces neighboring clusters by one of them, which is drawn in proportion to its count. The
/// total count of any subset thus stays unbiased.
fn sample_clusters<T: Copy>(clusters: &mut Vec<SampledCluster<T>>) {
    clusters.sort_by(|a, b| a.cluster.distance.total_cmp(&b.cluster.distance));
    let mut preceding_count = 0.0;
    clusters.dedup_by(|next, kept| {
        let count = kept.count + next.count;
        if count > SAMPLE_RESOLUTION * preceding_count {
            preceding_count += kept.count;
            return false;
        }
        let seed = [next.cluster.distance, kept.cluster.distance, count];
        let hash = twox_hash::XxHash3_64::oneshot(bytemuck::bytes_of(&seed));
        if (hash as f32 / u64::MAX as f32) * count < next.count {
            *kept = *next;
        }
        kept.count = count;
        true
    });
}

/// Scans whole lists of one file for one query.
pub struct Surveyor<'a> {
    scanner: Scanner<'a>,
    survey: Survey,
}

impl<'a> Surveyor<'a> {
    pub fn new(query: &'a PreparedQuery<'a>, context: &'a dyn SearchContext) -> Self {
        let mut scanner = Scanner::new(query, NEIGHBOR_COUNT, f32::INFINITY, context);
        scanner.set_thresholds(&Thresholds {
            scan_deviations: DEVIATION_COUNT,
            extension_deviations: DEVIATION_COUNT,
            ..Thresholds::EXHAUSTIVE
        });
        scanner.pool.max_row_count = MAX_POOL_ROW_COUNT;
        let survey = Survey::default();
        Self { scanner, survey }
    }

    pub fn add_list(&mut self, file: &'a OpenFile<'a>, list: &'a List) -> Result<()> {
        let (scanner, survey) = (&mut self.scanner, &mut self.survey);
        let index = scanner.open_list(file, list, 1.0, None);
        let list_cluster = scanner.lists[index as usize].get_cluster();
        survey.lists.push(SampledCluster {
            cluster: list_cluster,
            count: 1.0,
            details: ListSize {
                partition: list.partition,
                row_count: list.row_count,
            },
        });
        for cluster in list_sublists(scanner, index)? {
            survey.sublists.push(SampledCluster {
                cluster,
                count: 1.0,
                details: list_cluster,
            });
        }
        if survey.lists.len() + survey.sublists.len() > 512 {
            survey.reduce_size();
        }
        if scanner.can_have_hits(index) {
            scanner.queue_list(index)?;
        }
        scanner.scan_queued_rows()
    }

    /// Omits the query's own row, at `query_address`.
    pub fn finish(mut self, query_address: RowAddress) -> Result<Survey> {
        self.scanner.rescore_deferred()?;
        let mut neighbors = self.scanner.pool.take_neighbors();
        neighbors.retain(|neighbor| neighbor.address != query_address);
        neighbors.sort_by_key(|neighbor| neighbor.candidate.list);
        for neighbors in neighbors.chunk_by(|a, b| a.candidate.list == b.candidate.list) {
            let index = neighbors[0].candidate.list;
            let sublists = list_sublists(&mut self.scanner, index)?;
            let list = &self.scanner.lists[index as usize];
            for neighbor in neighbors {
                let sublist = list.list.find_sublist(neighbor.candidate.row);
                self.survey.rows.push(SurveyedRow {
                    address: neighbor.address,
                    distance: neighbor.distance,
                    rescored: neighbor.distance,
                    scanned: Estimate {
                        value: self.scanner.get_scan_estimate(&neighbor.candidate),
                        deviation: neighbor.candidate.scale * list.unit_deviation,
                    },
                    list: list.get_cluster(),
                    sublist: sublists.get(sublist as usize).copied(),
                });
            }
        }
        self.survey.reduce_size();
        Ok(self.survey)
    }
}

/// Returns the sublists of a list that is open in `scanner`.
fn list_sublists(scanner: &mut Scanner<'_>, list: u32) -> Result<Vec<Cluster>> {
    let mut scores = SublistScores::default();
    if scanner.lists[list as usize].list.sublist_count > 0 {
        score_sublists(scanner, &[list], &mut scores)?;
    }
    let radii = scores.squared_radii.into_iter().map(f32::sqrt);
    let clusters = scores.distances.into_iter().zip(radii);
    Ok(clusters
        .map(|(distance, radius)| Cluster { distance, radius })
        .collect())
}
