// Sites, disks, the link, controllers and nodes, from GetStatus.

import { createDetails, createElement, createHeading, createParagraph, createTable } from "./dom.js";
import { createAction, createBadge, createNodeLink, formatBytes, formatNumber, getStateName } from "./format.js";

/** @import { Message } from "./format.js" */
/** @import { LoadWindow } from "./load.js" */

const DISK_MARKS = /** @type {Record<string, string>} */ ({ down: "!", failed: "×", unknown: "?" });

/** @param {Message} disk */
function renderDiskDetails(disk) {
  const state = getStateName(disk.state);
  return createElement(
    "div",
    { class: `disk-details ${state}`, "data-key": "disk-details" },
    createParagraph(createElement("b", {}, disk.name), ` is ${state}${disk.reason ? `: ${disk.reason}` : ""}`),
    state === "up" && createParagraph(`${formatBytes(disk.usedBytes)} of ${formatBytes(disk.capacityBytes)} used · ${formatNumber(disk.replicaCount)} copies`),
    disk.volumes.length > 0 && createParagraph(`Volumes that list it (${disk.volumes.length}): ${disk.volumes.join(", ")}`),
    disk.commitLogs.length > 0 && createParagraph(`Commit logs that list it (${disk.commitLogs.length}): ${disk.commitLogs.join(", ")}`),
    disk.action && createAction(disk.action),
  );
}

/**
 * @param {Message} site
 * @param {Message} status
 * @param {string | undefined} selectedDiskName
 */
function renderSite(site, status, selectedDiskName) {
  /** @type {Message[]} */
  const disks = status.disks.filter((/** @type {Message} */ disk) => disk.site === site.name);
  const selected =
    disks.find((disk) => disk.name === selectedDiskName) ??
    disks.find((disk) => getStateName(disk.state) === "failed") ??
    disks.find((disk) => getStateName(disk.state) !== "up");
  const createCell = (/** @type {Message} */ disk) => {
    const state = getStateName(disk.state);
    const label = `${disk.name}: ${state}`;
    const attributes = { class: `disk ${state}`, "data-key": disk.name, "aria-label": label, "aria-pressed": disk === selected, title: label };
    return createElement("button", attributes, DISK_MARKS[state]);
  };
  const groups = [...new Set(disks.map((disk) => disk.diskGroup))].sort().map((name) => {
    const cells = disks.filter((disk) => disk.diskGroup === name).map(createCell);
    return createElement("div", { class: "group" }, createElement("span", {}, name), createElement("div", { class: "disks" }, ...cells));
  });
  const facts = [
    !status.isMapUnconfirmed && `Owns ${formatNumber(site.ownedVolumeCount)} volumes`,
    site.unknownDiskCount < site.diskCount && `${formatNumber(site.upDiskCount)} of ${formatNumber(site.diskCount)} disks up`,
    site.unknownDiskCount > 0 && `${formatNumber(site.unknownDiskCount)} disks unknown`,
    site.usedBytes !== undefined && `${formatBytes(site.usedBytes)} used`,
  ];
  return createElement(
    "section",
    {},
    createHeading(site.name, createBadge(site.state), site.isDrained && "drained"),
    createParagraph(facts.filter(Boolean).join(" · ")),
    ...groups,
    selected && renderDiskDetails(selected),
  );
}

/**
 * @param {Message} status
 * @param {LoadWindow} load
 */
function renderLink(status, load) {
  const state = getStateName(status.linkState);
  /** @type {number[]} */
  const delays = load.latest.nodes.map((/** @type {Message} */ node) => node.linkDelayMs);
  // The winner stays recorded while the other site catches up.
  const winner = status.sites.find((/** @type {Message} */ site) => site.name === status.winnerSite);
  const other = status.sites.find((/** @type {Message} */ site) => site !== winner);
  const winnerState = getStateName(winner?.state);
  const isWinnerServing = ["up", "impaired"].includes(winnerState) && status.counters.servedVolumeCount > 0;
  const controllerRows = status.controllers.map((/** @type {Message} */ controller) => {
    const controllerState = getStateName(controller.state);
    return [controller.name, createBadge(controller.state, controller.isActive ? "active" : controllerState.replace("impaired", "no vote")), createElement("span", { class: "version", title: controller.version }, controller.version)];
  });
  return createElement(
    "section",
    { id: "link" },
    createHeading("Link", createBadge(status.linkState)),
    state === "down" && createParagraph("The sites cannot reach each other."),
    isWinnerServing && getStateName(other.state) === "down" && createParagraph(`${winner.name} serves for both`),
    winnerState === "down" && createParagraph(`${winner.name} is lost, and ${other.name} has not caught up with it`),
    state === "up" && delays.length > 0 && createParagraph(`Queueing ${Math.max(...delays).toFixed(1)} ms`),
    state === "up" && createParagraph(`Repair ${formatBytes(load.computeRate((node) => node.resyncLinkSentBytes))}/s`),
    createTable(["Controllers", "", ""], controllerRows),
  );
}

/**
 * @param {Message} status
 * @param {LoadWindow} load
 * @param {string | undefined} selectedDiskName
 */
export function renderSites(status, load, selectedDiskName) {
  const [first, ...others] = status.sites.map((/** @type {Message} */ site) => renderSite(site, status, selectedDiskName));
  return [first, renderLink(status, load), ...others];
}

/** @param {Message[]} nodes */
export function renderNodes(nodes) {
  const versions = [...new Set(nodes.flatMap((node) => node.version || []))].sort();
  const rows = nodes.map((node) => [createNodeLink(node), node.site, createBadge(node.state), node.version || "?"]);
  return [createDetails(`${nodes.length} nodes, version ${versions.join(" and ") || "unknown"}`, createTable(["Node", "Site", "State", "Version"], rows))];
}

/** @param {Message[]} nodes The last known ones. */
export function renderOtherNodes(nodes) {
  const links = nodes.filter((node) => node.clientUrl !== location.origin).map((node) => createElement("li", {}, createNodeLink(node)));
  return [
    createHeading("This node does not answer"),
    createParagraph("The rest of the cluster may still be serving. The page keeps trying, and every other node serves the same page:"),
    createElement("ul", { class: "links" }, ...links),
  ];
}
