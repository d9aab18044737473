// The state of the cluster's nodes.

import { createElement, formatCount, updateChildren } from "./dom.js";

export function renderCluster({ leader, workers, query_nodes }) {
  // Only the leader knows the workers.
  const parts = [
    [leader, leader ? `Leader ${leader}` : "No leader answers"],
    [workers.length, leader ? formatCount(workers.length, "worker") : "workers unknown"],
    [query_nodes.length, formatCount(query_nodes.length, "query node")],
  ].map(([isHealthy, text]) => createElement(isHealthy ? "span" : "mark", {}, text));
  updateChildren("cluster", ...parts.flatMap((part) => [" · ", part]).slice(1));
}
