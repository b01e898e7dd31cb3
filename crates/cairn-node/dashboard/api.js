// Requests to the node. The token lives in this tab's session storage, and travels only in a header.

/** @import { Responses } from "./types.d.ts" */

const TOKEN_KEY = "cairn-token";
/** A request fails when nothing has arrived for this long. */
const IDLE_TIMEOUT_MS = 60_000;

export class UnauthorizedError extends Error {}
/** The node found the request invalid, so repeating it is useless. */
export class RefusalError extends Error {}
export class NotFoundError extends Error {}

/** Dispatches "stored" for a new token, and "refused" after the node has refused one. */
export const tokenEvents = new EventTarget();

/** @param {string} token */
export function storeToken(token) {
  sessionStorage.setItem(TOKEN_KEY, token.trim());
  tokenEvents.dispatchEvent(new Event("stored"));
}

export function hasToken() {
  return sessionStorage.getItem(TOKEN_KEY) !== null;
}

/** Moves a token from the URL's fragment to session storage. */
export function adoptFragmentToken() {
  const token = /^#token=(.+)/.exec(location.hash)?.[1];
  if (!token) return;
  history.replaceState(null, "", location.pathname);
  storeToken(token);
}

/**
 * Like `fetch`, with a timeout that each chunk of the body restarts.
 * @param {string} url
 * @param {RequestInit} options
 */
async function fetchWithIdleTimeout(url, options) {
  const controller = new AbortController();
  const abortRequest = () => controller.abort(new Error(`the node sent nothing for ${IDLE_TIMEOUT_MS / 1000} s`));
  let timer = setTimeout(abortRequest, IDLE_TIMEOUT_MS);
  const response = await fetch(url, { ...options, signal: controller.signal });
  const watchdog = new TransformStream({
    transform(chunk, stream) {
      clearTimeout(timer);
      timer = setTimeout(abortRequest, IDLE_TIMEOUT_MS);
      stream.enqueue(chunk);
    },
    flush: () => clearTimeout(timer),
  });
  return new Response(response.body?.pipeThrough(watchdog), response);
}

/**
 * @param {string} path Below `/v1`.
 * @param {object} [body] Makes the request a POST.
 */
export async function sendRequest(path, body) {
  const token = sessionStorage.getItem(TOKEN_KEY);
  const response = await fetchWithIdleTimeout(`v1/${path}`, {
    headers: { Authorization: `Bearer ${token}` },
    ...(body && { method: "POST", body: JSON.stringify(body) }),
  });
  if (response.ok) return response;
  if (response.status === 401) {
    // A new token may have replaced this one meanwhile.
    if (token !== null && token === sessionStorage.getItem(TOKEN_KEY)) {
      sessionStorage.removeItem(TOKEN_KEY);
      tokenEvents.dispatchEvent(new Event("refused"));
    }
    throw new UnauthorizedError("The node refused the token.");
  }
  // A reverse proxy answers with a body of its own.
  const { detail } = await response.json().catch(() => ({ detail: `HTTP status ${response.status}` }));
  if (response.status === 404) throw new NotFoundError(detail);
  throw response.status === 400 ? new RefusalError(detail) : new Error(detail);
}

/**
 * @template {keyof Responses} P
 * @param {P} path
 * @param {object} [body]
 * @returns {Promise<Responses[P]>}
 */
export async function fetchJson(path, body) {
  return (await sendRequest(path, body)).json();
}
