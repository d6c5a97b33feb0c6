// The nodes that a client knows, and which of them gets an attempt. docs/clients.md#retry-policy has the rules.

import { fromBinary } from "@bufbuild/protobuf";

import type { ClientConfig } from "./config.js";
import { GetRoutesResponseSchema } from "./generated/twinstore/v1/record_pb.js";
import { RECORD_SERVICE_PATH, type Response, type Transport } from "./transport.js";

const SUSPICION_MS = 10_000;
const DISCOVERY_INTERVAL_MS = 10_000;
const BACKGROUND_TIMEOUT_MS = 2000;
/** A probe is missed after four times the mean probe latency, within these bounds. */
const MIN_PROBE_MISS_MS = 150;
const MAX_PROBE_MISS_MS = 1000;

export class Node {
  /** Each client has its own order, so clients stay spread over the nodes whichever of them fail. */
  readonly rank = Math.random();
  /** False for a URL that the latest routes lack: a removed node, an alias or a load balancer. */
  isRouted = true;
  failureTime = -Infinity;
  /** Of the latest response or answer to a probe. */
  replyTime = -Infinity;
  probeTime = -Infinity;

  constructor(
    readonly url: string,
    readonly site: string,
  ) {}
}

/** Compares the keys in lexicographic order. */
function compareKeys(left: (number | boolean)[], right: (number | boolean)[]): number {
  const index = left.findIndex((member, position) => member !== right[position]);
  return index < 0 ? 0 : Number(left[index]) - Number(right[index]);
}

/** Removes a random item, if there is one. */
function drawItem<Item>(items: Item[]): Item[] {
  return items.splice(Math.floor(Math.random() * items.length), 1);
}

export class NodeTable {
  readonly nodes: Node[];
  private readonly homeSite: string;
  private preferred: Node;
  private discoveryTime: number;
  private meanProbeLatencyMs = 0;

  constructor(
    config: ClientConfig,
    private readonly headers: Record<string, string>,
    private readonly transport: Transport,
  ) {
    this.nodes = Object.entries(config.sites).flatMap(([site, urls]) => [...new Set(urls)].map((url) => new Node(url, site)));
    this.homeSite = config.home_site || drawItem(Object.keys(config.sites))[0];
    this.preferred = this.selectNode();
    this.discoveryTime = transport.readClock();
  }

  private getOrder(node: Node): (number | boolean)[] {
    return [node.site !== this.homeSite, !node.isRouted, node.rank];
  }

  isSuspect(node: Node): boolean {
    return this.transport.readClock() < node.failureTime + SUSPICION_MS;
  }

  selectFirstNode(): Node {
    return this.isSuspect(this.preferred) ? this.selectNode(this.preferred) : this.preferred;
  }

  /** Prefers a node that is not in `used`, then one outside the site of `avoided`, then the oldest failure. */
  selectNode(avoided?: Node, candidates = this.nodes, used: Node[] = []): Node {
    const horizon = this.transport.readClock() - SUSPICION_MS;
    const rankNode = (node: Node): (number | boolean)[] => {
      // A site's unrouted URLs share one turn, because all of them may be removed nodes.
      const group = node.isRouted ? [node] : this.nodes.filter(({ site, isRouted }) => site === node.site && !isRouted);
      const turnTime = Math.max(horizon, ...group.map(({ failureTime }) => failureTime));
      return [used.includes(node), node.site === avoided?.site, turnTime, Math.max(horizon, node.failureTime), ...this.getOrder(node)];
    };
    return candidates.reduce((best, node) => (compareKeys(rankNode(node), rankNode(best)) < 0 ? node : best));
  }

  recordFailure(node: Node): void {
    this.replaceSuspectPreference(node);
    node.failureTime = this.transport.readClock();
  }

  recordSuccess(node: Node, isSlow: boolean): void {
    const now = this.transport.readClock();
    this.replaceSuspectPreference(node);
    node.failureTime = isSlow ? now : -Infinity;
    if (isSlow && node === this.preferred) this.preferred = this.selectNode();
    if (now < this.discoveryTime + DISCOVERY_INTERVAL_MS) return;
    this.discoveryTime = now;
    this.sendRequest(node, `${RECORD_SERVICE_PATH}GetRoutes`, new Uint8Array(), (response) => response && this.updateRoutes(response));
  }

  /** After a success, calls stay with `node`. After a failure, the next call avoids its site. */
  private replaceSuspectPreference(node: Node): void {
    if (this.isSuspect(this.preferred)) this.preferred = node;
  }

  getProbeMissDelayMs(): number {
    return Math.min(Math.max(4 * this.meanProbeLatencyMs, MIN_PROBE_MISS_MS), MAX_PROBE_MISS_MS);
  }

  /** Does nothing if the node has an unanswered probe. */
  probeNode(node: Node): void {
    const now = this.transport.readClock();
    if (node.replyTime < node.probeTime && now < node.probeTime + BACKGROUND_TIMEOUT_MS) return;
    node.probeTime = now;
    this.transport.startProbe(node.url, now + BACKGROUND_TIMEOUT_MS, () => {
      node.replyTime = this.transport.readClock();
      // Capped, because a node that resumes after a pause answers late.
      this.meanProbeLatencyMs += (Math.min(node.replyTime - now, 2 * MIN_PROBE_MISS_MS) - this.meanProbeLatencyMs) / 8;
    });
  }

  private sendRequest({ url }: Node, path: string, body: Uint8Array | undefined, onResponse: (response?: Response) => void): void {
    this.transport.startRequest({
      url,
      path,
      headers: body ? this.headers : {},
      body,
      deadline: this.transport.readClock() + BACKGROUND_TIMEOUT_MS,
      onResult: (result) => onResponse(result instanceof Error || result.status !== 200 ? undefined : result),
    });
  }

  private updateRoutes({ body }: Response): void {
    let routes;
    try {
      routes = fromBinary(GetRoutesResponseSchema, body).nodes;
    } catch {
      return;
    }
    if (routes.length === 0) return;
    for (const node of this.nodes) node.isRouted = routes.some(({ url }) => url === node.url);
    const unknown = routes.filter(({ url, site }) => !this.hasUrl(url) && this.nodes.some((node) => node.site === site));
    const added = [...unknown].flatMap(() => drawItem(unknown)).map(({ url, site }) => new Node(url, site));
    // Without a return, a node that has restarted would get no clients. The second try is for a first that is down.
    const better = this.nodes.filter((node) => this.isBetter(node));
    better.sort((left, right) => compareKeys(this.getOrder(left), this.getOrder(right)));
    this.checkNodes([...better.splice(0, 1), ...drawItem(better), ...added]);
  }

  private hasUrl(url: string): boolean {
    return this.nodes.some((node) => node.url === url);
  }

  private isBetter(node: Node): boolean {
    return compareKeys(this.getOrder(node), this.getOrder(this.preferred)) < 0;
  }

  /** Asks one node at a time whether it is ready, and then adds or prefers it. */
  private checkNodes(pending: Node[]): void {
    const [node, ...rest] = pending.filter((other) => !this.nodes.includes(other) || this.isBetter(other));
    if (!node) return;
    this.sendRequest(node, "/readyz", undefined, (response) => {
      if (!this.nodes.includes(node)) {
        // A firewall that blocks one unlisted node probably blocks all. An overlapping check may have added it.
        if (!response || this.hasUrl(node.url)) return;
        this.nodes.push(node);
      }
      if (response && this.isBetter(node)) [this.preferred, node.failureTime] = [node, -Infinity];
      this.checkNodes(rest);
    });
  }
}
