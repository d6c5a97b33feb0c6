// Turns a call into attempts: site failover, hedging, backoff and the retry budget.

import { readFileSync } from "node:fs";

import { configureTextEncoding, getTextEncoding } from "@bufbuild/protobuf/wire";
import { type CallOptions, Code, ConnectError, createClient, type Transport } from "@connectrpc/connect";
import { createConnectTransport } from "@connectrpc/connect-node";

import { lookUpAddresses, prefetchNames } from "./address-cache.js";
import { disableNagleAlgorithm } from "./agent-options.js";
import type { ClientConfig } from "./config.js";
import { closeIdleConnectionsAfterSilence } from "./dead-connections.js";
import { type Download, monitorDownloads } from "./download-monitor.js";
import { classifyError, combineErrors, getRetryAfterMs, isOutcomeUnknown } from "./errors.js";
import { RecordService } from "./generated/twinstore/v1/record_pb.js";
import { HandshakeAgent } from "./handshake-agent.js";
import { NodeProber } from "./node-prober.js";

const minHedgeDelayMs = 300;
/** Node.js does not show an upload's progress, so a hedge allows for 2 Mb/s, within this fraction of the timeout. */
const uploadBytesPerMs = 250;
const maxHedgeDelayFraction = 2 / 3;
const suspicionMs = 5000;
const maxAttemptsInFlight = 3;
/** A retry with less time left would probably just turn a refusal into an unknown outcome. */
const minRetryTimeoutMs = 50;
/** A busy node answers slowly, so a retry after its refusal needs this fraction of the call's timeout. */
const busyRetryTimeoutFraction = 0.1;
/** It also needs this multiple of the refusal's latency, up to half of the timeout. */
const busyLatencyFactor = 4;
const retryRatio = 0.1;
const maxRetryTokens = 20;
const discoveryIntervalMs = 10_000;
const discoveryTimeoutMs = 2000;

// The default decoder of @bufbuild/protobuf drops a string's leading U+FEFF, and a transport has no option for it.
const textDecoder = new TextDecoder("utf-8", { ignoreBOM: true });
configureTextEncoding({ ...getTextEncoding(), decodeUtf8: (bytes) => textDecoder.decode(bytes) });

interface Site {
  name: string;
  urls: string[];
  transports: Transport[];
  downloads: Download[];
  /** Requests go to one node until it fails or is slow. */
  nodeIndex: number;
  suspectUntil: number;
  /** Ascending indexes of the URLs that the latest routes list. The others are removed nodes, aliases or proxies. */
  routedIndexes: number[];
}

function selectRandomIndex(indexes: number[]): number | undefined {
  return indexes[Math.floor(Math.random() * indexes.length)];
}

/** Cycles through `routedIndexes`, with one random other URL per cycle as a fallback. */
function selectNextIndex({ urls, routedIndexes }: Site, index: number): number {
  if (routedIndexes.length === 0) return (index + 1) % urls.length;
  if (!routedIndexes.includes(index)) return routedIndexes[0];
  const fallbackIndexes = [...urls.keys()].filter((other) => !routedIndexes.includes(other));
  return routedIndexes.find((other) => other > index) ?? selectRandomIndex(fallbackIndexes) ?? 0;
}

/** Returns a random other index, from `routedIndexes` if possible; `index` if the site has one URL. */
function selectOtherIndex({ urls, routedIndexes }: Site, index: number): number {
  const others = [...urls.keys()].filter((other) => other !== index);
  return selectRandomIndex(others.filter((other) => routedIndexes.includes(other))) ?? selectRandomIndex(others) ?? index;
}

interface Attempt {
  site: Site;
  nodeIndex: number;
  startTime: number;
  isSelectedByProbe?: boolean;
}

export interface Call<Response> {
  send: (transport: Transport, options: CallOptions) => Promise<Response>;
  timeoutMs: number;
  isReadOnly: boolean;
  isIdempotent: boolean;
  /** Lengthens the delay before a hedge, for a large request. */
  requestBytes?: number;
}

export class Dispatcher {
  private readonly agent: HandshakeAgent;
  private readonly sites: Site[];
  private readonly headers: Record<string, string>;
  private readonly closure = new AbortController();
  private readonly prober = new NodeProber();
  private retryTokens = maxRetryTokens;
  private meanLatencyMs = 0;
  private discoveryTime = performance.now();

  constructor(config: ClientConfig, priority?: string) {
    const sites = Object.entries(config.sites);
    if (sites.length === 0 || sites.some(([, urls]) => urls.length === 0)) {
      throw new Error("sites must map each site to at least one URL");
    }
    if (config.home_site && !(config.home_site in config.sites)) {
      throw new Error(`home_site is "${config.home_site}", which is not in sites`);
    }
    if (Math.random() < 0.5) sites.reverse();
    sites.sort(([left], [right]) => Number(right === config.home_site) - Number(left === config.home_site));
    const crl = config.crl_file ? readFileSync(config.crl_file) : undefined;
    const socketOptions = { autoSelectFamily: true, lookup: lookUpAddresses };
    this.agent = new HandshakeAgent({ ca: readFileSync(config.ca_file), crl, keepAlive: true, ...socketOptions });
    const names = sites.flatMap(([, urls]) => urls.map((url) => new URL(url).hostname));
    void prefetchNames(names, this.closure.signal);
    disableNagleAlgorithm(this.agent);
    closeIdleConnectionsAfterSilence(this.agent);
    this.sites = sites.map(([name, urls]) => ({
      name,
      urls: [...urls],
      transports: urls.map((url) => this.createTransport(url)),
      downloads: urls.map((url) => monitorDownloads(new URL(url).host)),
      nodeIndex: Math.floor(Math.random() * urls.length),
      suspectUntil: 0,
      routedIndexes: [],
    }));
    this.headers = { authorization: `Bearer ${config.token}` };
    if (priority) this.headers["twinstore-priority"] = priority;
    if (config.office) this.headers["twinstore-office"] = config.office;
  }

  close(): void {
    this.closure.abort();
    this.agent.destroy();
    this.prober.stopProbes();
  }

  dispatchCall<Response>(call: Call<Response>): Promise<Response> {
    this.retryTokens = Math.min(this.retryTokens + retryRatio, maxRetryTokens);
    const deadline = performance.now() + call.timeoutMs;
    // Half of the timeout remains for the other site, however slow earlier calls were.
    const maxLatencyMs = Math.min(4 * this.meanLatencyMs, call.timeoutMs / 2);
    const baseDelayMs = Math.max(minHedgeDelayMs, maxLatencyMs);
    const uploadMs = (call.requestBytes ?? 0) / uploadBytesPerMs;
    const hedgeDelayMs = Math.max(baseDelayMs, Math.min(baseDelayMs + uploadMs, maxHedgeDelayFraction * call.timeoutMs));
    const inFlight = new Set<Attempt>();
    const cancellation = new AbortController();
    const errors: ConnectError[] = [];
    let isAmbiguous = false;
    let isStopped = false;
    /** Set by a busy reply. An attempt that starts later would probably get no reply. */
    let sendDeadline = deadline;
    let timer: NodeJS.Timeout | undefined;

    return new Promise<Response>((resolve, reject) => {
      // Every attempt ends by the deadline and then comes here, so a call needs no deadline timer.
      const scheduleAttempt = (delayMs: number): void => {
        clearTimeout(timer);
        if (!isStopped && performance.now() + delayMs < sendDeadline) {
          timer = setTimeout(startAttempt, delayMs);
        } else if (inFlight.size === 0) {
          reject(combineErrors(errors, call.isReadOnly));
        }
      };
      const lacksHandshakes = (attempts: Attempt[]): boolean =>
        attempts.every(({ site, nodeIndex }) => this.agent.isConnecting(site.urls[nodeIndex]));
      const needsProbes = (attempts: Attempt[]): boolean => {
        // An established connection may be silent too, and at these limits only failover can start an attempt.
        const isAtLimit = attempts.length >= maxAttemptsInFlight || this.retryTokens < 1;
        // A busy node defers handshakes too.
        return sendDeadline === deadline && (isAtLimit || lacksHandshakes(attempts));
      };
      const handleFailure = (attempt: Attempt, reason: unknown): void => {
        if (cancellation.signal.aborted) return;
        inFlight.delete(attempt);
        const error = classifyError(reason);
        errors.push(error);
        if (errors.length === 1 && error.code === Code.DeadlineExceeded && needsProbes([attempt, ...inFlight])) this.startProbes();
        isAmbiguous ||= isOutcomeUnknown(error);
        const delayMs = this.planRetry(attempt, error, errors.length, call.isIdempotent);
        isStopped ||= delayMs === Infinity;
        // A write whose outcome is unknown is resent outside the budget.
        const needsToken = error.code === Code.ResourceExhausted && (call.isReadOnly || !isAmbiguous);
        if (needsToken) {
          this.agent.recordBusyReply();
          const marginMs = Math.min(busyLatencyFactor * (performance.now() - attempt.startTime), call.timeoutMs / 2);
          sendDeadline = Math.min(sendDeadline, deadline - Math.max(marginMs, busyRetryTimeoutFraction * call.timeoutMs));
        } else if (isAmbiguous) {
          sendDeadline = deadline;
        }
        const isTooLate = performance.now() + delayMs > Math.min(sendDeadline, deadline - minRetryTimeoutMs);
        scheduleAttempt(isTooLate || (needsToken && !this.takeRetryToken()) ? Infinity : delayMs);
      };
      const startAttempt = (): void => {
        const timeoutMs = Math.floor(deadline - performance.now());
        if (timeoutMs < 1) return scheduleAttempt(Infinity);
        // A hedge would take half of the link from a response that is arriving.
        const progressTime = Math.max(...[...inFlight].map(({ site, nodeIndex }) => site.downloads[nodeIndex].progressTime));
        const waitMs = progressTime + minHedgeDelayMs - performance.now();
        if (waitMs > 0) return scheduleAttempt(waitMs);
        if (inFlight.size >= 2 && needsProbes([...inFlight])) {
          // Many URLs may be blocked or removed, so the last attempt waits for one that answers.
          const probeWaitMs = this.startProbes() + minHedgeDelayMs - performance.now();
          if (probeWaitMs > 0) return scheduleAttempt(probeWaitMs);
        }
        const attempt = this.selectNode([...inFlight], errors.length > 0);
        const leavesSilentUrls = needsProbes([...inFlight]) && this.isOnlyLiveAttempt(attempt, [...inFlight]);
        // A probe may be answered only after the last attempt has started.
        const followsProbe = attempt.isSelectedByProbe && needsProbes([...inFlight]) && lacksHandshakes([...inFlight]);
        const maxCount = maxAttemptsInFlight + (leavesSilentUrls || followsProbe ? 1 : 0);
        // The budget never blocks failover: the first hedge, or one that leaves silent URLs for a live one.
        const isFailover = inFlight.size < 2 || leavesSilentUrls;
        if (inFlight.size < maxCount && (isFailover || this.takeRetryToken())) {
          inFlight.add(attempt);
          const onHeader = (headers: Headers): void => {
            if (headers.has("twinstore-slow-node")) this.leaveNode(attempt);
          };
          const options = { headers: this.headers, timeoutMs, signal: cancellation.signal, onHeader };
          call.send(attempt.site.transports[attempt.nodeIndex], options).then(
            (response) => {
              clearTimeout(timer);
              inFlight.delete(attempt);
              if (inFlight.size > 0) cancellation.abort();
              this.recordSuccess(attempt, inFlight);
              resolve(response);
            },
            (reason) => handleFailure(attempt, reason),
          );
        }
        scheduleAttempt(call.isIdempotent ? hedgeDelayMs * inFlight.size : Infinity);
      };
      startAttempt();
    });
  }

  /** Returns the milliseconds until the next attempt; infinite for none. */
  private planRetry(attempt: Attempt, error: ConnectError, failureCount: number, isIdempotent: boolean): number {
    const backoffMs = Math.min(10 * 2 ** failureCount, 150);
    const jitter = 1 + Math.random() / 2;
    if (error.code === Code.ResourceExhausted) return Math.max(backoffMs, getRetryAfterMs(error)) * jitter;
    const isLost = error.code === Code.Unknown || error.code === Code.DeadlineExceeded;
    if (error.code !== Code.Unavailable && !isLost) return Infinity;
    this.suspectNode(attempt);
    if (isLost && !isIdempotent) return Infinity;
    return failureCount === 1 ? 0 : backoffMs * jitter;
  }

  private selectNode(inFlight: Attempt[], isRetry: boolean): Attempt {
    const now = performance.now();
    const countAttempts = (site: Site): number => inFlight.filter((attempt) => attempt.site === site).length;
    const [site] = [...this.sites].sort(
      (left, right) =>
        countAttempts(left) - countAttempts(right) ||
        Math.max(left.suspectUntil, now) - Math.max(right.suspectUntil, now),
    );
    let { nodeIndex } = site;
    for (let count = countAttempts(site); count > 0; --count) nodeIndex = selectNextIndex(site, nodeIndex);
    // A load balancer may ignore probes, so they replace only a selection that is likely to be silent.
    const prefersLiveUrl = inFlight.length > 0 || (site.suspectUntil > now && !isRetry);
    if (prefersLiveUrl && !this.prober.isLive(site.urls[nodeIndex])) {
      const usedUrls = inFlight.map((attempt) => attempt.site.urls[attempt.nodeIndex]);
      const isUsable = (url: string): boolean => this.prober.isLive(url) && !usedUrls.includes(url);
      for (const candidate of inFlight.length >= this.sites.length ? [site, ...this.sites] : [site]) {
        const liveIndex = selectRandomIndex([...candidate.urls.keys()].filter((index) => isUsable(candidate.urls[index])));
        if (liveIndex !== undefined) return { site: candidate, nodeIndex: liveIndex, startTime: now, isSelectedByProbe: true };
      }
    }
    return { site, nodeIndex, startTime: now };
  }

  /** Whether the URL of `attempt` answered the probes, and none of `inFlight` did. A busy node answers them. */
  private isOnlyLiveAttempt(attempt: Attempt, inFlight: Attempt[]): boolean {
    const isLive = ({ site, nodeIndex }: Attempt): boolean => this.prober.isLive(site.urls[nodeIndex]);
    return isLive(attempt) && !inFlight.some(isLive);
  }

  /** Returns when the latest probes started. */
  private startProbes(): number {
    if (this.closure.signal.aborted || this.sites.every(({ urls }) => urls.length === 1)) return -Infinity;
    return this.prober.startProbes(this.sites.flatMap(({ urls }) => urls));
  }

  private recordSuccess(attempt: Attempt, inFlight: Set<Attempt>): void {
    for (const overtaken of inFlight) {
      if (overtaken.startTime < attempt.startTime) this.suspectNode(overtaken);
    }
    attempt.site.suspectUntil = 0;
    if (attempt.isSelectedByProbe) attempt.site.nodeIndex = attempt.nodeIndex;
    this.agent.recordSuccess();
    this.meanLatencyMs += (performance.now() - attempt.startTime - this.meanLatencyMs) / 16;
    if (performance.now() < this.discoveryTime + discoveryIntervalMs) return;
    this.discoveryTime = performance.now();
    this.discoverNodes(attempt.site.transports[attempt.nodeIndex]).catch(() => {});
  }

  private createTransport(baseUrl: string): Transport {
    return createConnectTransport({ baseUrl, httpVersion: "1.1", nodeOptions: { agent: this.agent } });
  }

  /** Adds the nodes that `source` lists to their sites, if they answer: a firewall may block unlisted ones. */
  private async discoverNodes(source: Transport): Promise<void> {
    const options = { headers: this.headers, timeoutMs: discoveryTimeoutMs };
    const { nodes } = await createClient(RecordService, source).getRoutes({}, options);
    if (this.closure.signal.aborted) return;
    await Promise.allSettled(
      nodes.map(async (node) => {
        const site = this.sites.find(({ name }) => name === node.site);
        if (!site || site.urls.includes(node.url)) return;
        const transport = this.createTransport(node.url);
        await createClient(RecordService, transport).getRoutes({}, options);
        site.urls.push(node.url);
        site.transports.push(transport);
        site.downloads.push(monitorDownloads(new URL(node.url).host));
      }),
    );
    for (const site of this.sites) {
      site.routedIndexes = [...site.urls.keys()].filter((index) => nodes.some(({ url }) => url === site.urls[index]));
      const isUsable = site.routedIndexes.includes(site.nodeIndex) || site.transports[site.nodeIndex] === source;
      if (site.routedIndexes.length > 0 && !isUsable) site.nodeIndex = selectOtherIndex(site, site.nodeIndex);
    }
  }

  private suspectNode(attempt: Attempt): void {
    attempt.site.suspectUntil = performance.now() + suspicionMs;
    attempt.site.nodeIndex = selectNextIndex(attempt.site, attempt.nodeIndex);
  }

  private leaveNode({ site, nodeIndex }: Attempt): void {
    if (site.nodeIndex === nodeIndex) site.nodeIndex = selectOtherIndex(site, nodeIndex);
  }

  private takeRetryToken(): boolean {
    if (this.retryTokens < 1) return false;
    this.retryTokens -= 1;
    return true;
  }
}
