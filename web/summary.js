// Service, readiness, repair and next steps, from GetStatus.

import { createDetails, createElement, createHeading, createParagraph, createTable } from "./dom.js";
import { createAction, createBadge, formatBytes, formatDuration, formatNumber, getStateName } from "./format.js";
import { describeSlowCounters } from "./load.js";

/** @import { Message } from "./format.js" */
/** @import { LoadWindow } from "./load.js" */

// A finding's message lists this many of its names.
const LISTED_NAME_COUNT = 8;

/** @param {Message} counters */
export const renderService = (counters) => [createElement("p", { class: `headline ${getStateName(counters.state)}` }, counters.message)];

/**
 * @param {Message} site
 * @param {Message | undefined} projection Its SiteReadiness.
 */
function describeTakeover(site, projection) {
  const obstacles = site.takeoverObstacles.length > 0 ? site.takeoverObstacles : (projection?.obstacles ?? []);
  if (obstacles.length > 0) return { state: "CRITICAL", text: `cannot take over: ${obstacles.join("; ")}.` };
  if (!projection) return { state: "UNKNOWN", text: "has the copies and disks. Whether it could carry the load is not known." };
  const cpu = `${formatNumber(100 * projection.projectedCpuUtilization)}% CPU`;
  if (projection.wouldShedDeferrableWork) return { state: "DEGRADED", text: `would carry the counters, and shed batch work and reports (${cpu}).` };
  return { state: "OK", text: `could carry everything alone (${cpu}).` };
}

/**
 * @param {Message} status
 * @param {LoadWindow} load
 */
export function renderReadiness(status, load) {
  /** @type {{name: string, state: string, text: string}[]} */
  const takeovers = status.sites.map((/** @type {Message} */ site) => {
    const projection = load.latest.readiness.find((/** @type {Message} */ other) => other.site === site.name);
    return { name: site.name, ...describeTakeover(site, projection) };
  });
  // `isFailoverReady` does not cover the load, so the heading is the worst of the lines below it.
  const describeVerdict = () => {
    if (status.isFailoverReady === undefined) return "unknown";
    if (!status.isFailoverReady || takeovers.some(({ state }) => state === "CRITICAL")) return "not ready";
    return takeovers.some(({ state }) => state === "UNKNOWN") ? "automatic, capacity unknown" : "ready";
  };
  return [createHeading(`Failover: ${describeVerdict()}`), ...takeovers.map(({ name, state, text }) => createParagraph(createBadge(state, name), ` ${text}`))];
}

/** @param {Message} status */
const lacksRoom = ({ findings }) => findings.some((/** @type {Message} */ finding) => finding.code === "COPIES_LACK_ROOM");

/** @param {Message} site */
const isSuspended = (site) => site.mirroringSuspension !== undefined;

/**
 * What prevents the repair of degraded volumes, if anything does.
 * @param {Message} status
 * @param {boolean} hasAllCopies
 */
function describeRepairObstacle(status, hasAllCopies) {
  if (getStateName(status.linkState) === "down") return "it needs the link between the sites";
  const suspended = status.sites.find(isSuspended);
  if (suspended) return `mirroring to ${suspended.name} is suspended`;
  if (hasAllCopies) return undefined;
  if (status.disks.some((/** @type {Message} */ disk) => getStateName(disk.state) !== "up")) return "it needs the missing disks or their replacements";
  return lacksRoom(status) ? "no disk has room" : undefined;
}

/** @param {Message} summary */
const countCopyingReplicas = (summary) => summary.syncingReplicaCount - summary.logOnlyReplicaCount;

/**
 * @param {Message} status
 * @param {boolean} hasAllCopies
 */
function describeRepair(status, hasAllCopies) {
  const { summary, commitLogSummary } = status;
  if (summary.repair) {
    const seconds = Number(summary.repair.remainingSeconds);
    return `${formatBytes(summary.repair.remainingBytes)} left, ${seconds > 0 ? `about ${formatDuration(seconds)}` : "time not yet known"}`;
  }
  const obstacle = describeRepairObstacle(status, hasAllCopies);
  if (countCopyingReplicas(summary) > 0) return `No estimate yet${obstacle ? `; ${obstacle}` : ""}`;
  if (summary.logOnlyReplicaCount > 0 && !lacksRoom(status) && !status.sites.some(isSuspended)) return "Waiting up to ten minutes for the missing disks to return";
  if (summary.degradedCount + summary.criticalCount > 0) return `None is running${obstacle ? `: ${obstacle}` : ""}`;
  if (commitLogSummary.degradedCount + commitLogSummary.criticalCount > 0) return "Only commit logs lack copies";
  return summary.unknownCount + commitLogSummary.unknownCount > 0 ? "Unknown" : "None is needed";
}

/**
 * @param {Message} status
 * @param {LoadWindow} load
 */
export function renderRebuild(status, load) {
  const { summary, isMapUnconfirmed } = status;
  if (isMapUnconfirmed) return [createHeading("Repair"), createParagraph("Copies and repair are unknown without a quorum of controllers.")];
  /** @type {number[]} */
  const counts = summary.countByHealthyCopies;
  const max = (summary.volumeCount - summary.unknownCount) * summary.targetCopies;
  const value = counts.reduce((sum, count, copies) => sum + count * Math.min(copies, summary.targetCopies), 0);
  const limits = new Set(load.latest.nodes.flatMap((/** @type {Message} */ node) => node.resyncLimit || []));
  const copyingCount = countCopyingReplicas(summary);
  const facts = [
    max > 0 && `${formatNumber(value)} of ${formatNumber(max)} copies are healthy`,
    summary.unknownCount > 0 && `those of ${formatNumber(summary.unknownCount)} volumes are unknown`,
    copyingCount > 0 && `${formatNumber(copyingCount)} syncing at ${formatBytes(load.computeRate((node) => node.resyncFetchedBytes))}/s`,
    copyingCount > 0 && limits.size > 0 && `limited by ${[...limits].join(", ")}`,
    summary.logOnlyReplicaCount > 0 && `${formatNumber(summary.logOnlyReplicaCount)} replacements take only new writes`,
  ];
  return [
    createHeading("Repair"),
    createElement("p", { class: "headline" }, describeRepair(status, value === max)),
    max > 0 && createElement("progress", { class: value < max ? "degraded" : "ok", max, value }),
    createParagraph(facts.filter(Boolean).join(" · ")),
  ];
}

/**
 * @param {Message[]} findings
 * @param {LoadWindow} load
 */
export function renderFindings(findings, load) {
  const items = findings.map(({ code, health, message, action, names }) =>
    createElement(
      "li",
      { class: getStateName(health), "data-key": code },
      createParagraph(createElement("b", {}, code), ` ${message}`),
      names.length > LISTED_NAME_COUNT && createDetails(`All ${names.length}`, createParagraph(names.join(", "))),
      createAction(action),
    ),
  );
  const slowdown = describeSlowCounters(load);
  if (slowdown) {
    const action = createAction("Check the link's round trip, the disks' sync latency in `twinstore disk list`, and the load.");
    items.push(createElement("li", { class: "degraded", "data-key": "slow-counters" }, createParagraph(slowdown), action));
  }
  return [createHeading("What to do"), items.length > 0 ? createElement("ul", {}, ...items) : createParagraph("The cluster reports no problem.")];
}

/** @param {Message} summary */
function describeCommitLogs({ volumeCount, healthyCount, degradedCount, criticalCount, unknownCount, unavailableCount }) {
  const facts = [
    `${formatNumber(healthyCount)} of ${formatNumber(volumeCount)} healthy`,
    degradedCount > 0 && `${formatNumber(degradedCount)} degraded`,
    criticalCount > 0 && `${formatNumber(criticalCount)} critical`,
    unknownCount > 0 && `${formatNumber(unknownCount)} unknown`,
    unavailableCount > 0 && `${formatNumber(unavailableCount)} not serving`,
  ];
  return `Commit logs: ${facts.filter(Boolean).join(" · ")}`;
}

/** @param {Message} status */
export function renderCopies({ summary, commitLogSummary, isMapUnconfirmed }) {
  const createRow = (/** @type {string} */ label, /** @type {string} */ tone, /** @type {number} */ count) => [
    label,
    createElement("progress", { class: tone, max: summary.volumeCount, value: count }),
    formatNumber(count),
  ];
  /** @type {number[]} */
  const counts = summary.unknownCount < summary.volumeCount ? summary.countByHealthyCopies : [];
  const rows = counts.map((count, copies) => createRow(`${copies}`, copies >= summary.targetCopies ? "ok" : copies > 1 ? "degraded" : "critical", count));
  if (summary.unknownCount > 0) rows.unshift(createRow("unknown", "unknown", summary.unknownCount));
  return [
    createHeading("Volumes by healthy copies"),
    createTable(["Copies", "", "Volumes"], rows.reverse()),
    !isMapUnconfirmed && createParagraph(`${formatNumber(summary.awayOwnerCount)} owned away from home`),
    createElement("p", { id: "commit-logs" }, describeCommitLogs(commitLogSummary)),
  ];
}
