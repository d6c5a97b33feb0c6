// Turns a call into attempts: site failover, hedging, backoff and the retry budget.

import { readFileSync } from "node:fs";

import { configureTextEncoding, getTextEncoding } from "@bufbuild/protobuf/wire";
import { type CallOptions, Code, ConnectError, type Transport } from "@connectrpc/connect";
import { createConnectTransport } from "@connectrpc/connect-node";

import { lookUpAddresses, prefetchNames } from "./address-cache.js";
import { disableNagleAlgorithm } from "./agent-options.js";
import type { ClientConfig } from "./config.js";
import { closeIdleConnectionsAfterSilence } from "./dead-connections.js";
import { monitorDownloads } from "./download-monitor.js";
import { classifyError, combineErrors, getRetryAfterMs, isOutcomeUnknown } from "./errors.js";
import { type GetRoutesResponse, RecordService } from "./generated/twinstore/v1/record_pb.js";
import { HandshakeAgent } from "./handshake-agent.js";
import { NodeProber } from "./node-prober.js";
import { type Endpoint, Site } from "./site.js";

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
/** By performance.now(), a timer can fire this much early. */
const timerToleranceMs = 2;
const slowNodeHeader = "twinstore-slow-node";

// The default decoder of @bufbuild/protobuf drops a string's leading U+FEFF, and a transport has no option for it.
const textDecoder = new TextDecoder("utf-8", { ignoreBOM: true });
configureTextEncoding({ ...getTextEncoding(), decodeUtf8: (bytes) => textDecoder.decode(bytes) });

interface Attempt {
  site: Site;
  endpoint: Endpoint;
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
    this.sites = sites.map(([name, urls]) => new Site(name, urls.map((url) => this.createEndpoint(url))));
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
      // After a busy reply, silence is probably overload, to which probes would add.
      const mayProbe = (): boolean => sendDeadline === deadline;
      const handleFailure = (attempt: Attempt, reason: unknown): void => {
        if (cancellation.signal.aborted) return;
        inFlight.delete(attempt);
        const error = classifyError(reason);
        errors.push(error);
        if (errors.length === 1 && error.code === Code.DeadlineExceeded && mayProbe()) this.startProbes();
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
        const progressTime = Math.max(...[...inFlight].map(({ endpoint }) => endpoint.download.progressTime));
        const waitMs = progressTime + minHedgeDelayMs - performance.now();
        if (waitMs > 0) return scheduleAttempt(waitMs);
        const attempt = this.selectAttempt([...inFlight], hedgeDelayMs, errors.length > 0, mayProbe());
        if (attempt) {
          inFlight.add(attempt);
          const onHeader = (headers: Headers): void => {
            if (headers.has(slowNodeHeader)) this.leaveNode(attempt);
          };
          const options = { headers: this.headers, timeoutMs, signal: cancellation.signal, onHeader };
          call.send(attempt.endpoint.transport, options).then(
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
        const checkDelayMs = inFlight.size === 1 ? hedgeDelayMs : minHedgeDelayMs;
        scheduleAttempt(call.isIdempotent ? checkDelayMs : Infinity);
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

  /**
   * Returns the attempt to start beside `inFlight`, or undefined to keep waiting. The budget never blocks failover: the
   * first hedge, or one that leaves silent URLs for one that answers a probe.
   */
  private selectAttempt(inFlight: Attempt[], hedgeDelayMs: number, isRetry: boolean, mayProbe: boolean): Attempt | undefined {
    if (inFlight.length < 2) return this.selectNode(inFlight, isRetry);
    if (mayProbe && this.startProbes() + minHedgeDelayMs - timerToleranceMs > performance.now()) return undefined;
    const attempt = this.selectNode(inFlight, isRetry);
    if (mayProbe && this.isOnlyLiveAttempt(attempt, inFlight)) return attempt;
    const dueTime = inFlight[inFlight.length - 1].startTime + hedgeDelayMs * inFlight.length - timerToleranceMs;
    return attempt.startTime >= dueTime && inFlight.length < maxAttemptsInFlight && this.takeRetryToken() ? attempt : undefined;
  }

  private selectNode(inFlight: Attempt[], isRetry: boolean): Attempt {
    const now = performance.now();
    const countAttempts = (site: Site): number => inFlight.filter((attempt) => attempt.site === site).length;
    const [site] = [...this.sites].sort(
      (left, right) =>
        countAttempts(left) - countAttempts(right) ||
        Math.max(left.suspectUntil, now) - Math.max(right.suspectUntil, now),
    );
    let endpoint = site.currentEndpoint;
    for (let count = countAttempts(site); count > 0; --count) endpoint = site.selectNextEndpoint(endpoint);
    // A load balancer may ignore probes, so they replace only a selection that is likely to be silent.
    const prefersLiveUrl = inFlight.length > 0 || (site.suspectUntil > now && !isRetry);
    if (prefersLiveUrl && !this.prober.isLive(endpoint.url)) {
      const isUsable = ({ url }: Endpoint): boolean => this.prober.isLive(url) && inFlight.every((other) => other.endpoint.url !== url);
      for (const candidate of inFlight.length >= this.sites.length ? [site, ...this.sites] : [site]) {
        const liveEndpoint = candidate.endpoints.find(isUsable);
        if (liveEndpoint) return { site: candidate, endpoint: liveEndpoint, startTime: now, isSelectedByProbe: true };
      }
    }
    return { site, endpoint, startTime: now };
  }

  /** Whether the URL of `attempt` answered the probes, and none of `inFlight` did. A busy node answers them. */
  private isOnlyLiveAttempt(attempt: Attempt, inFlight: Attempt[]): boolean {
    const isLive = ({ endpoint }: Attempt): boolean => this.prober.isLive(endpoint.url);
    return isLive(attempt) && !inFlight.some(isLive);
  }

  /** Returns when the latest probes started. */
  private startProbes(): number {
    if (this.closure.signal.aborted || this.sites.every(({ endpoints }) => endpoints.length === 1)) return -Infinity;
    return this.prober.startProbes(this.sites.flatMap(({ endpoints }) => endpoints.map(({ url }) => url)));
  }

  private recordSuccess(attempt: Attempt, inFlight: Set<Attempt>): void {
    for (const overtaken of inFlight) {
      if (overtaken.startTime < attempt.startTime) this.suspectNode(overtaken);
    }
    attempt.site.suspectUntil = 0;
    if (attempt.isSelectedByProbe) attempt.site.currentEndpoint = attempt.endpoint;
    this.agent.recordSuccess();
    this.meanLatencyMs += (performance.now() - attempt.startTime - this.meanLatencyMs) / 16;
    if (performance.now() < this.discoveryTime + discoveryIntervalMs) return;
    this.discoveryTime = performance.now();
    this.discoverNodes(attempt).catch(() => {});
  }

  private createTransport(baseUrl: string): Transport {
    return createConnectTransport({ baseUrl, httpVersion: "1.1", nodeOptions: { agent: this.agent } });
  }

  private createEndpoint(url: string): Endpoint {
    return { url, transport: this.createTransport(url), download: monitorDownloads(new URL(url).host) };
  }

  private async fetchRoutes({ transport }: Endpoint): Promise<{ nodes: GetRoutesResponse["nodes"]; isSlow: boolean }> {
    this.closure.signal.throwIfAborted();
    const { message, header } = await transport.unary(RecordService.method.getRoutes, undefined, discoveryTimeoutMs, this.headers, {});
    return { nodes: message.nodes, isSlow: header.has(slowNodeHeader) };
  }

  /** Adds the nodes that `source` lists to their sites, if they answer: a firewall may block unlisted ones. */
  private async discoverNodes(source: Attempt): Promise<void> {
    const { nodes } = await this.fetchRoutes(source.endpoint);
    await Promise.allSettled(
      nodes.map(async (node) => {
        const site = this.sites.find(({ name }) => name === node.site);
        if (!site || site.endpoints.some(({ url }) => url === node.url)) return;
        const endpoint = this.createEndpoint(node.url);
        await this.fetchRoutes(endpoint);
        site.addEndpoint(endpoint);
      }),
    );
    for (const site of this.sites) {
      site.routedEndpoints = site.endpoints.filter(({ url }) => nodes.some((node) => node.url === url));
      const isUsable = [source.endpoint, ...site.routedEndpoints].includes(site.currentEndpoint);
      if (site.routedEndpoints.length > 0 && !isUsable) site.currentEndpoint = site.routedEndpoints[0];
    }
    await this.returnToFirstNode(source.site);
  }

  /** Without this, a node that has restarted or been added would get no clients. A load balancer is kept. */
  private async returnToFirstNode(site: Site): Promise<void> {
    const [first, ...others] = site.routedEndpoints;
    if (others.includes(site.currentEndpoint) && !(await this.fetchRoutes(first)).isSlow) site.currentEndpoint = first;
  }

  private suspectNode({ site, endpoint }: Attempt): void {
    site.suspectUntil = performance.now() + suspicionMs;
    site.currentEndpoint = site.selectNextEndpoint(endpoint);
  }

  private leaveNode({ site, endpoint }: Attempt): void {
    if (site.currentEndpoint === endpoint) site.currentEndpoint = site.selectNextEndpoint(endpoint);
  }

  private takeRetryToken(): boolean {
    if (this.retryTokens < 1) return false;
    this.retryTokens -= 1;
    return true;
  }
}
