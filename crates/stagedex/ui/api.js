// Requests to the HTTP API of the node that served the page.

const KEY_ITEM = "stagedex-api-key";
const TIMEOUT_MS = 35_000;

export class ApiError extends Error {
  constructor(status, detail) {
    super(detail?.message ?? `HTTP status ${status}`);
    this.status = status;
    // The node has answered, and a repeat with the same key gets the same error.
    this.isPermanent = detail?.retryable === false && status !== 401;
  }
}

export function getApiKey() {
  return sessionStorage.getItem(KEY_ITEM);
}

export function setApiKey(key) {
  if (key === null) sessionStorage.removeItem(KEY_ITEM);
  else sessionStorage.setItem(KEY_ITEM, key);
}

// Keeps the digits of a 64-bit integer, which a number would round.
export function reviveInteger(_name, value, context) {
  const isRounded = Number.isInteger(value) && !Number.isSafeInteger(value);
  return isRounded && /^-?\d+$/.test(context?.source) ? JSON.rawJSON(context.source) : value;
}

// Sends a GET to /v1/SEGMENTS or, with `body`, a POST, and returns the decoded response.
export async function sendRequest(segments, body) {
  const headers = { "Content-Type": "application/json" };
  if (getApiKey()) headers.Authorization = `Bearer ${getApiKey()}`;
  // The last of `segments` may be the query string.
  const encodeSegment = (segment) =>
    segment instanceof URLSearchParams ? `?${segment}` : `/${encodeURIComponent(segment)}`;
  const response = await fetch(`v1${segments.map(encodeSegment).join("")}`, {
    method: body ? "POST" : "GET",
    headers,
    body: JSON.stringify(body),
    signal: AbortSignal.timeout(TIMEOUT_MS),
  });
  if (response.ok) return JSON.parse(await response.text(), body && reviveInteger);
  const detail = await response.json().catch(() => null);
  throw new ApiError(response.status, detail?.error);
}
