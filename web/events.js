// The cluster's history, from ListEvents.

import { createDetails, createElement, createHeading, createParagraph } from "./dom.js";
import { formatDuration, formatTime } from "./format.js";

/** @import { Message } from "./format.js" */

// Everyday administration and the steps of a failover or a return, which would bury an incident's cause.
const ROUTINE_CODES = new Set(["CLUSTER_CREATED", "VOLUMES_CREATED", "TOKEN_CREATED", "DISKS_UP", "OWNERS_FAILED_OVER", "RECOVERY_STARTED"]);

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
  const index = events.map((event) => event.code).lastIndexOf("WINNER_SET");
  if (index < 0) return undefined;
  const start = getMilliseconds(events[index]);
  const end = events.slice(index).find((event) => event.code === "WINNER_CLEARED");
  return createElement(
    "div",
    { id: "site-loss", class: end ? "" : "critical" },
    createParagraph(createElement("b", {}, "Latest site loss"), ` at ${formatTime(start)}: ${events[index].message}.`),
    createParagraph(end ? `It caught up ${formatDuration((getMilliseconds(end) - start) / 1000)} later.` : "It has not caught up yet."),
  );
}

/** @param {{events: Message[], isCurrent: boolean}} history */
export function renderIncidents({ events, isCurrent }) {
  const incidents = events.filter((event) => !ROUTINE_CODES.has(event.code));
  return [
    createHeading("What happened"),
    !isCurrent && createElement("p", { class: "note" }, "No quorum of controllers answers, so the latest events may be missing."),
    isCurrent && renderSiteLoss(events),
    incidents.length > 0 ? createEventList(incidents) : isCurrent && createParagraph("No incident is recorded."),
  ];
}

/** @param {Message[]} events */
export const renderEvents = (events) => [createDetails(`All ${events.length} events`, createEventList(events))];
