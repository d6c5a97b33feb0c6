// Rates and latencies, from successive replies of GetStatistics.

import { createElement, createHeading, createTable } from "./dom.js";
import { formatNumber } from "./format.js";

/** @import { Message } from "./format.js" */

// Rates and percentiles cover this many samples.
const SAMPLE_COUNT = 6;
const PRIORITIES = ["counter", "batch", "report"];

export class LoadWindow {
  /** @type {{statistics: Message, time: number}[]} */
  #samples = [];

  /** @param {Message} statistics */
  addSample(statistics) {
    if (this.#samples.push({ statistics, time: performance.now() }) > SAMPLE_COUNT) this.#samples.shift();
  }

  clear() {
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
 * @param {number[]} counts By latency bucket.
 * @param {number[]} boundsMs
 * @param {number} fraction
 */
function formatPercentile(counts, boundsMs, fraction) {
  const total = computeSum(counts);
  if (total === 0) return "–";
  let sum = 0;
  const index = counts.findIndex((count) => (sum += count) >= fraction * total);
  return index < boundsMs.length ? `≤ ${boundsMs[index]}` : `> ${boundsMs.at(-1)}`;
}

/**
 * @param {LoadWindow} load
 * @param {number} index Into PRIORITIES.
 */
function describePriority(load, index) {
  const { nodes, latencyBoundsMs } = load.latest;
  const rates = ["succeededCount", "refusedCount", "failedCount", "clientErrorCount"].map((field) =>
    load.computeRate((node) => node.priorities[index][field]),
  );
  const total = computeSum(rates.map((rate) => rate ?? 0));
  const buckets = [...Array(latencyBoundsMs.length + 1).keys()];
  const counts = buckets.map((bucket) => load.computeRate((node) => node.priorities[index].latencyCounts[bucket]) ?? 0);
  const baseline = buckets.map((bucket) =>
    computeSum(nodes.map((/** @type {Message} */ node) => Number(node.priorities[index].baselineLatencyCounts[bucket] ?? 0))),
  );
  return {
    "Succeeded/s": formatNumber(rates[0]),
    "Refused/s": formatNumber(rates[1]),
    "Failed/s": formatNumber(rates[2]),
    "Invalid/s": formatNumber(rates[3]),
    "Error rate": total === 0 ? "–" : `${formatNumber(100 * (1 - (rates[0] ?? 0) / total))}%`,
    "p50 ms": formatPercentile(counts, latencyBoundsMs, 0.5),
    "p50 when healthy": formatPercentile(baseline, latencyBoundsMs, 0.5),
    "p99 ms": formatPercentile(counts, latencyBoundsMs, 0.99),
    "p99 when healthy": formatPercentile(baseline, latencyBoundsMs, 0.99),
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
  return [
    createHeading("Requests"),
    createTable(["", ...PRIORITIES], rows),
    nodeCount < status.nodes.length && createElement("p", { class: "note" }, `Only ${nodeCount} of ${status.nodes.length} nodes sent figures.`),
  ];
}
