// The state of the cluster's nodes.

import { createElement, createTable, formatCount, updateChildren } from "./dom.js";

// In the order of the list, so that a node that needs attention is in view.
const HEALTH_CLASSES = { down: "failure", degraded: "warning", healthy: "" };

function formatShards(shards) {
  const tables = Map.groupBy(shards, ({ table, shard_count }) => `of ${shard_count} in ${table}`);
  const formatShard = ({ index, state }) =>
    state === "loaded" ? `#${index}` : `#${index} (${state.replace("_", " ")})`;
  const texts = [...tables].map(([suffix, group]) => `${group.map(formatShard).join(", ")} ${suffix}`);
  return texts.join("; ") || "none";
}

function formatNode({ url, release, zone, health, impairments, shards }) {
  const loadedCount = shards.filter(({ state }) => state === "loaded").length;
  const lastShards = shards.length ? `last reported: ${formatShards(shards)}` : "unknown";
  return [
    url,
    release || "unknown",
    zone ?? "–",
    health === "degraded" ? `degraded (${impairments.join(", ")})` : health,
    health === "down" ? "unknown" : `${loadedCount} of ${shards.length}`,
    health === "down" ? lastShards : formatShards(shards),
  ];
}

function renderQueryNodes(nodes) {
  const getRank = ({ health }) => Object.keys(HEALTH_CLASSES).indexOf(health);
  const sortedNodes = nodes.toSorted((a, b) => getRank(a) - getRank(b));
  const headings = ["Query node", "Release", "Zone", "Health", "Loaded shards", "Shards"];
  const table = createTable(headings, sortedNodes.map(formatNode), "");
  table.querySelectorAll("tbody tr").forEach((row, index) => {
    row.className = HEALTH_CLASSES[sortedNodes[index].health];
  });
  updateChildren("query-nodes", table);
}

export function renderCluster({ leader, workers, query_nodes }) {
  const countNodes = (health) => query_nodes.filter((node) => node.health === health).length;
  const faults = ["degraded", "down"].filter(countNodes).map((it) => `${countNodes(it)} ${it}`);
  const nodeSummary = [formatCount(query_nodes.length, "query node"), ...faults].join(", ");
  // Only the leader knows the workers.
  const parts = [
    [leader, leader ? `Leader ${leader}` : "No leader answers"],
    [workers.length, leader ? formatCount(workers.length, "worker") : "workers unknown"],
    [query_nodes.length && !faults.length, nodeSummary],
  ].map(([isHealthy, text]) => createElement(isHealthy ? "span" : "mark", {}, text));
  updateChildren("cluster", ...parts.flatMap((part) => [" · ", part]).slice(1));
  renderQueryNodes(query_nodes);
}
