//! State that the concurrent requests of one table share.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

/// One `T` for each table that has a request. Clones share them.
pub(crate) struct TableStates<T>(Arc<Mutex<BTreeMap<String, Weak<T>>>>);

impl<T> Default for TableStates<T> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<T> Clone for TableStates<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<T> TableStates<T> {
    pub fn get_or_create(&self, table: &str, create: impl FnOnce() -> T) -> Arc<T> {
        let mut states = self.0.lock();
        let existing = states.get(table).and_then(Weak::upgrade);
        existing.unwrap_or_else(|| {
            states.retain(|_, state| state.strong_count() > 0);
            let state = Arc::new(create());
            states.insert(table.into(), Arc::downgrade(&state));
            state
        })
    }
}
