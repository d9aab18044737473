// The query box.

import { reviveInteger, sendRequest } from "./api.js";
import {
  createElement,
  createTable,
  formatCount,
  formatNumber,
  getElement,
  showError,
  updateChildren,
} from "./dom.js";

// Only the response of the latest submission is shown.
let submissionCount = 0;

function parseVector(text) {
  const words = text.split(/[\s,[\]]+/).filter(Boolean);
  const invalidWord = words.find((word) => !Number.isFinite(Number(word)));
  if (invalidWord) throw new Error(`vector has the element "${invalidWord}", not a number`);
  return words.map(Number);
}

function splitList(text) {
  return text.split(",").map((item) => item.trim()).filter(Boolean);
}

function parseSortColumn(text) {
  return { column: text.replace(/:(asc|desc)$/, ""), descending: text.endsWith(":desc") };
}

function parseMoreFields(text) {
  try {
    const fields = JSON.parse(text.trim() || "{}", reviveInteger);
    if (Object.getPrototypeOf(fields) === Object.prototype) return fields;
  } catch {
    // The error below also covers invalid JSON.
  }
  throw new Error('"More fields" must be a JSON object, such as {"operator": "and"}');
}

function createRequest(form, table) {
  const fields = Object.fromEntries(new FormData(form));
  const { text, vector, filter, columns, limit } = fields;
  const [names, facets, sortColumns] = [columns, fields.facets, fields.order_by].map(splitList);
  const defaultColumns = table.schema.filter((column) => column.type !== "vector");
  const moreFields = parseMoreFields(fields.more);
  const hasText = text || "text" in moreFields || "phrase" in moreFields;
  const hasVector = vector || "vector" in moreFields || "vector_key" in moreFields;
  return {
    text: text || undefined,
    vector: vector ? parseVector(vector) : undefined,
    text_index: (hasText && fields.text_index) || undefined,
    vector_index: (hasVector && fields.vector_index) || undefined,
    filter: filter || undefined,
    columns: names.length ? names : defaultColumns.map((column) => column.name),
    limit: Number(limit),
    count: facets.length ? true : undefined,
    facets: facets.length ? facets.map((column) => ({ column })) : undefined,
    order_by: sortColumns.length ? sortColumns.map(parseSortColumn) : undefined,
    ...moreFields,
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

function formatValue(value) {
  return typeof value === "string" ? value : JSON.stringify(value);
}

// `ranges` count code points. For a list, they have one entry for each element.
function highlightValue(value, ranges) {
  if (Array.isArray(value)) {
    const elements = value.map((element, index) => highlightValue(element, ranges[index]));
    return createElement("span", {}, ...elements.flatMap((element) => [", ", element]).slice(1));
  }
  const [characters, bounds] = [Array.from(formatValue(value)), [0, ...ranges.flat()]];
  const pieces = bounds.map((start, index) => {
    const text = characters.slice(start, bounds[index + 1]).join("");
    return index % 2 ? createElement("strong", {}, text) : text;
  });
  return createElement("span", {}, ...pieces);
}

function createFacetTable(column, counts) {
  const formatRange = ({ from, to }) => `${from ?? ""} … ${to ?? ""}`.trim();
  const rows = counts.map((entry) => [
    "value" in entry ? formatValue(entry.value) : formatRange(entry),
    formatNumber(entry.count),
  ]);
  return createTable([column, "count"], rows, `No match has a value of ${column}.`);
}

function renderResult(request, result, elapsedMs) {
  const names = Object.keys(result.rows[0] ?? {});
  const rows = result.rows.map((row, index) => {
    const highlights = new Map(Object.entries(result.highlights?.[index] ?? {}));
    const createCell = (name) =>
      highlights.has(name) ? highlightValue(row[name], highlights.get(name)) : formatValue(row[name]);
    return names.map(createCell);
  });
  updateChildren("rows", createTable(names, rows, "No row matches."));
  const createFacet = (counts, index) => createFacetTable(request.facets[index].column, counts);
  updateChildren("facets", ...(result.facets ?? []).map(createFacet));
  const total = "match_count" in result ? ` of ${formatNumber(result.match_count)}` : "";
  updateChildren(
    "query-summary",
    `${formatCount(rows.length, "row")}${total} from version ${result.version} in ` +
      `${Math.round(elapsedMs)} ms · ${formatCount(result.flat_scan_row_count, "scanned row")}`,
  );
}

export function clearQuery() {
  submissionCount += 1;
  showError("query-error", null);
  updateChildren("query-summary");
  updateChildren("rows");
  updateChildren("facets");
}

export async function runQuery(table) {
  clearQuery();
  const [submission, startTime] = [submissionCount, performance.now()];
  try {
    const request = createRequest(getElement("query-form"), table);
    const result = await sendRequest(["tables", table.name, "query"], request);
    const elapsedMs = performance.now() - startTime;
    if (submission === submissionCount) renderResult(request, result, elapsedMs);
  } catch (error) {
    if (submission === submissionCount) showError("query-error", error.message);
  }
}
