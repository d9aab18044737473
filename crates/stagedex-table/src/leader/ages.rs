//! Lower bounds of the ages of objects, for retention and the orphan timeout.
//!
//! The time for which this leader has seen an object unchanged needs no wall clock, but restarts with
//! each leader. Timestamps survive a change of leader, but a clock can step. So an object is old if
//! this leader has seen it for long enough, or if both the store's clock and the leaders' say so.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use stagedex_core::{Result, SharedEnvironment};
use stagedex_storage::{ObjectInfo, Store};

#[derive(Clone, Copy)]
struct ListedObject {
    /// On the store's clock.
    modified_time: Duration,
    /// The monotonic time at which the first listing with this `modified_time` had returned.
    first_listed_time: Duration,
}

/// Whether `age` lies between `start` and `end`, for an object that is stamped `modified_time`.
fn has_elapsed(modified_time: Duration, start: Duration, end: Duration, age: Duration) -> bool {
    // A whole number of seconds may have been rounded down.
    let rounding = Duration::from_secs((modified_time.subsec_nanos() == 0).into());
    end.saturating_sub(start + rounding) >= age
}

/// A leader's wall clock, without its forward steps since the start of the term.
pub(super) struct LeaderClock {
    environment: SharedEnvironment,
    start_time: Duration,
    start_unix_time: Duration,
}

impl LeaderClock {
    pub fn new(environment: SharedEnvironment) -> Self {
        Self {
            start_unix_time: environment.get_unix_time(),
            start_time: environment.now(),
            environment,
        }
    }

    /// Whether `age` has elapsed since `write_time`, which any leader took from its wall clock.
    pub fn has_elapsed(&self, write_time: Duration, age: Duration) -> bool {
        let steady_time = self.start_unix_time + (self.environment.now() - self.start_time);
        let now = steady_time.min(self.environment.get_unix_time());
        now.saturating_sub(write_time) >= age
    }
}

/// Whether the object at `path` exists, and is older than `age` on the store's clock.
pub(super) async fn is_object_older(store: &Store, path: &str, age: Duration) -> Result<bool> {
    let (object, mut ages) = (store.get_object_info(path).await?, ObjectAges::default());
    ages.record_listing(object.iter(), Duration::ZERO..Duration::ZERO);
    ages.is_older(store, path, age).await
}

/// The objects of the latest listing.
#[derive(Default)]
pub(super) struct ObjectAges {
    objects: BTreeMap<String, ListedObject>,
    listing_start_time: Duration,
}

impl ObjectAges {
    /// Replaces the listing with `objects`, which were listed within the monotonic `interval`.
    pub fn record_listing<'a>(
        &mut self,
        objects: impl Iterator<Item = &'a ObjectInfo>,
        interval: Range<Duration>,
    ) {
        let objects = objects.map(|object| {
            let previous = self.objects.get(&object.path).copied();
            let unchanged = previous.filter(|listed| listed.modified_time == object.modified_time);
            let listed = unchanged.unwrap_or(ListedObject {
                modified_time: object.modified_time,
                first_listed_time: interval.end,
            });
            (object.path.clone(), listed)
        });
        self.objects = objects.collect();
        self.listing_start_time = interval.start;
    }

    pub fn is_listed(&self, path: &str) -> bool {
        self.objects.contains_key(path)
    }

    /// Whether this leader has seen the object unchanged for `age`.
    pub fn was_listed_for(&self, path: &str, age: Duration) -> bool {
        self.objects.get(path).is_some_and(|object| {
            let (start, end) = (object.first_listed_time, self.listing_start_time);
            has_elapsed(object.modified_time, start, end, age)
        })
    }

    /// Whether this leader has seen the object for `age`, or the store's clock shows that age. An object
    /// that the listing missed counts as new.
    pub async fn is_older(&self, store: &Store, path: &str, age: Duration) -> Result<bool> {
        self.check_age(store, path, age, false).await
    }

    /// Like [`Self::is_older`], but also true if the store's clock cannot tell, because it has stepped
    /// back to more than `age` before the object's timestamp. It must decide no deletion.
    pub async fn may_be_older(&self, store: &Store, path: &str, age: Duration) -> Result<bool> {
        self.check_age(store, path, age, true).await
    }

    async fn check_age(
        &self,
        store: &Store,
        path: &str,
        age: Duration,
        is_old_after_step: bool,
    ) -> Result<bool> {
        let Some(object) = self.objects.get(path).filter(|_| !age.is_zero()) else {
            return Ok(age.is_zero());
        };
        if self.was_listed_for(path, age) {
            return Ok(true);
        }
        let is_old = async |modified_time| {
            let store_time = store.get_store_time(path).await?;
            let has_stepped_back = store_time.saturating_add(age) < modified_time;
            Result::Ok(
                has_elapsed(modified_time, modified_time, store_time, age)
                    || (is_old_after_step && has_stepped_back),
            )
        };
        if !is_old(object.modified_time).await? {
            return Ok(false);
        }
        // Timestamps have no checksum, so other responses must confirm both.
        match store.get_object_info(path).await? {
            Some(current) => is_old(current.modified_time.max(object.modified_time)).await,
            None => Ok(false),
        }
    }
}
