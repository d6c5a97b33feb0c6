// Where the load comes from, and the sizes of the keyspaces.

import { createDetails, createElement, createHeading, createParagraph, createTable } from "./dom.js";
import { formatBytes, formatNumber, formatTime } from "./format.js";

/** @import { Message } from "./format.js" */
/** @import { Child } from "./dom.js" */

/**
 * Isolates a client's text, so that its direction marks reorder no other cell.
 * @param {string} text
 */
const createName = (text) => createElement("bdi", { class: "name" }, text);

/** @param {Message} row The key is absent unless the token may read it. */
const createKey = (row) => (row.key === undefined ? createElement("span", { class: "note" }, `a key of ${row.keyspace}`) : createName(row.key));

/**
 * @param {string} key Identifies the table across updates.
 * @param {string[]} headings
 * @param {Child[][]} rows
 */
const createList = (key, headings, rows) => rows.length > 0 && createElement("div", { "data-key": key, class: "list" }, createTable(headings, rows));

/** @param {Message} request */
function formatStages({ stages, lastVotingVolume }) {
  const formatStage = (/** @type {Message} */ { name, durationMs }) =>
    `${name} ${Math.round(durationMs)}${name === "lock" ? ` (volume ${lastVotingVolume})` : ""}`;
  return stages.map(formatStage).join(", ");
}

/**
 * @param {Message | undefined} profile A LoadProfile.
 * @param {string} scope Names the nodes that it covers, unless those are all.
 */
export function renderOffices(profile, scope) {
  if (!profile) return [createHeading("Busiest offices"), createElement("p", { class: "note" }, "Unknown")];
  const { commitsPerSecond, conflictsPerSecond } = profile;
  const rows = profile.offices.map((/** @type {Message} */ row) => [
    createName(row.office),
    ...[row.requestsPerSecond, row.operationsPerSecond, row.conflictsPerSecond, row.refusalsPerSecond].map(formatNumber),
    formatBytes(row.bytesPerSecond),
  ]);
  return [
    createHeading("Busiest offices"),
    createParagraph(
      commitsPerSecond === 0
        ? `No commits${scope} in the last seconds.`
        : `${formatNumber(commitsPerSecond)} commits/s${scope}, ${formatNumber((100 * conflictsPerSecond) / commitsPerSecond)}% with a failed condition.`,
    ),
    createList("offices", ["Office", "Requests/s", "Operations/s", "Conflicts/s", "Refused/s", "Data/s"], rows),
  ];
}

/**
 * @param {Message | undefined} profile
 * @param {string} scope As in renderOffices().
 */
export function renderKeys(profile, scope) {
  if (!profile) return [createHeading("Busiest keys"), createElement("p", { class: "note" }, "Unknown")];
  const { hotKeys, contendedKeys } = profile;
  const createRows = (/** @type {Message[]} */ rows, /** @type {string[]} */ ...fields) =>
    rows.map((row) => [createKey(row), String(row.volume), ...fields.map((field) => formatNumber(row[field]))]);
  return [
    createHeading("Busiest keys"),
    createList("contended", ["Most contended", "Volume", "Conflicts/s"], createRows(contendedKeys.slice(0, 3), "conflictsPerSecond")),
    createList("hot", ["Hottest", "Volume", "Reads/s", "Writes/s"], createRows(hotKeys.slice(0, 7), "readsPerSecond", "writesPerSecond")),
    hotKeys.length === 0 && createParagraph(`No key was used${scope} in the last seconds.`),
    [...hotKeys, ...contendedKeys].some((row) => row.key === undefined) &&
      createElement("p", { class: "note", "data-key": "note" }, "A key is shown only to a token that may read it."),
  ];
}

/** @param {Message | undefined} profile */
export function renderSlowRequests(profile) {
  const items = (profile?.slowRequests ?? []).map((/** @type {Message} */ row) =>
    createElement(
      "li",
      { "data-key": row.requestId },
      createElement("time", {}, formatTime(Number(row.timeMicros) / 1000)),
      createElement("b", {}, `${row.method} ${row.requestId}`),
      " of ",
      createElement("bdi", {}, row.office),
      `: status ${row.httpStatus} after ${formatNumber(row.durationMs)} ms; ${formatStages(row)}`,
      row.key !== undefined && createName(row.key),
    ),
  );
  return [createDetails(profile ? `Latest slow requests (${items.length})` : "Slow requests are unknown", createElement("ul", {}, ...items))];
}

/** @param {Message[]} keyspaces */
export function renderKeyspaces(keyspaces) {
  const rows = keyspaces.map((row) => [row.name, String(row.volumeCount), formatBytes(row.sizeBytes), formatBytes(row.maxVolumeBytes)]);
  return [createHeading("Keyspaces"), createList("keyspaces", ["Keyspace", "Volumes", "Size of one copy", "Largest volume"], rows)];
}
