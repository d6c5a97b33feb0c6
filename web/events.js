// The cluster's history, from ListEvents.

import { createDetails, createElement, createHeading, createParagraph } from "./dom.js";
import { formatDuration, formatTime } from "./format.js";

/** @import { Message } from "./format.js" */

// Everyday administration and the steps of a failover or a return, which would bury an incident's cause.
const ROUTINE_CODES = new Set(["CLUSTER_CREATED", "VOLUMES_CREATED", "VOLUMES_SPLIT", "TOKEN_CREATED", "DISKS_UP", "OWNERS_FAILED_OVER", "RECOVERY_STARTED"]);
const SITE_LOSS_CODES = new Set(["WINNER_SET", "WINNER_DOWN", "SITE_UNREACHABLE"]);
// A loss that was recorded this soon after the site last worked is shown with one time.
const MAX_DETECTION_DELAY_MS = 10_000;

/** @typedef {{events: Message[], caveat?: string}} History The caveat says why later events may be missing. */

/** @param {Message} event */
const getMilliseconds = (event) => Number(event.timeMicros) / 1000;

/** @param {Message[]} events Oldest first. */
function createEventList(events) {
  const items = events.map((event) =>
    createElement(
      "li",
      { "data-key": `${event.mapRevision} ${event.code} ${event.message}` },
      createElement("time", {}, formatTime(getMilliseconds(event))),
      createElement("b", {}, event.code),
      createElement("div", {}, event.message + (event.tokenName ? ` (by ${event.tokenName})` : "")),
    ),
  );
  return createElement("ul", { class: "events", tabindex: 0 }, ...items.reverse());
}

/** @param {Message[]} events */
function renderSiteLoss(events) {
  const loss = events.filter((event) => SITE_LOSS_CODES.has(event.code)).at(-1);
  if (!loss) return undefined;
  const heading = createElement("b", {}, "Latest site loss");
  // No quorum decided anything about it, and its message holds its period.
  if (loss.code === "SITE_UNREACHABLE") return createElement("div", { id: "site-loss" }, createParagraph(heading, `: ${loss.message}.`));
  const decisionTime = getMilliseconds(loss);
  const earliestStart = Number(loss.earliestStartMicros) / 1000;
  const isStartKnown = decisionTime - earliestStart < MAX_DETECTION_DELAY_MS;
  const isWinnerLost = loss.code === "WINNER_DOWN";
  const end = events.slice(events.indexOf(loss)).find((event) => event.code === (isWinnerLost ? "WINNER_DOWN_ENDED" : "WINNER_CLEARED"));
  const describeStart = () => {
    if (isStartKnown) return ` at ${formatTime(decisionTime)}`;
    return `, found at ${formatTime(decisionTime)}; ${earliestStart > 0 ? `the site was last seen working at ${formatTime(earliestStart)}` : "its start is unknown"}`;
  };
  const describeEnd = () => {
    if (isWinnerLost) return end ? "It has returned." : "Its return is not recorded yet.";
    if (!end) return "It has not caught up yet.";
    if (!isStartKnown) return `It caught up at ${formatTime(getMilliseconds(end))}.`;
    return `It caught up ${formatDuration((getMilliseconds(end) - decisionTime) / 1000)} later.`;
  };
  return createElement(
    "div",
    { id: "site-loss", class: end ? "" : "critical" },
    createParagraph(heading, `${describeStart()}: ${loss.message}.`),
    createParagraph(describeEnd()),
  );
}

/** @param {History} history */
export function renderIncidents({ events, caveat }) {
  const incidents = events.filter((event) => !ROUTINE_CODES.has(event.code));
  return [
    createHeading("What happened"),
    caveat ? createElement("p", { class: "note" }, caveat) : renderSiteLoss(events),
    incidents.length > 0 ? createEventList(incidents) : !caveat && createParagraph("No incident is recorded."),
  ];
}

/** @param {History} history */
export const renderEvents = ({ events, caveat }) => [createDetails(`${caveat ? "Known" : "All"} ${events.length} events`, createEventList(events))];
