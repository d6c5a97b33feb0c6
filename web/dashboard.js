// Polls the node that served the page. Cluster data reaches the page only as text nodes and attributes.

/** @typedef {Record<string, any>} Message A protobuf message in JSON, where zero values may be absent. */
/** @typedef {{status: Message, statistics: Message, events: Message[], time: number}} Sample */

const POLL_INTERVAL_MS = 1000;
// Rates and percentiles cover this many samples.
const WINDOW_SAMPLE_COUNT = 6;
const DISK_MARKS = /** @type {Record<string, string>} */ ({ down: "!", failed: "×", unknown: "?" });

/** @type {Sample[]} */
const samples = [];

/** @param {string} selector */
const findElement = (selector) => /** @type {HTMLInputElement} */ (document.querySelector(selector));

/**
 * @param {string} tag
 * @param {object} properties
 * @param {...(Node | string)} children
 */
function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

/** @param {string} text */
const createParagraph = (text) => createElement("p", {}, text);

/**
 * @param {string[]} headings
 * @param {(Node | string)[][]} rows
 */
function createTable(headings, rows) {
  const createRow = (/** @type {string} */ tag, /** @type {(Node | string)[]} */ cells) =>
    createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  return createElement("table", {}, createRow("th", headings), ...rows.map((row) => createRow("td", row)));
}

/** @param {string | undefined} value An enum value such as HEALTH_OK. */
const getStateName = (value) => (value ?? "UNKNOWN").replace(/.*_/, "").toLowerCase();

/** @param {string | undefined} value */
const createBadge = (value) => createElement("span", { className: `badge ${getStateName(value)}` }, getStateName(value));

/** @param {unknown} value */
const formatCount = (value) => Math.round(Number(value ?? 0)).toLocaleString("en");

/** @param {unknown} value */
function formatBytes(value) {
  const bytes = Number(value ?? 0);
  const exponent = Math.max(0, Math.min(4, Math.floor(Math.log10(bytes) / 3)));
  return `${(bytes / 1000 ** exponent).toFixed(exponent > 0 ? 1 : 0)} ${["B", "kB", "MB", "GB", "TB"][exponent]}`;
}

/**
 * The increase per second of a node's counter, summed over the nodes that answered in both samples.
 * @param {(node: Message) => unknown} getCount
 */
function computeRate(getCount) {
  const [first, last] = [samples[0], samples[samples.length - 1]];
  let increase = 0;
  for (const node of last.statistics.nodes ?? []) {
    const earlier = first.statistics.nodes?.find((/** @type {Message} */ other) => other.name === node.name);
    if (earlier) increase += Math.max(0, Number(getCount(node) ?? 0) - Number(getCount(earlier) ?? 0));
  }
  return first === last ? 0 : (1000 * increase) / (last.time - first.time);
}

/**
 * @param {Message} site
 * @param {Message} status
 */
function renderSite(site, status) {
  /** @type {Map<string, Node[]>} */
  const groups = new Map();
  for (const disk of status.disks ?? []) {
    if (disk.site !== site.name) continue;
    const state = getStateName(disk.state);
    const title = `${disk.name}: ${state}. ${disk.reason ?? ""}\n${formatBytes(disk.usedBytes)}, ${formatCount(disk.replicaCount)} copies`;
    const cell = createElement("span", { className: `disk ${state}`, title }, DISK_MARKS[state] ?? "");
    groups.set(disk.diskGroup, [...(groups.get(disk.diskGroup) ?? []), cell]);
  }
  return createElement(
    "section",
    { className: "site" },
    createElement("h2", {}, site.name, createBadge(site.state), site.isDrained ? "drained" : ""),
    createParagraph(
      `Owns ${formatCount(site.ownedVolumeCount)} volumes · ${formatCount(site.upDiskCount)} of ` +
        `${formatCount(site.diskCount)} disks up · ${formatBytes(site.usedBytes)} used`,
    ),
    ...[...groups.keys()].sort().map((name) =>
      createElement(
        "div",
        { className: "group" },
        createElement("span", {}, name),
        createElement("div", { className: "disks" }, ...(groups.get(name) ?? [])),
      ),
    ),
  );
}

/** @param {Sample} sample */
function renderLink({ status, statistics }) {
  const delay = Math.max(0, ...(statistics.nodes ?? []).map((/** @type {Message} */ node) => node.linkDelayMs ?? 0));
  // The winner stays recorded while the other site catches up.
  const isSiteDown = status.winnerSite && status.sites.some((/** @type {Message} */ site) => getStateName(site.state) === "down");
  return createElement(
    "section",
    {},
    createElement("h2", {}, "Link"),
    createParagraph(isSiteDown ? `${status.winnerSite} serves for both` : `Queueing ${delay.toFixed(1)} ms`),
    createParagraph(`Repair ${formatBytes(computeRate((node) => node.resyncLinkSentBytes))}/s`),
    createTable(
      ["Controllers"],
      (status.controllers ?? []).map((/** @type {Message} */ controller) => [
        controller.name + (controller.isActive ? " ★" : ""),
        createBadge(controller.state),
      ]),
    ),
  );
}

/** @param {Message} summary */
function renderCopies(summary) {
  /** @type {number[]} */
  const counts = summary.countByHealthyCopies ?? [];
  const rows = counts.map((count, copies) => {
    const className = copies >= summary.targetCopies ? "ok" : copies > 1 ? "degraded" : "critical";
    return [`${copies}`, createElement("progress", { className, max: summary.volumeCount, value: count }), formatCount(count)];
  });
  return [
    createTable(["Copies", "", "Volumes"], rows.reverse()),
    createParagraph(`${formatCount(summary.unavailableCount)} cannot take writes`),
    createParagraph(`${formatCount(summary.awayOwnerCount)} owned away from home`),
  ];
}

/** @param {Sample} sample */
function renderRebuild({ status, statistics }) {
  /** @type {number[]} */
  const counts = status.summary?.countByHealthyCopies ?? [];
  const targetCopies = status.summary?.targetCopies ?? 0;
  const max = (status.summary?.volumeCount ?? 0) * targetCopies;
  const value = counts.reduce((sum, count, copies) => sum + count * Math.min(copies, targetCopies), 0);
  const limits = new Set((statistics.nodes ?? []).flatMap((/** @type {Message} */ node) => node.resyncLimit || []));
  return [
    createElement("progress", { className: value < max ? "degraded" : "ok", max, value }),
    createParagraph(`${formatCount(value)} of ${formatCount(max)} copies are healthy`),
    createParagraph(
      `${formatCount(status.summary?.syncingReplicaCount)} syncing at ${formatBytes(computeRate((node) => node.resyncFetchedBytes))}/s`,
    ),
    createParagraph(limits.size > 0 && value < max ? `Limited by: ${[...limits].join(", ")}` : ""),
  ];
}

/** @param {Message} statistics */
function renderRequests(statistics) {
  /** @type {number[]} */
  const bounds = [...(statistics.latencyBoundsMs ?? []), Infinity];
  const rows = ["counter", "batch", "report"].map((name, index) => {
    const rates = bounds.map((_, bucket) => computeRate((node) => node.priorities[index].latencyCounts[bucket]));
    const total = rates.reduce((sum, rate) => sum + rate, 0);
    const formatPercentile = (/** @type {number} */ fraction) => {
      let sum = 0;
      if (total === 0) return "–";
      const bound = bounds[rates.findIndex((rate) => (sum += rate) >= fraction * total)];
      return Number.isFinite(bound) ? `≤ ${bound}` : `> ${bounds.at(-2)}`;
    };
    const refused = computeRate((node) => node.priorities[index].refusedCount);
    return [name, formatCount(total), formatCount(refused), formatPercentile(0.5), formatPercentile(0.99)];
  });
  return createTable(["Class", "Per s", "Shed", "p50 ms", "p99 ms"], rows);
}

/** @param {Sample} sample */
function renderReadiness({ status, statistics }) {
  const describe = (/** @type {Message} */ site) => {
    if (!site.canCarryCounters) return "cannot carry the counters";
    return site.wouldShedDeferrableWork ? "would shed batch work and reports" : "carries everything";
  };
  const rows = (statistics.readiness ?? []).map((/** @type {Message} */ site) => [
    site.site,
    `${formatCount(100 * (site.projectedCpuUtilization ?? 0))}%`,
    describe(site),
  ]);
  return [
    createParagraph(`Automatic failover is ${status.isFailoverReady ? "possible" : "not possible"} now.`),
    createTable(["Alone", "CPU", ""], rows),
  ];
}

/** @param {Sample} sample */
function renderPage(sample) {
  const { status, statistics, events } = sample;
  const [first, ...others] = (status.sites ?? []).map((/** @type {Message} */ site) => renderSite(site, status));
  const findings = (status.findings ?? []).map((/** @type {Message} */ finding) =>
    createElement("li", { className: getStateName(finding.health) }, createElement("b", {}, finding.code), ` ${finding.message}`),
  );
  // Locale "sv" formats local time as ISO 8601 does.
  const eventRows = events.map((event) => [
    new Date(Number(event.timeMicros) / 1000).toLocaleString("sv"),
    event.code,
    event.message + (event.tokenName ? ` (by ${event.tokenName})` : ""),
  ]);
  findElement("#findings").replaceChildren(...findings);
  findElement("#sites").replaceChildren(first ?? "", renderLink(sample), ...others);
  findElement("#copies").replaceChildren(...renderCopies(status.summary ?? {}));
  findElement("#rebuild").replaceChildren(...renderRebuild(sample));
  findElement("#requests").replaceChildren(renderRequests(statistics));
  findElement("#readiness").replaceChildren(...renderReadiness(sample));
  findElement("#events").replaceChildren(createTable(["Time", "Code", ""], eventRows.reverse()));
}

/**
 * @param {string} method
 * @param {Message} request
 * @returns {Promise<Message>}
 */
async function callMethod(method, request) {
  const response = await fetch(`/twinstore.v1.${method}`, {
    method: "POST",
    headers: {
      "Content-Type": "application/json",
      "Connect-Timeout-Ms": "2000",
      Authorization: `Bearer ${sessionStorage.getItem("token")}`,
    },
    body: JSON.stringify(request),
    signal: AbortSignal.timeout(4000),
  });
  const body = await response.json();
  if (response.status === 401) sessionStorage.removeItem("token");
  if (!response.ok) throw new Error(body.message);
  return body;
}

async function refreshPage() {
  /** @type {string | undefined} */
  let health;
  try {
    const [status, statistics, { events }] = await Promise.all([
      callMethod("AdminService/GetStatus", { omitVolumes: true }),
      callMethod("MonitorService/GetStatistics", {}),
      // Events need a controller; the rest of the page does not.
      callMethod("AdminService/ListEvents", { limit: 8 }).catch(() => ({ events: [] })),
    ]);
    const sample = { status, statistics, events: events ?? [], time: performance.now() };
    if (samples.push(sample) > WINDOW_SAMPLE_COUNT) samples.shift();
    renderPage(sample);
    health = status.health;
    findElement("#connection").textContent = `Map revision ${status.mapRevision}, updated ${new Date().toLocaleTimeString()}`;
    Object.assign(findElement("main"), { hidden: false, className: "" });
  } catch (error) {
    findElement("#connection").textContent = `No current data: ${/** @type {Error} */ (error).message}`;
    findElement("main").className = "stale";
  }
  findElement("#health").replaceWith(Object.assign(createBadge(health), { id: "health", role: "status" }));
}

async function pollForever() {
  if (sessionStorage.getItem("token") !== null) await refreshPage();
  findElement("#sign-in").hidden = sessionStorage.getItem("token") !== null;
  setTimeout(pollForever, POLL_INTERVAL_MS);
}

findElement("#sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", findElement("#token").value.trim());
  findElement("#token").value = "";
});
pollForever();
