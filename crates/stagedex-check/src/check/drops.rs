//! The drop of the table, and of an earlier table with the same name.

use std::borrow::Cow;

use super::freshness::{MAX_BOUNDED_STALENESS_MS, ROUNDING_MS};
use super::{Promise, Report};
use crate::history::{Consistency, Exchange, History, Reply, Request};

/// Removes the bounded results that truthfully report a view from before the table's creation. A
/// node that has lost the store may serve those from the dropped table, for half of `pin_ttl`.
pub(super) fn exclude_results_of_predecessor<'a>(
    history: &'a History,
    report: &mut Report,
) -> Cow<'a, History> {
    let mut exchanges = history.exchanges.iter();
    let Some(creation) = exchanges.find(|exchange| exchange.request == Request::CreateTable) else {
        return Cow::Borrowed(history);
    };
    let permitted_staleness_ms =
        MAX_BOUNDED_STALENESS_MS..=history.timers.pin_ttl_ms / 2 + ROUNDING_MS;
    let is_excluded = |exchange: &Exchange| match (&exchange.request, &exchange.reply) {
        (Request::Query(query), Reply::Rows(result)) => {
            query.consistency == Consistency::Bounded
                && permitted_staleness_ms.contains(&result.staleness_ms)
                && exchange.start <= creation.start + result.staleness_ms
                && history.permits_staleness(exchange)
        }
        _ => false,
    };
    if !history.exchanges.iter().any(is_excluded) {
        return Cow::Borrowed(history);
    }
    let mut remainder = history.clone();
    for _ in remainder
        .exchanges
        .extract_if(.., |exchange| is_excluded(exchange))
    {
        report.increment_statistic("stale results from before the table's creation");
    }
    Cow::Owned(remainder)
}

pub(super) fn check_drop(history: &History, report: &mut Report) {
    let Some(drop) = history.find_drop() else {
        return;
    };
    report.increment_statistic("drops");
    for exchange in &history.exchanges {
        if exchange.start >= drop.end && matches!(exchange.reply, Reply::Rows(_) | Reply::Table(_))
        {
            let problem = format!("the table was found after its drop at {}", drop.end);
            report.add_violation(Promise::DroppedTable, exchange, problem);
        }
    }
}
