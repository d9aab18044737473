//! Which requests may fail, and with which errors.

use super::damage::names_damaged_file;
use super::freshness::MAX_BOUNDED_STALENESS_MS;
use super::model::Model;
use super::{Promise, Report};
use crate::history::{
    Consistency, Credential, Exchange, Fault, History, Query, Reply, Request, Write,
};

/// The time without a commit or an impaired node after which the caches count as warm.
const WARM_UP_MS: u64 = 15_000;

pub(super) fn check_availability(history: &History, report: &mut Report) {
    for exchange in &history.exchanges {
        let reply = &exchange.reply;
        if let Request::DeleteWithoutPermission(credential) = exchange.request {
            check_refusal(exchange, credential, report);
        } else if !is_documented(history, exchange) {
            report.add_violation(Promise::DocumentedReply, exchange, format!("got {reply:?}"));
        }
        if !exchange.request.requires_availability() {
            continue;
        }
        let has_fault = |is_match: fn(&Fault) -> bool| {
            history
                .list_faults(exchange.start, exchange.end)
                .any(is_match)
        };
        let is_pin_blocked = exchange.request.get_exact_version().is_some()
            && has_fault(|fault| fault.blocks_store_writes);
        if history.is_impaired(exchange) || is_pin_blocked {
            report.increment_statistic(if reply.is_indefinite() {
                "queries to impaired nodes, failed"
            } else {
                "queries to impaired nodes, served"
            });
        } else if reply.has_status(429) && has_fault(|fault| fault.is_overload) {
            report.increment_statistic("queries refused with 429 in a burst");
        } else if reply.is_indefinite() {
            let problem = format!("a healthy node answered {reply:?}");
            report.add_violation(Promise::Availability, exchange, problem);
        } else if !is_reset_explained(history, exchange) {
            let problem = "a healthy node reset a connection that no fault had dropped".to_owned();
            report.add_violation(Promise::Availability, exchange, problem);
        } else {
            if exchange.reset.is_some() {
                report.increment_statistic("queries repeated after a dropped connection");
            }
            if reply.has_status(503) {
                report.increment_statistic("queries refused for a damaged file");
            }
            report.increment_statistic("queries to healthy nodes, served");
            let latency_ms = exchange.end - exchange.start;
            report.raise_statistic("max latency of a healthy node, ms", latency_ms);
        }
    }
}

/// Whether `exchange` had no reset, or its node lost the connection in a fault since its last use.
fn is_reset_explained(history: &History, exchange: &Exchange) -> bool {
    exchange.reset.is_none_or(|reset| {
        let mut faults = history.list_faults(reset.last_use, exchange.start);
        faults.any(|fault| fault.drops_connections && fault.impaired_nodes.contains(&exchange.node))
    })
}

/// Checks the bounded queries that arrive early in a store outage, at nodes with warm caches.
pub(super) fn check_outage_availability(history: &History, model: &Model, report: &mut Report) {
    // A node's view may already be as old as the bound when the outage begins.
    let service_time_ms = (history.timers.pin_ttl_ms / 2).saturating_sub(MAX_BOUNDED_STALENESS_MS);
    for outage in history.faults.iter().filter(|fault| fault.is_store_outage) {
        let warm_up_start = outage.start.saturating_sub(WARM_UP_MS);
        let service_end = outage.end.min(outage.start + service_time_ms);
        // One outage may be recorded once for each node.
        let is_same_outage = |fault: &Fault| fault.is_store_outage && fault.end >= outage.start;
        let mut faults = history.list_faults(warm_up_start, service_end);
        if faults.any(|fault| !fault.impaired_nodes.is_empty() && !is_same_outage(fault))
            // A node cannot cache a file while it is damaged.
            || history.faults.iter().any(|fault| fault.damaged_path.is_some())
            || model.find_visible_version(warm_up_start) != model.find_visible_version(outage.end)
        {
            continue;
        }
        for exchange in &history.exchanges {
            if matches!(&exchange.request, Request::Query(query) if query.consistency == Consistency::Bounded)
                && (outage.start..service_end).contains(&exchange.start)
                && outage.impaired_nodes.contains(&exchange.node)
            {
                report.increment_statistic("bounded queries to warm nodes in a store outage");
                if !matches!(exchange.reply, Reply::Rows(_)) {
                    let problem = format!("got {:?} in {}", exchange.reply, outage.description);
                    report.add_violation(Promise::OutageAvailability, exchange, problem);
                }
            }
        }
    }
}

fn check_refusal(exchange: &Exchange, credential: Credential, report: &mut Report) {
    let expected = match credential {
        Credential::Missing | Credential::Unknown => 401,
        Credential::ReadOnly => 403,
    };
    if exchange.reply.has_status(expected) {
        report.increment_statistic("writes without permission, refused");
    } else if !matches!(exchange.reply, Reply::Lost(_)) {
        let problem = format!("got {:?}, expected status {expected}", exchange.reply);
        report.add_violation(Promise::Authorization, exchange, problem);
    }
}

fn is_documented(history: &History, exchange: &Exchange) -> bool {
    let (status, error) = match &exchange.reply {
        Reply::Error { status, error } => (*status, error),
        reply => return !matches!(reply, Reply::Malformed(_)),
    };
    match (status, error.code.as_str(), &exchange.request) {
        (429, "overloaded", _) | (503, "unavailable", _) => error.retryable,
        (404, "not_found", _) => history
            .find_drop()
            .is_some_and(|drop| exchange.start >= drop.end),
        (410, "expired", request) => request.get_exact_version().is_some(),
        (503, "damaged_file", _) => names_damaged_file(history, exchange, &error.message),
        // A fault may silence a transaction for longer than the orphan timeout.
        (409, "conflict", request) => matches!(
            request,
            Request::ReuseKey(_)
                | Request::PublishBuild(_)
                | Request::Query(Query {
                    staged_build: Some(_),
                    ..
                })
                | Request::UploadPart { .. }
                | Request::Write(Write::Commit { .. })
        ),
        _ => false,
    }
}
