// Polls the API and renders the cluster, the tables and the selected build.

import { getApiKey, setApiKey } from "./api.js";
import {
  createElement, createTable, formatBytes, formatCount, formatDuration, formatNumber,
  formatTime, getElement, showError, updateChildren,
} from "./dom.js";
import { startPolling } from "./polling.js";
import { clearQuery, renderIndexChoices, runQuery } from "./query.js";
import { renderTimeline } from "./timeline.js";

const BUILD_INTERVAL_MS = 1000;
// Listing the tables reads every table's head from the store.
const TABLE_INTERVAL_MS = 3000;
const MAX_VERSION_COUNT = 100;

let table = null;
// Null follows the newest build.
let selectedBuildId = null;
// The number and time of each version of `table` at the last refresh.
let versionKeys = new Set();

function showKeyForm(error) {
  if (getApiKey()) showError("key-error", error.message);
  setApiKey(null);
  updateChildren("cluster");
  getElement("content").hidden = getElement("forget-key").hidden = true;
  getElement("key-form").hidden = false;
  getElement("key-form").elements.key.focus();
}

function createTableLink({ name, row_count }) {
  const href = `#${new URLSearchParams({ table: name })}`;
  const link = createElement(
    "a",
    { href, ariaCurrent: String(name === table?.name) },
    createElement("strong", {}, name),
    createElement("small", {}, formatCount(row_count, "row")),
  );
  return createElement("li", {}, link);
}

function renderTable() {
  const columns = table.schema.map(
    ({ name, type, dimension }) => `${name} ${dimension ? `${type}(${dimension})` : type}`,
  );
  const summary = [`Version ${table.version}`, formatCount(table.row_count, "row")];
  updateChildren("table-name", table.name);
  updateChildren("table-summary", [...summary, columns.join(", ") || "no schema yet"].join(" · "));
  const indexes = table.indexes.map((index) => [
    index.name,
    index.metric ? `${index.type}, ${index.metric}` : index.type,
    formatNumber(index.indexed_row_count),
    formatNumber(index.unindexed_row_count),
    formatBytes(index.size_bytes),
  ]);
  const headings = ["Name", "Type", "Indexed rows", "Unindexed", "Size"];
  updateChildren("indexes", createTable(headings, indexes, "No index. Queries scan the rows."));
  renderIndexChoices(table);
}

function renderVersions(versions) {
  // A table that replaced another of the same name has no version in common with it.
  const keys = versions.map(({ version, timestamp }) => `${version} ${timestamp}`);
  if (versionKeys.size > 0 && !keys.some((key) => versionKeys.has(key))) clearQuery();
  versionKeys = new Set(keys);
  const rows = versions.slice(-MAX_VERSION_COUNT).reverse().map((version) => [
    String(version.version),
    version.operation,
    formatTime(version.timestamp),
  ]);
  updateChildren("versions", createTable(["Version", "Operation", "Time (UTC)"], rows, ""));
  const isCut = versions.length > rows.length;
  const note = `The newest ${rows.length} of ${formatCount(versions.length, "version")}.`;
  updateChildren("versions-note", isCut ? note : "");
}

async function refreshTables(request) {
  const { tables } = await request("tables");
  const name = new URLSearchParams(location.hash.slice(1)).get("table") ?? table?.name;
  const previousName = table?.name;
  table = tables.find((candidate) => name === undefined || candidate.name === name) ?? null;
  getElement("key-form").hidden = true;
  getElement("content").hidden = false;
  getElement("forget-key").hidden = !getApiKey();
  getElement("table").hidden = !table;
  getElement("no-table").hidden = Boolean(table);
  updateChildren("tables", ...tables.map(createTableLink));
  updateChildren(
    "no-table",
    tables.length ? `There is no table "${name}".` : "No table yet. Run: stagedex table create NAME",
  );
  if (table?.name !== previousName) {
    selectedBuildId = null;
    clearQuery();
    renderVersions([]);
    renderBuild([], undefined, null);
    refreshBuildNow();
  }
  if (!table) return;
  renderTable();
  renderVersions((await request("tables", table.name, "versions")).versions);
}

function renderBuild(builds, build, timeline) {
  const options = builds.map(({ build_id, state, submission_time_ms }) => {
    const time = submission_time_ms && formatTime(new Date(submission_time_ms).toISOString());
    return new Option([time, state, build_id].filter(Boolean).join(" · "), build_id);
  });
  updateChildren("builds", new Option("Newest", ""), ...options.reverse());
  const value = build?.build_id === selectedBuildId ? selectedBuildId : "";
  Object.assign(getElement("builds"), { hidden: !build, value });
  getElement("build-state").className = build?.state ?? "";
  updateChildren("build-state", build?.state ?? "");
  const summary = build && [
    build.build_id,
    `version ${build.base_version}${build.committed_version ? ` → ${build.committed_version}` : ""}`,
    formatCount(build.attempt_count, "attempt"),
    ...(timeline ? [formatDuration(timeline.elapsed_ms)] : []),
  ];
  updateChildren("build-summary", summary?.join(" · ") ?? "None");
  showError("build-error", build?.error);
  renderTimeline(build?.stages ?? [], timeline, build?.attempt_count);
}

async function refreshBuild(request) {
  const { leader, workers, query_nodes } = await request("cluster");
  const parts = [
    [leader, leader ? `Leader ${leader}` : "No leader"],
    [workers.length, formatCount(workers.length, "worker")],
    [query_nodes.length, formatCount(query_nodes.length, "query node")],
  ].map(([isPresent, text]) => createElement(isPresent ? "span" : "mark", {}, text));
  updateChildren("cluster", ...parts.flatMap((part) => [" · ", part]).slice(1));
  if (!table) return;
  if (!leader) {
    renderBuild([], undefined, null);
    updateChildren("build-summary", "");
    return showError("build-error", "The status of builds needs a leader.");
  }
  const path = ["tables", table.name, "builds"];
  const { builds } = await request(...path);
  const build = builds.find(({ build_id }) => build_id === selectedBuildId) ?? builds.at(-1);
  const timeline = build && (await request(...path, build.build_id, "timeline"));
  renderBuild(builds, build, timeline?.attempts.length ? timeline : null);
}

const refreshTablesNow = startPolling(refreshTables, TABLE_INTERVAL_MS, showKeyForm);
const refreshBuildNow = startPolling(refreshBuild, BUILD_INTERVAL_MS, showKeyForm);

function refreshAll() {
  refreshTablesNow();
  refreshBuildNow();
}

getElement("key-form").addEventListener("submit", (event) => {
  event.preventDefault();
  setApiKey(event.target.elements.key.value);
  event.target.reset();
  refreshAll();
});
getElement("forget-key").addEventListener("click", () => {
  setApiKey(null);
  location.reload();
});
getElement("builds").addEventListener("change", ({ target }) => {
  selectedBuildId = target.value || null;
  refreshBuildNow();
});
getElement("query-form").addEventListener("submit", (event) => {
  event.preventDefault();
  runQuery(table);
});
addEventListener("hashchange", refreshTablesNow);
document.addEventListener("visibilitychange", refreshAll);
refreshAll();
