// Polls the API and renders the cluster, the tables and the selected build.

import { getApiKey, setApiKey } from "./api.js";
import { refreshBuilds, renderUnknownBuilds, selectBuild } from "./builds.js";
import { renderCluster } from "./cluster.js";
import {
  createElement, createTable, formatBytes, formatCount, formatNumber, formatTime, getElement,
  showError, updateChildren,
} from "./dom.js";
import { refreshPlots } from "./plots.js";
import { startPolling } from "./polling.js";
import { clearQuery, renderIndexChoices, runQuery } from "./query.js";

const BUILD_INTERVAL_MS = 1000;
// Listing the tables reads every table's head from the store.
const TABLE_INTERVAL_MS = 3000;
const PLOT_INTERVAL_MS = 2500;
const MAX_VERSION_COUNT = 100;

// An entry of `tables` or, with an `error`, of `damaged_tables`.
let table = null;
// The number and time of each version of `table` at the last refresh.
let latestVersion = 0;
let versionKeys = new Set();

function showKeyForm(error) {
  if (getApiKey()) showError("key-error", error.message);
  setApiKey(null);
  updateChildren("cluster");
  getElement("content").hidden = getElement("forget-key").hidden = true;
  getElement("key-form").hidden = false;
  getElement("key-form").elements.key.focus();
}

// Shows a permanent error of `refresh` in its own section. Any other makes the whole page stale.
async function refreshSection(refresh, renderUnknown) {
  try {
    await refresh;
  } catch (error) {
    if (!error.isPermanent) throw error;
    renderUnknown(error.message);
  }
}

function createTableLink({ name, row_count, error }) {
  const href = `#${new URLSearchParams({ table: name })}`;
  const link = createElement(
    "a",
    { href, ariaCurrent: String(name === table?.name) },
    createElement("strong", {}, name),
    error
      ? createElement("small", { className: "failure" }, "damaged")
      : createElement("small", { className: "muted" }, formatCount(row_count, "row")),
  );
  return createElement("li", {}, link);
}

function renderTable() {
  updateChildren("table-name", table.name);
  showError("table-error", table.error);
  getElement("query").hidden = Boolean(table.error);
  if (table.error) {
    updateChildren("table-summary", "The latest version is damaged. Its rows and columns are unknown.");
    return updateChildren("indexes", createTable([], [], "Unknown"));
  }
  const columns = table.schema.map(
    ({ name, type, dimension }) => `${name} ${dimension ? `${type}(${dimension})` : type}`,
  );
  const summary = [`Version ${table.version}`, formatCount(table.row_count, "row")];
  updateChildren("table-summary", [...summary, columns.join(", ") || "no schema yet"].join(" · "));
  const indexes = table.indexes.map((index) => [
    index.name,
    index.metric ? `${index.type}, ${index.metric}` : index.type,
    formatNumber(index.indexed_row_count),
    formatNumber(index.unindexed_row_count),
    formatBytes(index.size_bytes),
    index.measured_recall?.toFixed(3) ?? "",
    index.measured_query_recall?.toFixed(3) ?? "",
  ]);
  const headings = ["Name", "Type", "Indexed rows", "Unindexed", "Size", "Recall", "Query recall"];
  updateChildren("indexes", createTable(headings, indexes, "No index. Queries scan the rows."));
  renderIndexChoices(table);
}

// Without `cause`, the versions have not been read yet.
function renderUnknownVersions(cause) {
  updateChildren("versions");
  updateChildren("versions-note", cause ? "Unknown" : "Loading…");
  showError("versions-error", cause);
}

async function refreshVersions(request) {
  const page = new URLSearchParams({ limit: MAX_VERSION_COUNT });
  const { versions, retained_count } = await request("tables", table.name, "versions", page);
  showError("versions-error", null);
  // A table that replaced another of the same name has no version in common with it.
  const keys = versions.map(({ version, timestamp }) => `${version} ${timestamp}`);
  const isPastLastPage = retained_count > versions.length && versions[0].version > latestVersion;
  const isSameTable = isPastLastPage || keys.some((key) => versionKeys.has(key));
  if (versionKeys.size > 0 && !isSameTable) clearQuery();
  latestVersion = versions.at(-1).version;
  versionKeys = new Set(keys);
  const rows = versions.toReversed().map((version) => [
    String(version.version),
    version.operation,
    formatTime(version.timestamp),
  ]);
  updateChildren("versions", createTable(["Version", "Operation", "Time (UTC)"], rows, ""));
  const isCut = retained_count > rows.length;
  const note = `The newest ${rows.length} of ${formatCount(retained_count, "version")}.`;
  updateChildren("versions-note", isCut ? note : "");
}

async function refreshTables(request) {
  const list = await request("tables");
  const tables = [...(list.damaged_tables ?? []), ...list.tables];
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
    selectBuild(null);
    clearQuery();
    versionKeys.clear();
    renderUnknownVersions();
    renderUnknownBuilds();
    refreshBuildNow();
  }
  if (!table) return;
  renderTable();
  await refreshSection(refreshVersions(request), renderUnknownVersions);
}

async function refreshClusterAndBuilds(request) {
  const cluster = await request("cluster");
  renderCluster(cluster);
  if (!table) return;
  if (!cluster.leader) return renderUnknownBuilds("The status of builds needs a leader.");
  await refreshSection(refreshBuilds(request, table.name), renderUnknownBuilds);
}

const refreshTablesNow = startPolling(refreshTables, TABLE_INTERVAL_MS, showKeyForm);
const refreshBuildNow = startPolling(refreshClusterAndBuilds, BUILD_INTERVAL_MS, showKeyForm);
const refreshPlotsNow = startPolling(refreshPlots, PLOT_INTERVAL_MS, showKeyForm);

function refreshAll() {
  refreshPlotsNow();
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
  selectBuild(target.value || null);
  refreshBuildNow();
});
getElement("query-form").addEventListener("submit", (event) => {
  event.preventDefault();
  runQuery(table);
});
addEventListener("hashchange", refreshTablesNow);
document.addEventListener("visibilitychange", refreshAll);
refreshAll();
