//! The writer's side of the transaction protocol.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join;
use stagedex_core::{Error, ErrorKind, Result, Schema, SharedEnvironment, codec};

use crate::{
    Change, CommitRequest, CommitResponse, Committed, Fingerprint, MAX_STALENESS, OpenRequest,
    OpenTransaction, Operation, Outcome, Rejection, TableClient, TableCommand, TableRequest,
    TableResponse, TransactionId, TransactionStatus, VersionId, validate_table_name,
};

/// Covers a change of leader after a pause of 40 s.
const DEFAULT_RETRY_TIMEOUT: Duration = Duration::from_secs(60);
/// Limits the wait for a paused leader, which accepts a request and does not answer.
pub(crate) const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(10);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(20);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);

/// Typed requests over a [`TableClient`], retried across changes of leader.
///
/// After an `Unavailable` error the outcome is unknown. Delete nothing: cleanup does that.
#[derive(Clone)]
pub struct TransactionClient {
    client: Arc<dyn TableClient>,
    environment: SharedEnvironment,
    retry_timeout: Duration,
}

impl TransactionClient {
    pub fn new(client: Arc<dyn TableClient>, environment: SharedEnvironment) -> Self {
        Self {
            client,
            environment,
            retry_timeout: DEFAULT_RETRY_TIMEOUT,
        }
    }

    /// Sets the time after which no further attempt of a request starts.
    #[must_use]
    pub fn with_retry_timeout(mut self, retry_timeout: Duration) -> Self {
        self.retry_timeout = retry_timeout;
        self
    }

    pub async fn open(&self, table: &str, request: OpenRequest) -> Result<TransactionStatus> {
        let request_id = self.environment.generate_random();
        self.open_with_id(table, request_id, request).await
    }

    /// Like [`Self::open`], but all requests with one `request_id` get the same transaction.
    pub async fn open_with_id(
        &self,
        table: &str,
        request_id: u64,
        request: OpenRequest,
    ) -> Result<TransactionStatus> {
        let command = TableCommand::Open {
            request_id,
            request,
        };
        self.request_status(table, command).await
    }

    /// See [`TableCommand::OpenUncontended`]. If the table is contended, the inner error is a
    /// [`crate::GroupedWrite::fencing_token`].
    pub async fn open_uncontended(
        &self,
        table: &str,
        request: OpenRequest,
    ) -> Result<Result<TransactionStatus, u64>> {
        let command = TableCommand::OpenUncontended {
            request_id: self.environment.generate_random(),
            request,
        };
        match self.send(table, command).await? {
            TableResponse::Status(status) => Ok(Ok(status)),
            TableResponse::Contended { fencing_token } => Ok(Err(fencing_token)),
            response => Err(create_protocol_error(response)),
        }
    }

    /// Restarts the transaction's orphan timeout. Any node can continue a transaction this way.
    pub async fn keep_alive(&self, table: &str, id: TransactionId) -> Result<TransactionStatus> {
        self.request_status(table, TableCommand::KeepAlive(id))
            .await
    }

    /// See [`TableCommand::Pin`]. It makes one attempt, since pins need no leader.
    pub(crate) async fn pin_versions(&self, table: &str, versions: Vec<VersionId>) -> Result<()> {
        let (table, command) = (table.into(), TableCommand::Pin(versions));
        let request = TableRequest { table, command };
        self.client.send_request(request).await.map(drop)
    }

    /// See [`crate::Head::update_staging`].
    pub async fn update_staging(
        &self,
        table: &str,
        id: TransactionId,
        update: crate::StagingUpdate,
    ) -> Result<TransactionStatus> {
        self.request_status(table, TableCommand::UpdateStaging(id, update))
            .await
    }

    /// Sends keep-alives until `work` completes. A lost transaction is reported by its commit.
    pub async fn keep_alive_during<T>(
        &self,
        table: &str,
        open: &OpenTransaction,
        work: impl Future<Output = T>,
    ) -> T {
        tokio::select! {
            biased;
            output = work => output,
            never = self.send_keep_alives(table, open) => match never {},
        }
    }

    pub async fn commit(&self, table: &str, request: CommitRequest) -> Result<CommitResponse> {
        match self.send(table, TableCommand::Commit(request)).await? {
            TableResponse::Commit(response) => Ok(response),
            response => Err(create_protocol_error(response)),
        }
    }

    /// Commits a change that cannot be stale, which is any but [`Change::Update`].
    pub async fn commit_and_close(&self, table: &str, request: CommitRequest) -> Result<Outcome> {
        match self.commit(table, request).await? {
            CommitResponse::Closed(outcome) => Ok(outcome),
            response => Err(create_protocol_error(response)),
        }
    }

    /// Closes the transaction and returns its outcome, which is a commit if that came first.
    pub async fn abort(
        &self,
        table: &str,
        transaction: TransactionId,
        rejection: Rejection,
        summary: Bytes,
    ) -> Result<Outcome> {
        let command = TableCommand::Abort {
            transaction,
            rejection,
            summary,
        };
        match self.send(table, command).await? {
            TableResponse::Abort(outcome) => Ok(outcome),
            response => Err(create_protocol_error(response)),
        }
    }

    /// Returns the result of the commit that has `idempotency_key`, or `refusal` if there is none.
    /// Another attempt of a request may have committed since the refused one opened its transaction.
    pub async fn confirm_refusal(
        &self,
        table: &str,
        operation: Operation,
        idempotency_key: Option<&str>,
        fingerprint: Fingerprint,
        refusal: Error,
    ) -> Result<Committed> {
        let Some(key) = idempotency_key.filter(|_| !refusal.is_retryable()) else {
            return Err(refusal);
        };
        let command = TableCommand::FindOutcome {
            operation,
            idempotency_key: key.into(),
        };
        match self.request_status(table, command).await {
            Ok(TransactionStatus::Closed(first)) => first.replay_result(fingerprint),
            Err(error) if error.is_retryable() || error.kind == ErrorKind::Internal => Err(error),
            _ => Err(refusal),
        }
    }

    pub async fn create_table(
        &self,
        table: &str,
        key: &str,
        auto_index: bool,
        idempotency_key: Option<&str>,
    ) -> Result<Committed> {
        self.create_table_with_schema(table, Schema::new(key), auto_index, idempotency_key)
            .await
    }

    pub async fn create_table_with_schema(
        &self,
        table: &str,
        schema: Schema,
        auto_index: bool,
        idempotency_key: Option<&str>,
    ) -> Result<Committed> {
        let prepare = |_| std::future::ready(Ok(()));
        self.create_prepared_table(table, schema, auto_index, None, idempotency_key, prepare)
            .await
    }

    /// `prepare` gets the open transaction, and must succeed before the commit. It starts after the
    /// last drop that can precede that commit. A name has had no table if the transaction's number is 0.
    pub async fn create_prepared_table<F: Future<Output = Result<()>>>(
        &self,
        table: &str,
        schema: Schema,
        auto_index: bool,
        replica_count: Option<u32>,
        idempotency_key: Option<&str>,
        prepare: impl FnOnce(TransactionId) -> F,
    ) -> Result<Committed> {
        validate_table_name(table)?;
        if schema.key.is_empty() {
            return Err(Error::invalid_input("key must name a column"));
        }
        crate::Manifest::validate_replica_count(replica_count)?;
        let change = Change::Create { schema, auto_index };
        let prepare = async |open: OpenTransaction| {
            // Version numbers restart at 1, so a node's view of a dropped table would satisfy a
            // `version` or `min_version` that is meant for its successor. No such view is fresh
            // after this delay, and another drop during it aborts the transaction.
            let id = open.transaction.id;
            let delay = async {
                if id.number > 0 {
                    self.environment.sleep(MAX_STALENESS).await;
                }
            };
            let wait = join(prepare(id), delay);
            let (result, ()) = self.keep_alive_during(table, &open, wait).await;
            if result.is_err() {
                let rejection = Rejection::Aborted("its request failed".into());
                self.abort(table, id, rejection, Bytes::new()).await?;
            }
            result
        };
        self.run_prepared_transaction(
            table,
            Operation::Create,
            change,
            replica_count,
            idempotency_key,
            prepare,
        )
        .await
    }

    pub async fn drop_table(
        &self,
        table: &str,
        idempotency_key: Option<&str>,
    ) -> Result<Committed> {
        self.run_transaction(table, Operation::Drop, Change::Drop, idempotency_key)
            .await
    }

    pub async fn restore_table(
        &self,
        table: &str,
        version: u64,
        idempotency_key: Option<&str>,
    ) -> Result<Committed> {
        let change = Change::Restore { version };
        self.run_transaction(table, Operation::Restore, change, idempotency_key)
            .await
    }

    /// Commits [`Change::RepairColumnIds`].
    pub async fn repair_column_ids(&self, table: &str) -> Result<Committed> {
        self.run_transaction(table, Operation::Restore, Change::RepairColumnIds, None)
            .await
    }

    pub async fn drop_index(
        &self,
        table: &str,
        name: &str,
        idempotency_key: Option<&str>,
    ) -> Result<Committed> {
        let change = Change::DropIndex { name: name.into() };
        self.run_transaction(table, Operation::DropIndex, change, idempotency_key)
            .await
    }

    async fn run_transaction(
        &self,
        table: &str,
        operation: Operation,
        change: Change,
        idempotency_key: Option<&str>,
    ) -> Result<Committed> {
        let prepare = |_| std::future::ready(Ok(()));
        self.run_prepared_transaction(table, operation, change, None, idempotency_key, prepare)
            .await
    }

    /// Even a change without files takes two steps, so that a delayed copy of either is harmless.
    /// `prepare` runs between them.
    async fn run_prepared_transaction<F: Future<Output = Result<()>>>(
        &self,
        table: &str,
        operation: Operation,
        change: Change,
        replica_count: Option<u32>,
        idempotency_key: Option<&str>,
        prepare: impl FnOnce(OpenTransaction) -> F,
    ) -> Result<Committed> {
        // Stored fingerprints of requests without `replica_count` must still match.
        let fingerprint = Fingerprint::compute(&match replica_count {
            Some(count) => codec::encode(&(&change, count)),
            None => codec::encode(&change),
        });
        let request = OpenRequest::new(operation, idempotency_key);
        match self.open(table, request).await? {
            TransactionStatus::Closed(first) => first.replay_result(fingerprint),
            TransactionStatus::Open(open) => {
                let request = CommitRequest {
                    fingerprint: Some(fingerprint),
                    replica_count,
                    ..CommitRequest::new(open.transaction.id, change)
                };
                prepare(open).await?;
                let outcome = self.commit_and_close(table, request).await?;
                let Err(rejection @ Rejection::Aborted(_)) = &outcome.result else {
                    return outcome.to_result();
                };
                let refusal = rejection.to_error();
                self.confirm_refusal(table, operation, idempotency_key, fingerprint, refusal)
                    .await
            }
        }
    }

    async fn send_keep_alives(&self, table: &str, open: &OpenTransaction) -> Infallible {
        loop {
            self.environment.sleep(open.keep_alive_interval).await;
            if let Err(error) = self.keep_alive(table, open.transaction.id).await {
                tracing::warn!(table, transaction = %open.transaction.id, %error, "keep-alive failed");
            }
        }
    }

    async fn request_status(
        &self,
        table: &str,
        command: TableCommand,
    ) -> Result<TransactionStatus> {
        match self.send(table, command).await? {
            TableResponse::Status(status) => Ok(status),
            response => Err(create_protocol_error(response)),
        }
    }

    async fn send(&self, table: &str, command: TableCommand) -> Result<TableResponse> {
        let table = table.into();
        let request = TableRequest { table, command };
        let compute_deadline = || self.environment.now().saturating_add(self.retry_timeout);
        let mut deadline = compute_deadline();
        let mut delay = MIN_RETRY_DELAY;
        loop {
            let attempt = self.client.send_request(request.clone());
            let result = self.environment.timeout(ATTEMPT_TIMEOUT, attempt).await;
            let error = match result {
                Some(Ok(TableResponse::Queued)) => {
                    deadline = compute_deadline();
                    continue;
                }
                Some(Err(error)) if error.is_retryable() => error,
                Some(result) => return result,
                None => Error::unavailable(format!(
                    "the leader did not answer within {ATTEMPT_TIMEOUT:?}"
                )),
            };
            if self.environment.now() >= deadline {
                // Not `Overloaded`, even if the last attempt was: an earlier one may have landed.
                return Err(Error::unavailable(error));
            }
            self.environment.sleep(delay).await;
            delay = MAX_RETRY_DELAY.min(delay * 2);
        }
    }
}

fn create_protocol_error(response: impl std::fmt::Debug) -> Error {
    Error::internal(format!("unexpected response from the leader: {response:?}"))
}
