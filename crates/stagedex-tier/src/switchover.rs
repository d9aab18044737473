//! Keeps the version before a rebuild loaded until no `bounded` query uses it.
//!
//! Queries move to a new version when their node has read the head, which is later than the
//! leader's push. A node without room for both versions must not unload the old one before that.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use stagedex_table::MAX_STALENESS;

use crate::backend::Backend;
use crate::catalog::{View, has_rebuilt_index};
use crate::load_plan::DemandKey;
use crate::loader::DemandProgress;
use crate::ownership::TierView;

/// The tables whose committed view is held back, with the end of that once the head has been read.
#[derive(Default)]
pub(crate) struct Switchovers(BTreeMap<Arc<str>, Option<Duration>>);

/// Whether `new` is a later version that has replaced an index of `old`.
fn replaces_index<B: Backend>(new: &View<B>, old: &View<B>) -> bool {
    let (new, old) = (&new.manifest, &old.manifest);
    new.version > old.version
        && new.version.incarnation == old.version.incarnation
        && has_rebuilt_index(new, old)
}

impl Switchovers {
    /// Gives `tier` the committed views of `previous` that must stay. `progress` is that of `previous`.
    pub fn retain_served_views<B: Backend>(
        &mut self,
        tier: &mut TierView<B>,
        previous: &TierView<B>,
        progress: &BTreeMap<DemandKey, DemandProgress>,
        now: Duration,
    ) {
        let deadlines = std::mem::take(&mut self.0);
        for table in previous.assignment.tables.iter().filter(|it| it.is_queried) {
            let name = &table.name;
            let served = previous
                .tables
                .get(name)
                .and_then(|it| it.committed.as_ref());
            let (Some(served), Some(views)) = (served, tier.tables.get_mut(name)) else {
                continue;
            };
            let is_rebuilt =
                |view: &Option<Arc<View<B>>>| view.iter().any(|it| replaces_index(it, served));
            // The end of a resharding lets other nodes unload the old layout too.
            let needs_room = || {
                let mut demands = progress.iter().filter(|(key, _)| key.shard.table == *name);
                table.resharding.is_some()
                    || demands.any(|(_, it)| it.missing_bytes > 0 || it.is_spilled)
            };
            if !is_rebuilt(&views.committed) || !(deadlines.contains_key(name) || needs_room()) {
                continue;
            }
            let deadline = deadlines.get(name).copied().flatten();
            let deadline = deadline.or(is_rebuilt(&views.confirmed).then_some(now + MAX_STALENESS));
            if deadline.is_none_or(|time| now < time) {
                self.0.insert(name.clone(), deadline);
                views.hold_back_commit(served.clone());
            }
        }
    }
}
