//! Stores the query tier's sample of query vectors among a build's intermediate files.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use stagedex_core::{FileRef, IndexKind, IndexSpec, Result, codec};
use stagedex_table::TableLayout;

use crate::protocol::INTERMEDIATE_FILE_PREFIX;
use crate::term::Term;
use crate::{BuildScope, LoggedBuild};

/// After this long, the build is planned without the sample.
const SAMPLE_TIMEOUT: Duration = Duration::from_secs(2);

/// The file of each column that had queries.
pub(crate) type QuerySamples = BTreeMap<String, FileRef>;

pub(crate) async fn store_query_samples(
    term: &Term,
    scope: &BuildScope,
    incarnation: u64,
    columns: Vec<&str>,
) -> QuerySamples {
    let mut samples = Vec::new();
    for (index, column) in columns.into_iter().enumerate() {
        // Each leader samples once, so no path is written twice.
        let name = format!(
            "{INTERMEDIATE_FILE_PREFIX}query-sample-{}-{index}",
            term.epoch
        );
        let path = TableLayout::new(&scope.table).get_file_path(scope.transaction, &name);
        let store_sample = async move {
            let vectors = term
                .options
                .publisher
                .sample_queries(&scope.table, incarnation, column)
                .await;
            if vectors.is_empty() {
                return Result::<_>::Ok(None);
            }
            let file = term
                .store
                .write_file(&path, vec![codec::encode(&vectors)])
                .await?;
            Ok(Some((column.to_owned(), file)))
        };
        samples.push(
            term.environment
                .timeout(SAMPLE_TIMEOUT, store_sample)
                .boxed(),
        );
    }
    let results = join_all(samples).await;
    if !results.iter().all(|result| matches!(result, Some(Ok(_)))) {
        tracing::warn!(
            table = scope.table,
            "cannot store the sample of queries; building without it"
        );
    }
    results
        .into_iter()
        .filter_map(|result| result?.ok()?)
        .collect()
}

/// Returns the columns of those vector indexes of `specs` that `logged` has not planned.
pub(crate) fn list_unplanned_columns<'a>(
    specs: impl IntoIterator<Item = &'a Arc<IndexSpec>>,
    logged: &LoggedBuild,
) -> Vec<&'a str> {
    let is_planned = |name: &str| logged.list_jobs().any(|job| job.plan.spec.name == name);
    let columns = specs.into_iter().filter_map(|spec| match &spec.kind {
        IndexKind::Vector { column, .. } if !is_planned(&spec.name) => Some(column.as_str()),
        _ => None,
    });
    Vec::from_iter(BTreeSet::from_iter(columns))
}
