// The cluster's history, from ListEvents.

import { createDetails, createElement, createHeading, createParagraph } from "./dom.js";
import { formatDuration, formatTime } from "./format.js";

/** @import { Message } from "./format.js" */

// Everyday administration and the steps of a failover or a return, which would bury an incident's cause.
const ROUTINE_CODES = new Set(["CLUSTER_CREATED", "VOLUMES_CREATED", "TOKEN_CREATED", "DISKS_UP", "OWNERS_FAILED_OVER", "RECOVERY_STARTED"]);
const OUTAGE_CODE = "CONTROLLER_QUORUM_RESTORED";
// A loss that is recorded this close to the quorum's return may have begun at any time during the outage.
const MAX_DETECTION_DELAY_MS = 10_000;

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
  const loss = events.filter((event) => event.code === "WINNER_SET" || event.code === "WINNER_DOWN").at(-1);
  if (!loss) return undefined;
  const start = getMilliseconds(loss);
  const isWinnerLost = loss.code === "WINNER_DOWN";
  const end = events.slice(events.indexOf(loss)).find((event) => event.code === (isWinnerLost ? "WINNER_DOWN_ENDED" : "WINNER_CLEARED"));
  const isStartUnknown = events.some(
    (event) => event.code === OUTAGE_CODE && Math.abs(getMilliseconds(event) - start) < MAX_DETECTION_DELAY_MS,
  );
  const time = isStartUnknown ? `, found after an outage of the controllers at ${formatTime(start)}; its start is unknown` : ` at ${formatTime(start)}`;
  const describeEnd = () => {
    if (isWinnerLost) return end ? "It has returned." : "Its return is not recorded yet.";
    if (!end) return "It has not caught up yet.";
    if (isStartUnknown) return `It caught up at ${formatTime(getMilliseconds(end))}.`;
    return `It caught up ${formatDuration((getMilliseconds(end) - start) / 1000)} later.`;
  };
  return createElement(
    "div",
    { id: "site-loss", class: end ? "" : "critical" },
    createParagraph(createElement("b", {}, "Latest site loss"), `${time}: ${loss.message}.`),
    createParagraph(describeEnd()),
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
