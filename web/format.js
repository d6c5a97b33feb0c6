// Formats the API's values. An absent number is unknown, and is never shown as 0.

import { createElement } from "./dom.js";

/** @typedef {Record<string, any>} Message A protobuf message in JSON. */

/** @param {string | undefined} value An enum value such as HEALTH_OK. */
export const getStateName = (value) => (value ?? "UNKNOWN").replace(/.*_/, "").toLowerCase();

/**
 * @param {string | undefined} state
 * @param {string} text
 */
export const createBadge = (state, text = getStateName(state)) => createElement("span", { class: `badge ${getStateName(state)}` }, text);

/** @param {unknown} value */
export const formatNumber = (value) =>
  value === undefined ? "?" : Number(value).toLocaleString("en", Number(value) < 10 ? { maximumSignificantDigits: 2 } : { maximumFractionDigits: 0 });

/** @param {unknown} value */
export function formatBytes(value) {
  if (value === undefined) return "?";
  const bytes = Number(value);
  const exponent = Math.max(0, Math.min(4, Math.floor(Math.log10(bytes) / 3)));
  return `${(bytes / 1000 ** exponent).toFixed(exponent > 0 ? 1 : 0)} ${["B", "kB", "MB", "GB", "TB"][exponent]}`;
}

/** @param {number} seconds */
export function formatDuration(seconds) {
  if (seconds < 120) return `${Math.round(seconds)} s`;
  const minutes = Math.round(seconds / 60);
  return minutes < 120 ? `${minutes} min` : `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
}

/**
 * In UTC, as the command line prints it.
 * @param {number} milliseconds Since 1970.
 */
export const formatTime = (milliseconds) => `${new Date(milliseconds).toISOString().slice(0, 19).replace("T", " ")} UTC`;

/** @param {string} action A next step, with its commands in backticks. */
export const createAction = (action) =>
  createElement("p", {}, "Next: ", ...action.split("`").map((part, index) => (index % 2 ? createElement("code", {}, part) : part)));

/** @param {Message} node */
export const createNodeLink = (node) => (node.clientUrl.startsWith("https://") ? createElement("a", { href: node.clientUrl }, node.name) : node.name);
