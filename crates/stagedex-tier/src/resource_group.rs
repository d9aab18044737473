//! The resources of a shard, in groups that views share. See `journal/incremental-load-plan.md`.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use crate::assignment::ShardSize;
use crate::backend::{Resource, ResourceKind};

pub(crate) type ResourceGroups<S> = Arc<[Arc<ResourceGroup<S>>]>;

/// Either all of its resources are of [`ResourceKind::Column`], or none is.
pub(crate) struct ResourceGroup<S> {
    pub is_column: bool,
    pub resources: Vec<Arc<Resource<S>>>,
    /// As part of a committed version.
    pub size: ShardSize,
}

impl<S> ResourceGroup<S> {
    fn new(is_column: bool, resources: Vec<Resource<S>>) -> Self {
        let add_size = |size, resource: &Resource<S>| size + resource.get_size(false);
        Self {
            is_column,
            size: resources.iter().fold(ShardSize::default(), add_size),
            resources: resources.into_iter().map(Arc::new).collect(),
        }
    }
}

impl<S> Resource<S> {
    fn get_size(&self, is_announced: bool) -> ShardSize {
        let is_staged = is_announced && self.spill_bytes.is_some();
        ShardSize {
            memory_bytes: self.memory_bytes,
            staged_bytes: if is_staged { self.memory_bytes } else { 0 },
            range_bytes: self.range_bytes,
        }
    }
}

/// Returns what searches need of one shard in all `views`. Each has a flag that is true if it is
/// announced, and the committed view is first.
pub(crate) fn measure_shard<S>(views: &[(bool, &ResourceGroups<S>)]) -> ShardSize {
    let mut view_counts = foldhash::HashMap::<_, usize>::default();
    for group in views.iter().flat_map(|(_, groups)| groups.iter()) {
        *view_counts.entry(Arc::as_ptr(group)).or_default() += 1;
    }
    let (mut size, mut ids) = (ShardSize::default(), foldhash::HashSet::default());
    for (index, &(is_announced, groups)) in views.iter().enumerate() {
        for group in groups.iter().filter(|group| !group.is_column) {
            if views[0].0 || view_counts[&Arc::as_ptr(group)] < views.len() {
                let resources = group.resources.iter().filter(|it| ids.insert(it.id));
                size = resources.fold(size, |size, it| size + it.get_size(is_announced));
            } else if index == 0 {
                size = size + group.size;
            }
        }
    }
    size
}

/// The groups that the views of one table hold, by their keys.
pub(crate) struct GroupCache<S> {
    groups: BTreeMap<u128, Vec<Weak<ResourceGroup<S>>>>,
    /// The length of `groups` after the last removal of unused entries.
    pruned_length: usize,
}

impl<S> Default for GroupCache<S> {
    fn default() -> Self {
        Self {
            groups: BTreeMap::new(),
            pruned_length: 0,
        }
    }
}

impl<S> GroupCache<S> {
    /// Returns the groups that `add_groups` adds to the list.
    pub fn collect_groups(
        &mut self,
        add_groups: impl FnOnce(&mut ResourceList<'_, S>),
    ) -> ResourceGroups<S> {
        if self.groups.len() > 2 * self.pruned_length {
            let is_used = |it: &Weak<_>| it.strong_count() > 0;
            self.groups.retain(|_, groups| groups.iter().any(is_used));
            self.pruned_length = self.groups.len();
        }
        let mut list = ResourceList {
            cache: self,
            groups: Vec::new(),
        };
        add_groups(&mut list);
        list.groups.into()
    }
}

/// Receives the resources of one shard from [`crate::Backend::list_resources`].
pub struct ResourceList<'a, S> {
    cache: &'a mut GroupCache<S>,
    groups: Vec<Arc<ResourceGroup<S>>>,
}

impl<S> ResourceList<'_, S> {
    /// Calls `create_resources` unless a view of the table holds the group `key`, which must therefore
    /// determine the resources. A resource should be in only one group of a shard.
    pub fn add_group(
        &mut self,
        key: Option<u128>,
        create_resources: impl FnOnce() -> Vec<Resource<S>>,
    ) {
        let cached = key.and_then(|key| self.cache.groups.get(&key));
        let cached: Option<Vec<_>> = cached.and_then(|it| it.iter().map(Weak::upgrade).collect());
        self.groups.extend(cached.unwrap_or_else(|| {
            let resources = create_resources().into_iter();
            let (columns, others) = resources.partition(|it| it.kind == ResourceKind::Column);
            let groups = [
                ResourceGroup::new(false, others),
                ResourceGroup::new(true, columns),
            ];
            let groups = groups.into_iter().filter(|it| !it.resources.is_empty());
            let groups = Vec::from_iter(groups.map(Arc::new));
            if let Some(key) = key {
                let references = groups.iter().map(Arc::downgrade).collect();
                self.cache.groups.insert(key, references);
            }
            groups
        }));
    }
}
