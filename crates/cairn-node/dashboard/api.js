// Requests to the node. The token lives in this tab's session storage, and travels only in a header.

/** @import { Responses } from "./types.d.ts" */

const TOKEN_KEY = "cairn-token";
const TIMEOUT_MS = 60_000;

export class UnauthorizedError extends Error {}

/** @param {string} token */
export function storeToken(token) {
  sessionStorage.setItem(TOKEN_KEY, token.trim());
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
 * @param {string} path Below `/v1`.
 * @param {object} [body] Makes the request a POST.
 */
export async function sendRequest(path, body) {
  const response = await fetch(`v1/${path}`, {
    headers: { Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}` },
    signal: AbortSignal.timeout(TIMEOUT_MS),
    ...(body && { method: "POST", body: JSON.stringify(body) }),
  });
  if (response.ok) return response;
  if (response.status !== 401) throw new Error((await response.json()).detail);
  sessionStorage.removeItem(TOKEN_KEY);
  throw new UnauthorizedError("The node refused the token.");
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
