//! Combines the attempts of each idempotency key into one outcome.

use std::collections::BTreeMap;

use super::{Promise, Report};
use crate::history::{Exchange, History, Reply, Request, Time, Write, Written};

pub(super) struct AcknowledgedWrite<'a> {
    pub write: &'a Write,
    pub written: Written,
    /// The start of the first attempt.
    pub start: Time,
    pub exchange: &'a Exchange,
}

/// Groups the attempts of each keyed request, in the order of their replies.
pub(super) fn group_attempts(history: &History) -> impl Iterator<Item = Vec<&Exchange>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for exchange in &history.exchanges {
        if let Some(key) = &exchange.idempotency_key
            && !matches!(exchange.request, Request::ReuseKey(_))
        {
            groups.entry(key).or_default().push(exchange);
        }
    }
    groups.into_values()
}

pub(super) fn get_first_start(attempts: &[&Exchange]) -> Time {
    let starts = attempts.iter().map(|attempt| attempt.start);
    starts.min().expect("a group has an attempt")
}

pub(super) fn resolve_writes<'a>(
    history: &'a History,
    report: &mut Report,
) -> Vec<AcknowledgedWrite<'a>> {
    let mut writes = Vec::new();
    for attempts in group_attempts(history) {
        if let [attempt] = attempts[..]
            && attempt.reply.has_status(429)
            && history
                .list_faults(attempt.start, attempt.end)
                .any(|fault| fault.is_overload)
        {
            report.increment_statistic("writes refused with 429 in a burst, and not repeated");
            continue;
        }
        let (indefinite, definite): (Vec<&Exchange>, Vec<_>) = attempts
            .iter()
            .partition(|attempt| attempt.reply.is_indefinite());
        let Some(&first) = definite.first() else {
            let last = indefinite[indefinite.len() - 1];
            let problem = format!("no attempt has an outcome; the last got {:?}", last.reply);
            report.add_violation(Promise::Progress, last, problem);
            continue;
        };
        for repeat in &definite[1..] {
            report.increment_statistic("repeats of completed requests");
            if !is_same_outcome(&first.reply, &repeat.reply) {
                let problem = format!("{:?} was repeated as {:?}", first.reply, repeat.reply);
                report.add_violation(Promise::Idempotency, repeat, problem);
            }
        }
        if let (Request::Write(write), &Reply::Written(written)) = (&first.request, &first.reply) {
            if !indefinite.is_empty() {
                report.increment_statistic("writes retried after an unknown outcome");
            }
            writes.push(AcknowledgedWrite {
                write,
                written,
                start: get_first_start(&attempts),
                exchange: first,
            });
        }
    }
    for exchange in &history.exchanges {
        if let (Request::ReuseKey(_), Reply::Written(_)) = (&exchange.request, &exchange.reply) {
            let problem = "a used idempotency key was accepted with another body".to_owned();
            report.add_violation(Promise::Idempotency, exchange, problem);
        }
    }
    writes
}

fn is_same_outcome(left: &Reply, right: &Reply) -> bool {
    match (left, right) {
        (Reply::Error { status, .. }, _) => right.has_status(*status),
        (Reply::Build(left), Reply::Build(right)) => left.build_id == right.build_id,
        (&Reply::Written(left), &Reply::Written(right)) => {
            let undoing_version = left.undoing_version;
            left == Written {
                undoing_version,
                ..right
            }
        }
        _ => left == right,
    }
}
