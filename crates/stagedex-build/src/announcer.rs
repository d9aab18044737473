//! Keeps the query tier informed of what one build is going to commit.

use std::time::Duration;

use stagedex_core::Result;
use stagedex_table::{Change, Publication, TransactionState};

use crate::BuildScope;
use crate::term::Term;

/// The shortest time between two announcements, each of which lists all files so far.
pub(crate) const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(100);
const CAPACITY_CHECK_INTERVAL: Duration = Duration::from_millis(250);

pub(crate) struct Announcer<'a> {
    term: &'a Term,
    scope: &'a BuildScope,
    publication: Option<Box<dyn Publication>>,
    announced_change: Option<Change>,
    /// The end of `max_publish_wait`, which all waits of the build share. A wait for capacity restarts it.
    deadline: Option<Duration>,
    is_staged: bool,
}

impl<'a> Announcer<'a> {
    pub fn new(term: &'a Term, scope: &'a BuildScope) -> Self {
        Self {
            term,
            scope,
            publication: None,
            announced_change: None,
            deadline: None,
            is_staged: false,
        }
    }

    fn get_publication(&mut self) -> &dyn Publication {
        let (publisher, scope) = (&self.term.options.publisher, self.scope);
        let start = || {
            let publication = publisher.start_publication(&scope.table, scope.transaction);
            publication.defer_displacement();
            publication
        };
        let publication = &**self.publication.get_or_insert_with(start);
        publication.set_staged(self.is_staged);
        publication
    }

    /// See [`Publication::set_staged`]. It also restarts `max_publish_wait`.
    pub fn set_staged(&mut self, is_staged: bool) {
        (self.is_staged, self.deadline) = (is_staged, None);
    }

    pub fn announce_change(&mut self, change: Change) {
        if self.announced_change.as_ref() != Some(&change) {
            self.announced_change = Some(change.clone());
            self.get_publication().announce_change(change);
        }
    }

    pub fn withdraw_announcement(&mut self) {
        (self.publication, self.announced_change) = (None, None);
    }

    /// Waits until the query tier can serve `change`. Fails only with `DamagedFile`.
    pub async fn prepare_change(&mut self, change: Change) -> Result<()> {
        let Term {
            environment,
            options,
            ..
        } = self.term;
        let (now, timeout) = (environment.now(), options.settings.max_publish_wait);
        self.announced_change = None;
        self.get_publication();
        let deadline = self.deadline.get_or_insert(now + timeout);
        let publication = self
            .publication
            .as_ref()
            .expect("get_publication has started it");
        let mut preparation = publication.prepare_change(change);
        if now < *deadline {
            let BuildScope { table, transaction } = self.scope;
            loop {
                if options
                    .publisher
                    .describe_capacity_wait(table, *transaction)
                    .is_some()
                {
                    *deadline = environment.now() + timeout;
                }
                if let Some(result) = environment
                    .timeout(CAPACITY_CHECK_INTERVAL, &mut preparation)
                    .await
                {
                    return result;
                }
            }
        }
        environment
            .timeout(ANNOUNCEMENT_INTERVAL, preparation)
            .await
            .unwrap_or(Ok(()))
    }

    /// Reports the outcome of the closed build: its version, or the withdrawal of its announcement.
    pub async fn report_outcome(self) {
        let Some(publication) = self.publication else {
            return;
        };
        let BuildScope { table, transaction } = self.scope;
        let state = self.term.get_table(table);
        let mut recent_outcomes = state.iter().flat_map(|state| &state.head.recent_outcomes);
        let state = match recent_outcomes.find(|outcome| outcome.transaction.id == *transaction) {
            Some(outcome) => Ok(TransactionState::Closed(outcome.clone())),
            None => self.term.leader.get_transaction(table, *transaction).await,
        };
        if let Ok(TransactionState::Closed(outcome)) = state
            && let Ok(committed) = outcome.result
        {
            publication.record_commit(committed.version);
        }
    }
}
