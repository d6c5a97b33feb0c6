// Rates and latencies, from successive replies of GetStatistics.

import { createElement, createHeading, createTable } from "./dom.js";
import { formatNumber } from "./format.js";

/** @import { Message } from "./format.js" */

// Rates and percentiles cover this many samples.
const SAMPLE_COUNT = 6;
// Counters are slow if a percentile is this many times its best, and over this many milliseconds.
const SLOW_FACTOR = 4;
const MIN_SLOW_MS = 100;
// Most requests are reads, so slow commits may show only in a high percentile.
const SLOW_SHARES = [
  { fraction: 0.5, name: "Half" },
  { fraction: 0.9, name: "A tenth" },
  { fraction: 0.99, name: "A hundredth" },
];
// Fewer slow requests a second are outliers.
const MIN_SLOW_RATE = 0.5;
const PRIORITIES = ["counter", "batch", "report"];

export class LoadWindow {
  /** @type {{statistics: Message, time: number}[]} */
  #samples = [];
  /** @type {Error | undefined} Of the last poll. */
  error;

  /** @param {Message} statistics */
  addSample(statistics) {
    this.error = undefined;
    if (this.#samples.push({ statistics, time: performance.now() }) > SAMPLE_COUNT) this.#samples.shift();
  }

  /** @param {Error} error */
  recordError(error) {
    this.error = error;
    this.#samples = [];
  }

  /** @returns {Message} */
  get latest() {
    return this.#samples.at(-1)?.statistics ?? { nodes: [], readiness: [], latencyBoundsMs: [] };
  }

  /**
   * The increase per second of a node's total, summed over the nodes. Undefined until one has answered twice.
   * @param {(node: Message) => unknown} getTotal
   */
  computeRate(getTotal) {
    /** @type {number | undefined} */
    let rate;
    for (const node of this.latest.nodes) {
      for (const { statistics, time } of this.#samples.slice(0, -1)) {
        const earlier = statistics.nodes.find((/** @type {Message} */ other) => other.name === node.name);
        // The totals of a restarted node begin at 0.
        const increase = earlier ? Number(getTotal(node)) - Number(getTotal(earlier)) : -1;
        if (increase < 0) continue;
        rate = (rate ?? 0) + (1000 * increase) / (this.#samples[this.#samples.length - 1].time - time);
        break;
      }
    }
    return rate;
  }
}

/** @param {number[]} values */
const computeSum = (values) => values.reduce((sum, value) => sum + value, 0);

/**
 * The index of the bucket that holds the percentile; undefined without requests.
 * @param {number[]} counts By latency bucket.
 * @param {number} fraction
 */
function findPercentileBucket(counts, fraction) {
  const total = computeSum(counts);
  let sum = 0;
  return total === 0 ? undefined : counts.findIndex((count) => (sum += count) >= fraction * total);
}

/**
 * @param {number[]} counts By latency bucket.
 * @param {number[]} boundsMs
 * @param {number} fraction
 */
function formatPercentile(counts, boundsMs, fraction) {
  const index = findPercentileBucket(counts, fraction);
  if (index === undefined) return "–";
  return index < boundsMs.length ? `≤ ${boundsMs[index]}` : `> ${boundsMs.at(-1)}`;
}

/**
 * The present requests and those of the nodes' best periods, by latency bucket.
 * @param {LoadWindow} load
 * @param {number} index Into PRIORITIES.
 */
function countLatencies(load, index) {
  const { nodes, latencyBoundsMs } = load.latest;
  const buckets = [...Array(latencyBoundsMs.length + 1).keys()];
  return {
    counts: buckets.map((bucket) => load.computeRate((node) => node.priorities[index].latencyCounts[bucket]) ?? 0),
    baseline: buckets.map((bucket) =>
      computeSum(nodes.map((/** @type {Message} */ node) => Number(node.priorities[index].baselineLatencyCounts[bucket] ?? 0))),
    ),
  };
}

/**
 * A slowdown that fails no request raises no finding, so the page names it. Undefined if there is none.
 * @param {LoadWindow} load
 */
export function describeSlowCounters(load) {
  const boundsMs = load.latest.latencyBoundsMs;
  const { counts, baseline } = countLatencies(load, PRIORITIES.indexOf("counter"));
  for (const { fraction, name } of SLOW_SHARES) {
    const [index, bestIndex] = [counts, baseline].map((histogram) => findPercentileBucket(histogram, fraction));
    if (!index || bestIndex === undefined || computeSum(counts.slice(index)) < MIN_SLOW_RATE) continue;
    if (boundsMs[index - 1] >= Math.max(MIN_SLOW_MS, SLOW_FACTOR * boundsMs[bestIndex]))
      return `${name} of the counter requests take over ${boundsMs[index - 1]} ms, against at most ${boundsMs[bestIndex]} ms at best.`;
  }
  return undefined;
}

/**
 * @param {LoadWindow} load
 * @param {number} index Into PRIORITIES.
 */
function describePriority(load, index) {
  const { latencyBoundsMs } = load.latest;
  const rates = ["succeededCount", "refusedCount", "failedCount", "clientErrorCount"].map((field) =>
    load.computeRate((node) => node.priorities[index][field]),
  );
  const total = computeSum(rates.map((rate) => rate ?? 0));
  const { counts, baseline } = countLatencies(load, index);
  return {
    "Succeeded/s": formatNumber(rates[0]),
    "Refused/s": formatNumber(rates[1]),
    "Failed/s": formatNumber(rates[2]),
    "Invalid/s": formatNumber(rates[3]),
    "Error rate": total === 0 ? "–" : `${formatNumber(100 * (1 - (rates[0] ?? 0) / total))}%`,
    "p50 ms": formatPercentile(counts, latencyBoundsMs, 0.5),
    "p50 at best": formatPercentile(baseline, latencyBoundsMs, 0.5),
    "p99 ms": formatPercentile(counts, latencyBoundsMs, 0.99),
    "p99 at best": formatPercentile(baseline, latencyBoundsMs, 0.99),
  };
}

/**
 * @param {Message} status
 * @param {LoadWindow} load
 */
export function renderRequests(status, load) {
  const columns = PRIORITIES.map((_, index) => Object.entries(describePriority(load, index)));
  const rows = columns[0].map(([label], row) => [label, ...columns.map((column) => column[row][1])]);
  const nodeCount = load.latest.nodes.length;
  const conflictRate = load.computeRate((node) => node.conflictCount ?? 0) ?? 0;
  if (load.error) return [createHeading("Requests"), createElement("p", { class: "note" }, `The figures could not be read: ${load.error.message}`)];
  return [
    createHeading("Requests"),
    createTable(["", ...PRIORITIES], rows),
    conflictRate > 0 &&
      createElement("p", { class: "note", "data-key": "conflicts" }, `${formatNumber(conflictRate)} commits/s fail their condition, and count as succeeded.`),
    nodeCount < status.nodes.length && createElement("p", { class: "note" }, `Only ${nodeCount} of ${status.nodes.length} nodes sent figures.`),
  ];
}
