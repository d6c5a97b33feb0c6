// Turns a call into attempts. docs/clients.md#retry-policy has the rules, and tests/conformance checks them.

import { Code, ConnectError } from "@connectrpc/connect";

import type { ClientConfig } from "./config.js";
import {
  combineErrors,
  convertReadError,
  createRefusal,
  decodeError,
  describeFailure,
  getRetryAfterMs,
  isDiskFull,
  isOutcomeUnknown,
} from "./errors.js";
import { type Node, NodeTable } from "./node-table.js";
import { Throttle, type Waker } from "./throttle.js";
import { RECORD_SERVICE_PATH, type Response, TimeoutError, type Transport } from "./transport.js";

const MAX_ATTEMPTS_IN_FLIGHT = 4;
const FIRST_PROBE_DELAY_MS = 100;
const REPEATED_PROBE_DELAY_MS = 500;
const CHECK_INTERVAL_MS = 40;
export const MIN_HEDGE_DELAY_MS = 300;
const HEDGE_BYTES_PER_MS = 10_000;
const OVERLOAD_MS = 1000;
const MIN_BACKOFF_MS = 10;
const MAX_BACKOFF_MS = 100;
/** A retry with less time left would probably just turn a refusal into an unknown outcome. */
const MIN_RETRY_TIMEOUT_MS = 50;
/** A retry after a busy reply needs this multiple of that reply's latency, between a tenth and half of the timeout. */
const BUSY_LATENCY_FACTOR = 4;
/** A throttled call starts with at least this fraction of its timeout left. */
const THROTTLE_TIMEOUT_FRACTION = 1 / 3;
const RETRY_RATIO = 0.1;
const MAX_RETRY_TOKENS = 20;
const OVERLOADED_HEADER = "twinstore-overloaded";
/** setTimeout() runs a longer timer at once. */
const MAX_TIMEOUT_MS = 2 ** 31 - 1;

/** What the calls of one client share. */
export class SharedState {
  readonly table: NodeTable;
  retryTokens = MAX_RETRY_TOKENS;
  busyTime = -Infinity;
  private readonly latencies = new Map<string, { mean: number; deviation: number }>();
  private readonly throttles = new Map<string, Throttle>();

  constructor(
    config: ClientConfig,
    readonly headers: Record<string, string>,
    readonly transport: Transport,
  ) {
    this.table = new NodeTable(config, headers, transport);
  }

  /** The estimate is that of TCP's retransmission timer. */
  addLatency(path: string, latencyMs: number): void {
    const { mean, deviation } = this.latencies.get(path) ?? { mean: 0, deviation: 0 };
    const difference = latencyMs - mean;
    this.latencies.set(path, { mean: mean + difference / 32, deviation: deviation + (Math.abs(difference) - deviation) / 32 });
  }

  getHedgeDelayMs(path: string): number {
    const latency = this.latencies.get(path);
    return Math.max(MIN_HEDGE_DELAY_MS, latency ? latency.mean + 4 * latency.deviation : 0);
  }

  getThrottle({ url }: Node, path: string): Throttle {
    const throttle = this.throttles.get(url + path) ?? new Throttle();
    this.throttles.set(url + path, throttle);
    return throttle;
  }
}

export interface CallRequest {
  path: string;
  headers: Record<string, string>;
  body: Uint8Array;
  timeoutMs: number;
  isReadOnly: boolean;
  /** Two attempts have the effect of one. */
  isIdempotent: boolean;
}

interface Attempt {
  node: Node;
  startTime: number;
  isSent: boolean;
  progressTime: number;
  probeTime: number;
}

/** It has no timer: its owner calls `advance` at the time that it returned, and soon after each `wake`, but not inline. */
export class Call {
  result?: Response | ConnectError;
  private readonly table: NodeTable;
  private readonly startTime: number;
  private readonly timeoutMs: number;
  private readonly deadline: number;
  private readonly inFlight: Attempt[] = [];
  private readonly errors: ConnectError[] = [];
  private readonly search?: Call;
  private lastFailedNode?: Node;
  private nextAttemptTime = -Infinity;
  /** Set by a busy reply. An attempt that is sent later would probably get no reply. */
  private sendDeadline = Infinity;
  private queue?: Throttle;

  constructor(
    private readonly shared: SharedState,
    private readonly request: CallRequest,
    private readonly wake: Waker,
  ) {
    this.table = shared.table;
    this.startTime = shared.transport.readClock();
    this.timeoutMs = Math.min(request.timeoutMs, MAX_TIMEOUT_MS);
    this.deadline = this.startTime + this.timeoutMs;
    shared.retryTokens = Math.min(shared.retryTokens + RETRY_RATIO, MAX_RETRY_TOKENS);
    if (request.isIdempotent) return;
    // A call that cannot fail over once it is sent goes to a node that has just answered this one.
    const search = { path: `${RECORD_SERVICE_PATH}GetRoutes`, body: new Uint8Array(), timeoutMs: this.timeoutMs / 2 };
    this.search = new Call(shared, { ...search, headers: shared.headers, isReadOnly: true, isIdempotent: true }, wake);
  }

  /** Returns when to call it again, or undefined once there is a result. */
  advance(): number | undefined {
    const searchTime = this.search?.advance();
    if (searchTime !== undefined) return searchTime;
    if (this.search?.result instanceof ConnectError) this.finish(convertReadError(this.search.result));
    const now = this.shared.transport.readClock();
    if (!this.result && now >= this.deadline) this.timeOut();
    const wakeTime = this.result ? Infinity : this.startAttemptIfDue(now);
    return this.result ? undefined : Math.min(wakeTime, this.deadline);
  }

  /** Giving up would leave a write's outcome unknown, so no rule for busy nodes stops it. */
  private needsOutcome(): boolean {
    return !this.request.isReadOnly && this.errors.some(isOutcomeUnknown);
  }

  private getLastSendTime(): number {
    const deadline = this.deadline - (this.errors.length > 0 ? MIN_RETRY_TIMEOUT_MS : 0);
    return this.needsOutcome() ? deadline : Math.min(deadline, this.sendDeadline);
  }

  /** Returns the time of the next check. */
  private startAttemptIfDue(now: number): number {
    const latest = this.inFlight.at(-1);
    if (Math.max(now, this.nextAttemptTime) >= this.getLastSendTime()) {
      if (!latest) this.fail();
      return Infinity;
    }
    if (now < this.nextAttemptTime) return this.nextAttemptTime;
    if (!latest) return this.startOnlyAttempt(now);
    if (!this.request.isIdempotent) return Infinity;
    const node = this.selectAdditionalNode(now);
    if (node) return this.sendAttempt(node, now);
    const checkTime = now + Math.max(CHECK_INTERVAL_MS, (now - this.startTime) / 10);
    const hedgeTime = this.getHedgeTime(latest, this.inFlight.length);
    return hedgeTime > now ? Math.min(checkTime, hedgeTime) : checkTime;
  }

  private startOnlyAttempt(now: number): number {
    let node = this.lastFailedNode ?? this.table.selectFirstNode();
    // A busy node is not suspect, and gets the retry.
    if (this.lastFailedNode && this.table.isSuspect(node)) node = this.table.selectNode(node);
    const throttle = this.shared.getThrottle(node, this.request.path);
    if (this.queue !== throttle) this.leaveQueue();
    this.queue = throttle;
    if (throttle.pollSlot(this.wake, now) || this.needsOutcome()) {
      this.leaveQueue();
      return this.sendAttempt(node, now);
    }
    const expiry = this.deadline - THROTTLE_TIMEOUT_FRACTION * this.timeoutMs;
    if (now >= expiry || throttle.hasWaitedTooLong(this.wake, now)) {
      const error = createRefusal(`${node.url} is overloaded, so the request was not sent`, Code.ResourceExhausted);
      error.metadata.set("twinstore-retry-after-ms", String(throttle.retryDelayMs));
      this.errors.push(error);
      this.fail();
    }
    return Math.min(throttle.getNextPollTime(now), expiry);
  }

  private leaveQueue(): void {
    this.queue?.removeWaiter(this.wake);
    this.queue = undefined;
  }

  /** Returns where to send an attempt beside those in flight, or undefined to keep waiting. */
  private selectAdditionalNode(now: number): Node | undefined {
    // Another attempt would take half of the link from a transfer, and a probe would wait behind it.
    if (this.inFlight.some(({ progressTime }) => now < progressTime + MIN_HEDGE_DELAY_MS)) return undefined;
    const live = this.inFlight.filter((attempt) => !this.checkSilence(attempt, now));
    if (this.inFlight.length >= MAX_ATTEMPTS_IN_FLIGHT) return undefined;
    // A live node may be cut off from the data, or its connection may be dead. But after a busy reply, the delay is
    // probably a backlog, in which a second copy would displace another call.
    const lastLive = live.at(-1);
    if (lastLive && now < Math.max(this.getHedgeTime(lastLive, live.length), this.shared.busyTime + OVERLOAD_MS)) return undefined;
    const tokenCount = live.length > 1 ? 1 : 0;
    if (this.shared.retryTokens < tokenCount) return undefined;
    const used = this.inFlight.map(({ node }) => node);
    const avoided = lastLive?.node ?? used[used.length - 1];
    let candidates = this.table.nodes;
    if (used.length > Math.max(live.length, 1)) {
      // Many nodes may be silent, and attempts at random would exhaust MAX_ATTEMPTS_IN_FLIGHT.
      candidates = candidates.filter((node) => !used.includes(node) && node.site !== lastLive?.node.site);
      for (const node of candidates) if (node.replyTime < this.startTime) this.table.probeNode(node);
      candidates = candidates.filter(({ replyTime }) => replyTime >= this.startTime);
    }
    if (candidates.length === 0) return undefined;
    this.shared.retryTokens -= tokenCount;
    return this.table.selectNode(avoided, candidates, used);
  }

  /** Probes the node when that is due. A node that is merely slow answers a probe at once. */
  private checkSilence(attempt: Attempt, now: number): boolean {
    const { node, probeTime } = attempt;
    const quietTime = Math.max(attempt.startTime, attempt.progressTime, node.replyTime);
    if (probeTime <= quietTime) {
      if (now < quietTime + (probeTime === -Infinity ? FIRST_PROBE_DELAY_MS : REPEATED_PROBE_DELAY_MS)) return false;
      attempt.probeTime = now;
      this.table.probeNode(node);
      return false;
    }
    const isSilent = now >= probeTime + this.table.getProbeMissDelayMs();
    if (isSilent && node.failureTime < probeTime) this.table.recordFailure(node);
    return isSilent;
  }

  private getHedgeTime({ startTime, progressTime }: Attempt, liveCount: number): number {
    const uploadTime = startTime + this.request.body.length / HEDGE_BYTES_PER_MS;
    return Math.max(uploadTime, progressTime) + liveCount * this.shared.getHedgeDelayMs(this.request.path);
  }

  private sendAttempt(node: Node, now: number): number {
    const { path, headers, body } = this.request;
    const attempt: Attempt = { node, startTime: now, isSent: false, progressTime: -Infinity, probeTime: -Infinity };
    // If two live nodes do not reply, a firewall may be dropping the packets of all old connections.
    const liveCount = this.inFlight.filter((other) => other.node.replyTime > other.startTime).length;
    if (liveCount > 1) this.shared.transport.closeConnectionsIdleSince?.(this.startTime);
    this.inFlight.push(attempt);
    this.shared.getThrottle(node, path).recordStart();
    this.shared.transport.startRequest({
      url: node.url,
      path,
      headers,
      body,
      deadline: this.deadline,
      onResult: (result) => this.handleResult(attempt, result),
      maySend: () => (attempt.isSent = this.maySend(attempt)),
      onProgress: (time) => (attempt.progressTime = time),
    });
    return now + FIRST_PROBE_DELAY_MS;
  }

  private maySend({ startTime }: Attempt): boolean {
    if (this.result || this.shared.transport.readClock() >= this.getLastSendTime()) return false;
    // A transfer may have begun while this attempt waited for its connection.
    return this.inFlight.every(({ progressTime }) => progressTime <= startTime);
  }

  private handleResult(attempt: Attempt, result: Response | Error): void {
    const { node } = attempt;
    const now = this.shared.transport.readClock();
    let reply: Response | ConnectError;
    if (result instanceof Error) {
      reply = describeFailure(node.url, attempt.isSent, result);
    } else {
      reply = result.status === 200 ? result : decodeError(node.url, result);
      node.replyTime = now;
      if (OVERLOADED_HEADER in result.headers) this.shared.busyTime = now;
    }
    const throttle = this.shared.getThrottle(node, this.request.path);
    const isCounter = (this.request.headers["twinstore-priority"] ?? "counter") === "counter";
    const isThrottled = isCounter && reply instanceof ConnectError && reply.code === Code.ResourceExhausted && reply.metadata.has(OVERLOADED_HEADER);
    if (isThrottled) throttle.recordOverload(now, getRetryAfterMs(reply as ConnectError));
    else throttle.recordReply(now, !(reply instanceof ConnectError));
    if (this.result) return;
    const index = this.inFlight.indexOf(attempt);
    if (reply instanceof ConnectError) {
      this.inFlight.splice(index, 1);
      this.planRetry(attempt, reply, now, isThrottled);
    } else {
      for (const overtaken of this.inFlight.slice(0, index)) this.table.recordFailure(overtaken.node);
      this.shared.addLatency(this.request.path, now - attempt.startTime);
      this.finish(reply);
      this.table.recordSuccess(node, "twinstore-slow-node" in reply.headers);
    }
    this.wake();
  }

  private planRetry({ node, startTime }: Attempt, error: ConnectError, now: number, isThrottled: boolean): void {
    const backoffMs = Math.min(MIN_BACKOFF_MS * 2 ** this.errors.length, MAX_BACKOFF_MS + (now - this.startTime) / 16);
    this.errors.push(error);
    this.lastFailedNode = node;
    const isBusy = error.code === Code.ResourceExhausted && !isDiskFull(error);
    let delayMs = Infinity;
    if (isBusy) {
      [node.failureTime, this.shared.busyTime] = [-Infinity, now];
      const marginMs = Math.min(Math.max(BUSY_LATENCY_FACTOR * (now - startTime), this.timeoutMs / 10), this.timeoutMs / 2);
      this.sendDeadline = Math.min(this.sendDeadline, this.deadline - marginMs);
      delayMs = Math.max(backoffMs, getRetryAfterMs(error));
    } else if ([Code.Unavailable, Code.Unknown, Code.DeadlineExceeded].includes(error.code)) {
      this.table.recordFailure(node);
      if (this.request.isIdempotent || !isOutcomeUnknown(error)) delayMs = this.errors.length > 1 ? backoffMs : 0;
    } else if (this.request.isReadOnly) {
      this.fail();
    }
    this.nextAttemptTime = Math.max(this.nextAttemptTime, now + delayMs * (1 + Math.random() / 2));
    // A throttle bounds the retries that pass through it, and the rules for hedges those beside an attempt.
    const isFree = isThrottled || this.inFlight.length > 0 || this.needsOutcome();
    if (!isBusy || isFree || this.nextAttemptTime >= this.getLastSendTime()) return;
    if (this.shared.retryTokens < 1) this.nextAttemptTime = Infinity;
    else this.shared.retryTokens -= 1;
  }

  private timeOut(): void {
    for (const { node } of this.inFlight) this.table.recordFailure(node);
    for (const { node, isSent } of [...this.inFlight].sort((left, right) => Number(left.isSent) - Number(right.isSent))) {
      this.errors.push(describeFailure(node.url, isSent, new TimeoutError(`no reply within ${Math.round(this.timeoutMs)} ms`)));
    }
    this.fail();
  }

  private fail(): void {
    this.finish(combineErrors(this.errors, this.request.isReadOnly));
  }

  private finish(result: Response | ConnectError): void {
    this.leaveQueue();
    this.result ??= result;
  }
}
