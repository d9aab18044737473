//! Listings of a range of paths. The pages of one listing are serial, and ranges can run concurrently.

use futures::TryStreamExt;
use futures::future::try_join_all;
use object_store::ObjectMeta;
use stagedex_core::Result;

use super::KEYS_PER_REQUEST;
use crate::retry::LARGE_REQUEST_TIMEOUT;
use crate::{ObjectInfo, Store};

/// A store need not list in order. A listing ends after this many paths beyond its range, if all of
/// its paths were in order.
const ORDER_CHECK_COUNT: usize = 32;

/// The paths of one endpoint that follow `offset`, up to and including `last_path`.
#[derive(Clone, Copy, Default)]
pub(super) struct ListingRange<'a> {
    pub endpoint_index: usize,
    pub offset: Option<&'a str>,
    pub last_path: Option<&'a str>,
}

impl Store {
    /// Like [`Self::list`], for only the objects whose path `is_selected`. It lists the ranges between
    /// `split_paths`, which are in ascending order, concurrently.
    pub async fn list_selected(
        &self,
        directory: &str,
        split_paths: &[String],
        is_selected: &(dyn Fn(&str) -> bool + Sync),
    ) -> Result<Vec<ObjectInfo>> {
        let select = |metadata: &ObjectMeta| {
            is_selected(self.strip_prefix(&metadata.location))
                .then(|| self.describe_object(metadata))
        };
        let get_path = |index: usize| split_paths.get(index).map(String::as_str);
        let mut listings = Vec::new();
        for endpoint_index in 0..self.shared.endpoints.len() {
            for index in 0..=split_paths.len() {
                let range = ListingRange {
                    endpoint_index,
                    offset: index.checked_sub(1).and_then(get_path),
                    last_path: get_path(index),
                };
                listings.push(self.select_range(directory, range, usize::MAX, &select));
            }
        }
        let mut objects = Vec::from_iter(try_join_all(listings).await?.into_iter().flatten());
        objects.sort_unstable_by(|left, right| left.path.cmp(&right.path));
        Ok(objects)
    }

    /// Lists what `select` keeps of `range`, and stops early once that is more than `max_count` objects.
    pub(super) async fn select_range<T>(
        &self,
        directory: &str,
        range: ListingRange<'_>,
        max_count: usize,
        select: &(dyn Fn(&ObjectMeta) -> Option<T> + Sync),
    ) -> Result<Vec<T>> {
        let key = &self.parse_key(directory)?;
        let offset = &range.offset.map(|it| self.parse_key(it)).transpose()?;
        let endpoint = &self.shared.endpoints[range.endpoint_index];
        let is_in_range = |metadata: &&ObjectMeta| {
            (range.last_path).is_none_or(|last| self.strip_prefix(&metadata.location) <= last)
        };
        let attempt = |timeout| async move {
            let mut pages = endpoint.list_object_pages(key, offset.as_ref());
            let (mut objects, mut listed_count, mut excess_count) = (Vec::new(), 0, 0);
            let (mut is_ordered, mut previous_key) = (true, None);
            while objects.len() <= max_count && !(is_ordered && excess_count >= ORDER_CHECK_COUNT) {
                let Some(mut page) = self.await_response(timeout, pages.try_next()).await? else {
                    break;
                };
                objects.extend(page.iter().filter(is_in_range).filter_map(select));
                listed_count += page.len();
                excess_count += page.iter().filter(|it| !is_in_range(it)).count();
                let keys = previous_key
                    .iter()
                    .chain(page.iter().map(|it| &it.location));
                is_ordered &= keys.is_sorted();
                previous_key = page.pop().map(|it| it.location).or(previous_key);
            }
            let page_count = listed_count.div_ceil(KEYS_PER_REQUEST).max(1);
            self.counters.list_count.add(page_count);
            Ok(objects)
        };
        let objects = self.retry(LARGE_REQUEST_TIMEOUT, attempt).await;
        objects.map_err(|failure| failure.into_error("list", directory))
    }
}
