// Signs in, polls the node that served the page, and updates the panels.

import { findElement, updateChildren } from "./dom.js";
import { renderEvents, renderIncidents } from "./events.js";
import { createBadge, formatTime } from "./format.js";
import { renderNodes, renderOtherNodes, renderSites } from "./hardware.js";
import { LoadWindow, renderRequests } from "./load.js";
import { renderKeys, renderKeyspaces, renderOffices, renderSlowRequests } from "./profile.js";
import { renderCopies, renderFindings, renderReadiness, renderRebuild, renderService } from "./summary.js";

/** @import { Message } from "./format.js" */

const POLL_INTERVAL_MS = 1000;
// As many as the cluster retains.
const MAX_EVENT_COUNT = 2000;

/** An error reply of the node, as opposed to no reply. */
class ReplyError extends Error {
  /**
   * @param {number} httpStatus
   * @param {string} message
   */
  constructor(httpStatus, message) {
    super(message);
    this.httpStatus = httpStatus;
  }
}

/** What the page knows under one token. */
class Session {
  /** @type {Message | undefined} Undefined unless the last poll succeeded. */
  status;
  /** @type {Message[]} */
  knownNodes = [];
  load = new LoadWindow();
  /** @type {import("./events.js").History} */
  history = { events: [] };
  /** Whether the last poll got no reply. */
  isNodeSilent = false;
  /** @type {string | undefined} */
  selectedDiskName;

  /** @param {string} token */
  constructor(token) {
    this.token = token;
  }

  /**
   * @param {string} method
   * @param {Message} request
   * @returns {Promise<Message>}
   */
  async callMethod(method, request) {
    const response = await fetch(`/twinstore.v1.${method}`, {
      method: "POST",
      headers: { "Content-Type": "application/json", "Connect-Timeout-Ms": "2000", Authorization: `Bearer ${this.token}` },
      body: JSON.stringify(request),
      signal: AbortSignal.timeout(4000),
    });
    const body = await response.json();
    if (!response.ok) throw new ReplyError(response.status, body.message);
    return body;
  }

  async fetchEvents() {
    const { events } = this.history;
    const reply = await this.callMethod("AdminService/ListEvents", { afterRevision: events.at(-1)?.mapRevision });
    const caveat = reply.isMapUnconfirmed ? "No quorum of controllers answers, so the latest events may be missing." : undefined;
    this.history = { events: [...events, ...reply.events].slice(-MAX_EVENT_COUNT), caveat };
  }

  async refresh() {
    const [status, statistics, events] = await Promise.allSettled([
      this.callMethod("AdminService/GetStatus", { omitVolumes: true }),
      this.callMethod("MonitorService/GetStatistics", {}).then((reply) => this.load.addSample(reply)),
      this.fetchEvents(),
    ]);
    if (statistics.status === "rejected") this.load.recordError(statistics.reason);
    if (events.status === "rejected") this.history.caveat = `The latest events could not be read: ${events.reason.message}`;
    this.status = undefined;
    this.isNodeSilent = status.status === "rejected" && !(status.reason instanceof ReplyError);
    if (status.status === "rejected") throw status.reason;
    this.status = status.value;
    if (status.value.nodes.length > 0) this.knownNodes = status.value.nodes;
  }
}

/** @type {Session | undefined} */
let session;

/** @param {Session} session */
function renderPanels({ status, load, history, selectedDiskName }) {
  if (!status) return {};
  const nodeCount = load.latest.nodes.length;
  const scope = nodeCount < status.nodes.length ? ` on the ${nodeCount} of ${status.nodes.length} nodes that answer` : "";
  return {
    service: renderService(status.counters),
    readiness: renderReadiness(status, load),
    rebuild: renderRebuild(status, load),
    findings: renderFindings(status.findings, load),
    incidents: renderIncidents(history),
    sites: renderSites(status, load, selectedDiskName),
    requests: renderRequests(status, load),
    copies: renderCopies(status),
    offices: renderOffices(load.latest.load, scope),
    keys: renderKeys(load.latest.load, scope),
    keyspaces: renderKeyspaces(status.keyspaces),
    "slow-requests": renderSlowRequests(load.latest.load),
    nodes: renderNodes(status.nodes),
    events: renderEvents(history),
  };
}

function updatePage() {
  const status = session?.status;
  /** @type {Record<string, import("./dom.js").Child[] | undefined>} */
  const panels = session ? renderPanels(session) : {};
  for (const panel of document.querySelectorAll("main > [id], .columns > [id]")) updateChildren(panel, panels[panel.id] ?? []);
  const otherNodes = session?.isNodeSilent ? session.knownNodes : [];
  updateChildren(findElement("#other-nodes"), otherNodes.length > 0 ? renderOtherNodes(otherNodes) : []);
  updateChildren(findElement("#health"), [createBadge(status?.health)]);
  findElement("main").hidden = !status;
  findElement("#other-nodes").hidden = otherNodes.length === 0;
  findElement("#sign-in").hidden = session !== undefined;
  findElement("#sign-out").hidden = session === undefined;
}

/** @param {string} message */
function signOut(message) {
  sessionStorage.removeItem("token");
  session = undefined;
  findElement("#connection").textContent = message;
  updatePage();
}

/** @param {string} token */
async function runSession(token) {
  // fetch() throws on other characters in a header.
  const invalid = /[^\x21-\x7e]/u.exec(token);
  if (invalid) return signOut(`The token contains "${invalid[0]}", which no token does. Paste it without quotes or spaces.`);
  sessionStorage.setItem("token", token);
  const current = (session = new Session(token));
  findElement("#connection").textContent = "Connecting";
  updatePage();
  while (session === current) {
    const error = await current.refresh().catch((/** @type {Error} */ reason) => reason);
    if (session !== current) return;
    if (error instanceof ReplyError && error.httpStatus === 401) return signOut(`Sign-in failed: ${error.message}`);
    findElement("#connection").textContent = error ? `No current data: ${error.message}` : `Updated ${formatTime(Date.now())}`;
    updatePage();
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
  }
}

findElement("#sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  const token = findElement("#token").value.trim();
  findElement("#token").value = "";
  runSession(token);
});
findElement("#sign-out").addEventListener("click", () => signOut("Signed out"));
findElement("#sites").addEventListener("click", ({ target }) => {
  if (!session || !(target instanceof HTMLButtonElement)) return;
  session.selectedDiskName = target.dataset.key;
  updatePage();
});

const storedToken = sessionStorage.getItem("token");
if (storedToken === null) updatePage();
else runSession(storedToken);
