//! The tasks of an upserting import. Its `if_greater` compares the values, and no two rows of a key have
//! equal ones.

use std::collections::BTreeSet;
use std::sync::Arc;

use stagedex_build::{Lease, MatchOutput, MatchParameters};
use stagedex_core::{Fragment, Result, RowAddress, TaskOutput, codec};
use stagedex_storage::Store;
use stagedex_table::{ManifestLoader, read_write_history};

use crate::fake_rows::{Row, read_fragment};

async fn read_addressed_rows(
    store: &Store,
    fragments: &[Arc<Fragment>],
) -> Result<Vec<(RowAddress, Row)>> {
    let mut rows = Vec::new();
    for fragment in fragments {
        let live_rows = read_fragment(store, fragment).await?.into_iter();
        rows.extend(live_rows.map(|(offset, row)| (RowAddress::new(fragment.id, offset), row)));
    }
    Ok(rows)
}

async fn read_version(store: &Store, table: &str, number: u64) -> Result<Vec<(RowAddress, Row)>> {
    let versions = read_write_history(store, table, number..=number).await?;
    let loader = ManifestLoader::new(store.clone());
    let manifest = loader.load_manifest(table, &versions[0].0).await?;
    read_addressed_rows(store, &manifest.fragments.to_vec()).await
}

pub(crate) async fn run_match_task(store: &Store, lease: &Lease) -> Result<TaskOutput> {
    let parameters: MatchParameters = codec::decode(&lease.assignment.graph_parameters)?;
    let mut source = read_addressed_rows(store, &parameters.source).await?;
    source.retain(|(address, _)| !parameters.repeated_rows.contains(*address));
    let fragments = Vec::from_iter(lease.assignment.slices.iter().map(|it| it.fragment.clone()));
    let scanned = read_addressed_rows(store, &fragments).await?;
    let mut matched = MatchOutput::default();
    if let Some(recheck) = &parameters.recheck {
        let table = &lease.scope.table;
        let stored = read_version(store, table, parameters.version).await?;
        let mut keys = BTreeSet::from_iter(scanned.iter().map(|(_, row)| row.0));
        if let Some(number) = recheck.previous_version {
            let previous = read_version(store, table, number).await?;
            keys.extend(
                previous
                    .iter()
                    .filter(|it| !stored.contains(it))
                    .map(|(_, row)| row.0),
            );
        }
        source.retain(|(address, row)| {
            keys.contains(&row.0) || recheck.source_rows.contains(*address)
        });
        for (address, (key, value)) in source {
            let rows = stored.iter().filter(|(_, row)| row.0 == key);
            let (source_rows, stored_rows) = match rows.clone().all(|(_, row)| value > row.1) {
                true => (&mut matched.applied, &mut matched.replaced),
                false => (&mut matched.skipped, &mut matched.kept),
            };
            source_rows.insert(address);
            rows.for_each(|(address, _)| stored_rows.insert(*address));
        }
    } else {
        for &(address, (key, value)) in &scanned {
            match source.iter().rfind(|(_, row)| row.0 == key) {
                Some(&(last, _)) if parameters.finds_repeats && address < last => {
                    matched.repeated.insert(address)
                }
                Some(&(last, row)) if !parameters.finds_repeats => match parameters.if_greater {
                    None => matched.replaced.insert(address),
                    Some(_) if row.1 > value => {
                        matched.replaced.insert(address);
                        matched.applied.insert(last);
                    }
                    Some(_) => matched.skipped.insert(last),
                },
                _ => {}
            }
        }
    }
    Ok(TaskOutput {
        metadata: codec::encode(&matched),
        rows: scanned.iter().map(|(address, _)| *address).collect(),
        ..TaskOutput::default()
    })
}
