//! The results of a benchmark, the conditions under which they count, and their text form.

use std::collections::BTreeMap;
use std::fmt;

use bytesize::ByteSize;
use serde::Serialize;
use stagedex_storage::StoreCounters;

use super::MIN_RECALL;
use super::faults::FaultReport;
use super::load::LoadReport;
use super::usage::RoleUsage;
use crate::api::{BuildStatus, BuildTimeline, TableDescription};
use crate::commands::build::format_build;
use crate::commands::output::{format_count, format_size, format_table};
use crate::local_cluster::Role;

#[derive(Debug, Serialize)]
pub(super) struct Report {
    pub row_count: u64,
    pub dimension: usize,
    pub core_count: usize,
    pub load_seconds: f64,
    pub builds: Vec<BuildReport>,
    /// Recall@10 of the final version at default settings; `None` without a vector index.
    pub recall: Option<f64>,
    pub idle_queries: LoadReport,
    pub table: TableDescription,
    /// The checks that failed. The figures count only if there are none.
    pub failures: Vec<String>,
}

#[derive(Debug, Serialize)]
pub(super) struct BuildReport {
    /// From submission until the client learned of the commit.
    pub seconds: f64,
    pub row_count: u64,
    pub appended_row_count: u64,
    pub status: BuildStatus,
    pub timeline: BuildTimeline,
    /// It omits the workers that were killed or paused.
    pub usage: BTreeMap<Role, RoleUsage>,
    /// The store traffic of each stage's tasks, from the same workers as `usage`.
    pub stage_traffic: BTreeMap<String, StoreCounters>,
    pub faults: Vec<FaultReport>,
    pub planned_fault_count: usize,
    pub queries: Option<LoadReport>,
}

impl Report {
    pub fn check_results(&mut self, expected_row_count: u64, memory_limit: Option<ByteSize>) {
        let failures = &mut self.failures;
        if let Some(recall) = self.recall.filter(|&recall| recall < MIN_RECALL) {
            failures.push(format!("recall@10 is {recall:.3}, below {MIN_RECALL}"));
        }
        if self.table.row_count != expected_row_count {
            let row_count = self.table.row_count;
            failures.push(format!(
                "the table has {row_count} rows; expected {expected_row_count}"
            ));
        }
        let loads = self.builds.iter().flat_map(|build| &build.queries);
        for load in loads.chain([&self.idle_queries]) {
            if let Some(error) = &load.first_error {
                failures.push(format!(
                    "{} queries failed, the first with: {error}",
                    load.failed_count
                ));
            }
        }
        for build in &self.builds {
            let workers = build.usage.get(&Role::Worker);
            let peak = ByteSize(workers.map_or(0, |usage| usage.peak_memory_bytes));
            if let Some(limit) = memory_limit.filter(|&limit| peak > limit) {
                failures.push(format!(
                    "a worker used {peak}, above --memory-limit {limit}"
                ));
            }
            let (actual, expected) = (build.faults.len(), build.planned_fault_count);
            if actual < expected {
                failures.push(format!(
                    "the build ended after {actual} of {expected} faults; use more rows"
                ));
            }
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (row_count, dimension) = (format_count(self.row_count), self.dimension);
        writeln!(
            output,
            "\n{row_count} rows x {dimension} dimensions on {} cores, loaded in {:.1} s\n",
            self.core_count, self.load_seconds
        )?;
        for build in &self.builds {
            writeln!(output, "{build}")?;
        }
        for index in &self.table.indexes {
            let (size, indexed) = (
                format_size(index.size_bytes),
                format_count(index.indexed_row_count),
            );
            writeln!(output, "Index {}: {indexed} rows, {size}", index.name)?;
        }
        if let Some(recall) = self.recall {
            writeln!(output, "Recall@10 at default settings: {recall:.3}")?;
        }
        writeln!(output, "Queries when idle: {}", self.idle_queries)?;
        match self.failures.len() {
            0 => write!(
                output,
                "Verified: every row is indexed at most once and reachable"
            ),
            count => write!(output, "Failed checks: {count}"),
        }
    }
}

impl BuildReport {
    fn format_stage_traffic(&self) -> String {
        let rows = self.stage_traffic.iter().map(|(stage, counters)| {
            [
                stage.clone(),
                format_count(counters.get_count),
                format_count(counters.put_count),
                format_count(counters.retry_count),
                format_size(counters.read_bytes),
                format_size(counters.written_bytes),
            ]
        });
        let header = ["STAGE", "GETS", "PUTS", "RETRIES", "READ", "WRITTEN"];
        format_table(&header, rows)
    }
}

impl fmt::Display for BuildReport {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let rows = self.usage.iter().map(|(role, usage)| {
            [
                role.as_str().to_owned(),
                format!("{:.2}", usage.cpu_seconds),
                format_size(usage.peak_memory_bytes),
                format_count(usage.request_count),
                format_size(usage.read_bytes),
                format_size(usage.written_bytes),
            ]
        });
        let header = [
            "ROLE",
            "CORE-SECONDS",
            "PEAK MEMORY",
            "STORE REQUESTS",
            "READ",
            "WRITTEN",
        ];
        writeln!(
            output,
            "{}\n\n{}\n",
            format_build(&self.status),
            format_table(&header, rows)
        )?;
        writeln!(output, "{}\n", self.format_stage_traffic())?;
        for FaultReport {
            action,
            worker_index,
            stage,
        } in &self.faults
        {
            writeln!(
                output,
                "Worker {worker_index} was {action} while it held a {stage} task"
            )?;
        }
        if self.appended_row_count > 0 {
            writeln!(
                output,
                "Rows appended meanwhile: {}",
                format_count(self.appended_row_count)
            )?;
        }
        if let Some(queries) = &self.queries {
            writeln!(output, "Queries during and after the build: {queries}")?;
        }
        let roles = self
            .usage
            .iter()
            .filter(|(role, _)| **role != Role::QueryNode);
        let cpu_seconds: f64 = roles.map(|(_, usage)| usage.cpu_seconds).sum();
        writeln!(
            output,
            "Submission to commit: {:.2} s, {:.1} core-microseconds a row",
            self.seconds,
            cpu_seconds * 1e6 / self.row_count as f64
        )
    }
}

impl fmt::Display for LoadReport {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            output,
            "{} sent, {} failed or wrong; p50 {:.2} ms, p99 {:.2} ms, max {:.2} ms",
            self.query_count, self.failed_count, self.p50_ms, self.p99_ms, self.max_ms
        )
    }
}
