// The query box.

import { sendRequest } from "./api.js";
import { createTable, formatCount, getElement, showError, updateChildren } from "./dom.js";

// Only the response of the latest submission is shown.
let submissionCount = 0;

function parseVector(text) {
  const words = text.split(/[\s,[\]]+/).filter(Boolean);
  const invalidWord = words.find((word) => !Number.isFinite(Number(word)));
  if (invalidWord) throw new Error(`vector has the element "${invalidWord}", not a number`);
  return words.map(Number);
}

function createRequest(form, table) {
  const fields = Object.fromEntries(new FormData(form));
  const { text, vector, filter, columns, limit } = fields;
  const names = columns.split(",").map((name) => name.trim()).filter(Boolean);
  const defaultColumns = table.schema.filter((column) => column.type !== "vector");
  return {
    text: text || undefined,
    vector: vector ? parseVector(vector) : undefined,
    text_index: (text && fields.text_index) || undefined,
    vector_index: (vector && fields.vector_index) || undefined,
    filter: filter || undefined,
    columns: names.length ? names : defaultColumns.map((column) => column.name),
    limit: Number(limit),
  };
}

// A choice appears only if the table has several indexes of its type.
export function renderIndexChoices(table) {
  for (const type of ["text", "vector"]) {
    const names = table.indexes.filter((index) => index.type === type).map(({ name }) => name);
    const options = names.map((name) => new Option(name, name));
    const select = getElement(`${type}-index`);
    const value = names.length > 1 && names.includes(select.value) ? select.value : "";
    // Replacing the options changes the selection.
    updateChildren(select.id, new Option("Oldest", ""), ...options);
    if (select.value !== value) select.value = value;
    select.parentElement.hidden = names.length < 2;
  }
}

function renderResult(result, elapsedMs) {
  const names = Object.keys(result.rows[0] ?? {});
  const formatValue = (value) => (typeof value === "string" ? value : JSON.stringify(value));
  const rows = result.rows.map((row) => names.map((name) => formatValue(row[name])));
  updateChildren("rows", createTable(names, rows, "No row matches."));
  updateChildren(
    "query-summary",
    `${formatCount(rows.length, "row")} from version ${result.version} in ` +
      `${Math.round(elapsedMs)} ms · ${formatCount(result.flat_scan_row_count, "scanned row")}`,
  );
}

export function clearQuery() {
  submissionCount += 1;
  showError("query-error", null);
  updateChildren("query-summary");
  updateChildren("rows");
}

export async function runQuery(table) {
  clearQuery();
  const [submission, startTime] = [submissionCount, performance.now()];
  try {
    const request = createRequest(getElement("query-form"), table);
    const result = await sendRequest(["tables", table.name, "query"], request);
    if (submission === submissionCount) renderResult(result, performance.now() - startTime);
  } catch (error) {
    if (submission === submissionCount) showError("query-error", error.message);
  }
}
