// Element construction and formatting. Strings only ever become text nodes.

export function getElement(id) {
  return document.getElementById(id);
}

export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

// Leaves equal content alone, so that a refresh keeps the selection, the focus and open menus.
export function updateChildren(id, ...children) {
  const element = getElement(id);
  const updated = element.cloneNode();
  updated.append(...children);
  if (!updated.isEqualNode(element)) element.replaceChildren(...updated.childNodes);
}

export function showError(id, message) {
  updateChildren(id, message ?? "");
  getElement(id).hidden = !message;
}

export function createTable(headings, rows, emptyText) {
  if (rows.length === 0) return createElement("p", { className: "muted" }, emptyText);
  const createCell = (tag, cell) => createElement(tag, { title: cell?.textContent ?? cell }, cell);
  const createRow = (tag, cells) =>
    createElement("tr", {}, ...cells.map((cell) => createCell(tag, cell)));
  return createElement(
    "table",
    {},
    createElement("thead", {}, createRow("th", headings)),
    createElement("tbody", {}, ...rows.map((cells) => createRow("td", cells))),
  );
}

export function formatNumber(value) {
  return value.toLocaleString("en-US");
}

export function formatCount(count, noun) {
  return `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;
}

export function formatBytes(byteCount) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB"];
  const exponent = Math.min(Math.floor(Math.log2(byteCount || 1) / 10), units.length - 1);
  return `${(byteCount / 1024 ** exponent).toFixed(exponent ? 1 : 0)} ${units[exponent]}`;
}

export function formatDuration(milliseconds) {
  if (milliseconds < 1000) return `${milliseconds} ms`;
  return `${formatNumber(Math.round(milliseconds / 100) / 10)} s`;
}

export function formatTime(isoTime) {
  return isoTime.slice(0, 19).replace("T", " ");
}
