// A robot's next intents, each with what waiting for the coming passes would add.

/** @import { IntentProgress } from "./types.d.ts" */
import { fetchJson, sendRequest } from "./api.js";
import { createElement, findElement } from "./dom.js";
import { formatClock, formatError, formatShare } from "./format.js";
import { patchChildren } from "./patch.js";

const MAX_INTENT_COUNT = 3;
const MAX_PASS_COUNT = 3;
const MIN_SHOWN_GAIN = 0.005;

/** @param {IntentProgress} progress */
function describeProgress({ is_known_to_station, estimated_recall, passes }) {
  const gains = passes
    .filter((pass) => (pass.expected_gain ?? 0) >= MIN_SHOWN_GAIN)
    .map(({ start_at, expected_gain }) => `+${formatShare(expected_gain ?? 0)} at ${formatClock(start_at)}`);
  return [
    is_known_to_station ? "a station knows of it" : "no station has confirmed it",
    `recall ${estimated_recall === null ? "unknown" : formatShare(estimated_recall)}`,
    ...gains.slice(0, MAX_PASS_COUNT),
  ].join(", ");
}

/** @param {{name: string}} intent */
async function createIntentItem({ name }) {
  // The intent may have been deleted since it was listed.
  const text = await sendRequest(`intents/${encodeURIComponent(name)}/progress`)
    .then((response) => response.json())
    .then(describeProgress, formatError);
  return createElement("li", {}, createElement("strong", {}, "Intent ", createElement("bdi", {}, name)), `: ${text}`);
}

export async function refreshIntents() {
  const { intents } = await fetchJson("intents");
  intents.sort((a, b) => Date.parse(a.expected_at) - Date.parse(b.expected_at));
  const items = await Promise.all(intents.slice(0, MAX_INTENT_COUNT).map(createIntentItem));
  if (intents.length > items.length) items.push(createElement("li", {}, `And ${intents.length - items.length} more`));
  patchChildren(findElement("#intents"), items);
}
