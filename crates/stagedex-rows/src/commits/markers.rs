//! The names that show a directory's files to differ from the rows that their writer committed.

use std::sync::LazyLock;

use regex::bytes::{RegexSet, RegexSetBuilder};
use stagedex_core::{Error, Result};

#[derive(Clone, Copy, PartialEq)]
enum MarkerKind {
    /// A log or a catalog decides which of the files hold the table's current rows.
    TableFormat,
    /// A directory that a job removes when it has published all of its files. `_SUCCESS` beside it
    /// proves nothing, because a job that appends leaves that of the previous job in place.
    JobStaging,
}

struct Marker {
    kind: MarkerKind,
    writer: &'static str,
    /// Matches the first segments of a path, relative to the directory that the marker applies to.
    pattern: &'static str,
    /// The start of such paths. `None` if the marker is in the path of the data files themselves.
    prefix: Option<&'static str>,
}

const MARKERS: [Marker; 12] = [
    Marker {
        kind: MarkerKind::TableFormat,
        writer: "Delta Lake",
        pattern: "_delta_log",
        prefix: Some("_delta_log/"),
    },
    Marker {
        kind: MarkerKind::TableFormat,
        writer: "Hudi",
        pattern: r"\.hoodie",
        prefix: Some(".hoodie/"),
    },
    // Each partition has this file, also one that was copied or whose parents cannot be listed.
    Marker {
        kind: MarkerKind::TableFormat,
        writer: "Hudi",
        pattern: r"\.hoodie_partition_metadata(?:\.\w+)?",
        prefix: Some(".hoodie_partition_metadata"),
    },
    Marker {
        kind: MarkerKind::TableFormat,
        writer: "Spark Structured Streaming",
        pattern: "_spark_metadata",
        prefix: Some("_spark_metadata/"),
    },
    // Ordinary directories are named `metadata` too. Manifests count, since they can fill a listing.
    Marker {
        kind: MarkerKind::TableFormat,
        writer: "Iceberg",
        pattern: concat!(
            r"metadata/(?:(?:v\d+|\d{5,}-[-0-9a-f]{36})(?:\.gz)?\.metadata\.json(?:\.gz)?",
            r"|(?:snap-\d+-\d+-[-0-9a-f]{36}|[-0-9a-f]{36}-m\d+)\.avro|version-hint\.text)",
        ),
        prefix: Some("metadata/"),
    },
    // Write ids are padded to 7 digits, and those of a converted table start at 10000001. Any other
    // name with 8, such as `base_20240131`, has a date.
    Marker {
        kind: MarkerKind::TableFormat,
        writer: "Hive ACID",
        pattern: concat!(
            r"(?:base|(?:delete_)?delta_(?:\d|1[0-7])\d{6})_(?:\d|1[0-7])\d{6}",
            r"(?:_\d+)?(?:_v\d+)?|_orc_acid_version"
        ),
        prefix: None,
    },
    Marker {
        kind: MarkerKind::JobStaging,
        writer: "Spark or Hadoop",
        pattern: "_temporary",
        prefix: Some("_temporary/"),
    },
    Marker {
        kind: MarkerKind::JobStaging,
        writer: "Spark",
        pattern: r"\.spark-staging-[^/]+",
        prefix: Some(".spark-staging-"),
    },
    Marker {
        kind: MarkerKind::JobStaging,
        writer: "Hadoop's magic committer",
        pattern: "__magic(?:_job-[^/]+)?",
        prefix: Some("__magic"),
    },
    Marker {
        kind: MarkerKind::JobStaging,
        writer: "Hive",
        pattern: r"\.hive-staging[^/]*",
        prefix: Some(".hive-staging"),
    },
    Marker {
        kind: MarkerKind::JobStaging,
        writer: "Hive's HCatalog",
        pattern: r"_SCRATCH\d[^/]*",
        prefix: Some("_SCRATCH"),
    },
    Marker {
        kind: MarkerKind::JobStaging,
        writer: "Hadoop's DistCp",
        pattern: r"\.distcp\.tmp\.[^/]+",
        prefix: Some(".distcp.tmp."),
    },
];

/// Returns the starts of the markers' paths: those of tables, and with `includes_jobs` those of jobs.
pub(super) fn list_marker_prefixes(includes_jobs: bool) -> impl Iterator<Item = &'static str> {
    let markers = MARKERS.iter();
    markers
        .filter(move |marker| includes_jobs || marker.kind == MarkerKind::TableFormat)
        .filter_map(|marker| marker.prefix)
}

/// Returns where to search next if other paths fill the listing of `prefix`. Each snapshot of an
/// Iceberg table has a manifest list.
pub(super) fn narrow_marker_prefix(prefix: &str) -> Option<&'static str> {
    (prefix == "metadata/").then_some("metadata/snap-")
}

/// Fails if `relative_path` starts with a marker. `directory` precedes it in the error.
pub(super) fn check_markers(directory: &str, relative_path: &str) -> Result<()> {
    static PATTERNS: LazyLock<RegexSet> = LazyLock::new(|| {
        let patterns = MARKERS.map(|marker| format!("^(?:{})(?:/|$)", marker.pattern));
        let patterns = RegexSetBuilder::new(patterns).unicode(false).build();
        patterns.expect("the patterns are valid")
    });
    let Some(index) = PATTERNS
        .matches(relative_path.as_bytes())
        .into_iter()
        .next()
    else {
        return Ok(());
    };
    let Marker { kind, writer, .. } = MARKERS[index];
    let name = relative_path.split('/').next().unwrap_or_default();
    let alternative = match writer {
        "Delta Lake" => ", or import the table's root from an object store",
        "Iceberg" => ", or import the table's current *.metadata.json from an object store",
        _ => "",
    };
    Err(Error::invalid_input(match kind {
        MarkerKind::TableFormat => format!(
            "{directory}{name} marks a table of {writer}, whose files also hold deleted, replaced or \
             uncommitted rows; export its current rows as Parquet first{alternative}"
        ),
        MarkerKind::JobStaging => format!(
            "{directory}{name} marks an uncommitted job of {writer}, so the files may be a part of its \
             output; wait for the job or run it again, or, if it succeeded, delete that directory"
        ),
    }))
}
