//! The metrics of tables and builds. Only the leader exports them, so no series is duplicated.

use std::fmt;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeGaugeValue, EncodeMetric};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use stagedex_build::{AttemptTotals, Coordinator, TableStatistics};
use stagedex_search::find_calibration;
use stagedex_table::{Index, Manifest};
use stagedex_vector::Calibration;

type TableGauge = (
    &'static str,
    &'static str,
    fn(&TableStatistics) -> Option<f64>,
);

type IndexGauge = (&'static str, &'static str, fn(&Manifest, &Index) -> u64);

type RecallGauge = (&'static str, &'static str, fn(Calibration) -> Option<f32>);

const RECALL_GAUGES: [RecallGauge; 3] = [
    (
        "index_target_recall",
        "The recall@10 for which the vector index was calibrated",
        |it| Some(it.target_recall),
    ),
    (
        "index_measured_recall",
        "The recall@10 that its build measured on held-out rows",
        |it| it.recall,
    ),
    (
        "index_measured_query_recall",
        "The recall@10 that its build measured on sampled queries",
        |it| Some(it.sampled_queries?.recall),
    ),
];

const TABLE_GAUGES: [TableGauge; 8] = [
    ("table_version", "The latest version", |table| {
        Some(table.manifest.as_ref()?.version.number as f64)
    }),
    ("table_rows", "Live rows", |table| {
        Some(table.manifest.as_ref()?.count_live_rows() as f64)
    }),
    ("running_builds", "Builds, with auto_index", |table| {
        table
            .manifest
            .as_ref()
            .map(|_| table.build_idle_times.len() as f64)
    }),
    (
        "build_idle_seconds",
        "The longest time for which a running build has completed no task",
        |table| Some(table.build_idle_times.iter().max()?.as_secs_f64()),
    ),
    (
        "last_build_failed",
        "1 if a build of indexes failed, and no later one committed",
        |table| table.has_build_failed.map(f64::from),
    ),
    (
        "last_import_failed",
        "1 if an import failed, and no later one committed",
        |table| table.has_import_failed.map(f64::from),
    ),
    (
        "orphan_age_seconds",
        "An upper bound: the time since the last complete cleanup pass began",
        |table| Some(table.max_orphan_age.as_secs_f64()),
    ),
    (
        "undeleted_orphans",
        "The objects that the store did not delete in the last cleanup pass",
        |table| Some(table.undeleted_orphan_count as f64),
    ),
];

const INDEX_GAUGES: [IndexGauge; 2] = [
    (
        "unindexed_rows",
        "Live rows that the index does not cover",
        |manifest, index| {
            let fragments = manifest.list_uncovered_fragments(index);
            fragments.iter().map(|f| f.count_live_rows()).sum()
        },
    ),
    (
        "index_build_number",
        "The number with which the index's build_id starts",
        |_, index| index.build_id.number,
    ),
];

pub(super) struct LeaderCollector(pub Coordinator);

impl fmt::Debug for LeaderCollector {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("LeaderCollector")
    }
}

impl Collector for LeaderCollector {
    fn encode(&self, mut encoder: DescriptorEncoder<'_>) -> fmt::Result {
        let Ok(statistics) = self.0.get_statistics() else {
            return Ok(());
        };
        for (name, help, get_value) in TABLE_GAUGES {
            let mut family = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
            for table in &statistics.tables {
                if let Some(value) = get_value(table) {
                    let labels = [("table", table.name.as_str())];
                    ConstGauge::new(value).encode(family.encode_family(&labels)?)?;
                }
            }
        }
        let tables = &statistics.tables;
        for (name, help, get_value) in INDEX_GAUGES {
            encode_index_gauge(&mut encoder, name, help, tables, |manifest, index| {
                Some(get_value(manifest, index) as i64)
            })?;
        }
        for (name, help, get_value) in RECALL_GAUGES {
            encode_index_gauge(&mut encoder, name, help, tables, |_, index| {
                get_value(find_calibration(index)?)
            })?;
        }
        encode_attempts(&mut encoder, statistics.attempts)
    }
}

fn encode_index_gauge<T: EncodeGaugeValue>(
    encoder: &mut DescriptorEncoder<'_>,
    name: &str,
    help: &str,
    tables: &[TableStatistics],
    get_value: impl Fn(&Manifest, &Index) -> Option<T>,
) -> fmt::Result {
    let mut family = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
    for TableStatistics { name, manifest, .. } in tables {
        let Some(manifest) = manifest else { continue };
        for index in manifest.indexes.iter() {
            let Some(value) = get_value(manifest, index) else {
                continue;
            };
            let labels = [("table", name.as_str()), ("index", &index.spec.name)];
            ConstGauge::new(value).encode(family.encode_family(&labels)?)?;
        }
    }
    Ok(())
}

fn encode_attempts(encoder: &mut DescriptorEncoder<'_>, totals: AttemptTotals) -> fmt::Result {
    let help = "Task attempts that have ended";
    let mut family = encoder.encode_descriptor("attempts", help, None, MetricType::Counter)?;
    for (outcome, count) in [
        ("accepted", totals.accepted_count),
        ("cancelled", totals.cancelled_count),
        ("lost", totals.lost_count),
        ("failed", totals.failed_count),
    ] {
        ConstCounter::new(count).encode(family.encode_family(&[("outcome", outcome)])?)?;
    }
    Ok(())
}
