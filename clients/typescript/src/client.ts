import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";

import {
  create,
  type DescMessage,
  type DescMethodUnary,
  fromBinary,
  type MessageInitShape,
  type MessageShape,
  toBinary,
} from "@bufbuild/protobuf";
import { Code, ConnectError } from "@connectrpc/connect";

import { checkClientConfig, type ClientConfig } from "./config.js";
import { Dispatcher } from "./dispatcher.js";
import { createRefusal, getRetryAfterMs, isOutcomeUnknown, nameErrors, type TransactionName } from "./errors.js";
import {
  CommitRequestSchema,
  type CommitResponse,
  type MutationSchema,
  Outcome,
  type ReadChangesResponse,
  type Record,
  RecordService,
  ScanRequestSchema,
  type ScanResponse,
} from "./generated/twinstore/v1/record_pb.js";
import {
  buildArrayChecker,
  buildChoiceChecker,
  buildObjectChecker,
  checkFunction,
  checkMessage,
  checkNumber,
  checkString,
} from "./type-check.js";

/** The server releases a snapshot after this long without a page. */
const MAX_PAGE_PAUSE_MS = 60_000;
const CHANGE_POLL_MS = 500;
const MAX_CHANGE_TIMEOUT_MS = 600_000;
const RELEASE_TIMEOUT_MS = 1000;

export interface ClientOptions {
  /** By default the token's highest. */
  priority?: "counter" | "batch" | "report";
  /** Covers all attempts of a call; by default 3000. */
  timeoutMs?: number;
}

type Mutations = MessageInitShape<typeof MutationSchema>[];
type MutationBuilder = (records: Record[]) => Mutations | Promise<Mutations>;

const checkClientOptions = buildObjectChecker({
  priority: buildChoiceChecker(["counter", "batch", "report"]),
  timeoutMs: checkNumber,
});

/** Whether a request could not be encoded, or the server refused its content. It applied nothing. */
function isContentError(error: unknown): boolean {
  // The dispatcher throws only ConnectError, so any other error is the encoder's.
  if (!(error instanceof ConnectError)) return true;
  return [Code.InvalidArgument, Code.PermissionDenied].includes(error.code) && !isOutcomeUnknown(error);
}

/** A failed read applies nothing, whatever its code. */
function throwReadError(error: unknown): never {
  throw isOutcomeUnknown(error) ? createRefusal(ConnectError.from(error).rawMessage, Code.Unavailable) : error;
}

/** Each call fails over and retries until its timeout. It throws a ConnectError; see isOutcomeUnknown. */
export class Client {
  private readonly dispatcher: Dispatcher;
  private readonly timeoutMs: number;

  constructor(config: ClientConfig, options: ClientOptions = {}) {
    checkClientConfig(config, "config");
    checkClientOptions(options, "options");
    this.dispatcher = new Dispatcher(config, options.priority);
    this.timeoutMs = options.timeoutMs ?? 3000;
  }

  close(): void {
    this.dispatcher.close();
  }

  /** Returns one record per key, in order. An absent record has version 0. */
  async get(keys: string[], timeoutMs?: number): Promise<Record[]> {
    return (await this.callMethod(RecordService.method.get, { keys }, timeoutMs)).records;
  }

  /** After an unknown outcome, call again with the same request within 5 days by default; it applies at most once. */
  async commit(request: MessageInitShape<typeof CommitRequestSchema>, timeoutMs?: number): Promise<CommitResponse> {
    checkMessage(CommitRequestSchema, request, "request");
    const outcomeKey = request.outcomeKey || (request.mutations?.[0]?.key ?? "").replace(/\/.*/s, "/");
    const name = { transactionId: request.transactionId ?? "", outcomeKey };
    return await nameErrors(name, this.callMethod(RecordService.method.commit, request, timeoutMs));
  }

  /** Returns the stored outcome. `key` holds the transaction's outcome key, or is any key that it mutates. */
  async getTransaction(transactionId: string, key: string | { outcomeKey: string }, timeoutMs?: number): Promise<CommitResponse> {
    if (typeof key !== "string") buildObjectChecker({ outcomeKey: checkString })(key, "key");
    const request = { transactionId, ...(typeof key === "string" ? { key } : key) };
    return await this.callMethod(RecordService.method.getTransaction, request, timeoutMs);
  }

  /** Returns the transaction's commit, or else ensures that it never commits, and returns Outcome.ABORTED. */
  abortTransaction(transactionId: string, outcomeKey: string, timeoutMs?: number): Promise<CommitResponse> {
    const name = { transactionId, outcomeKey };
    return nameErrors(name, this.callMethod(RecordService.method.getTransaction, { ...name, abortIfAbsent: true }, timeoutMs));
  }

  /**
   * Yields the records of one snapshot in key order, and fetches pages of `range.limit` as needed. Leaving the loop
   * early releases the snapshot. It starts at `range.pageToken`, which may be a partition token.
   */
  scan(range: MessageInitShape<typeof ScanRequestSchema>): AsyncGenerator<Record> {
    checkMessage(ScanRequestSchema, range, "range");
    // The caller may change `range` before the first page, or between pages.
    return this.scanRecords({ ...range });
  }

  private async *scanRecords(range: MessageInitShape<typeof ScanRequestSchema>): AsyncGenerator<Record> {
    if (range.partitionCount) {
      throw createRefusal("partitionCount returns tokens, not records; request them with callMethod", Code.InvalidArgument);
    }
    let pageToken = range.pageToken ?? "";
    do {
      const page = await this.scanPage({ ...range, pageToken });
      pageToken = page.nextPageToken;
      let isAbandoned = pageToken !== "";
      try {
        yield* page.records;
        isAbandoned = false;
      } finally {
        // If this fails, the snapshot expires by itself.
        const request = { ...range, pageToken, releaseSnapshot: true };
        if (isAbandoned) await this.callMethod(RecordService.method.scan, request, RELEASE_TIMEOUT_MS).catch(() => {});
      }
    } while (pageToken !== "");
  }

  /** Returns one page, by default of 20 records, and keeps no snapshot. To go on, pass its nextStartKey as startKey. */
  async search(range: MessageInitShape<typeof ScanRequestSchema>): Promise<ScanResponse> {
    checkMessage(ScanRequestSchema, range, "range");
    return await this.callMethod(RecordService.method.scan, { ...range, limit: range.limit || 20, singlePage: true });
  }

  /** Retries a busy page after the first while the snapshot lasts, because a new scan would add more load. */
  private async scanPage(request: MessageInitShape<typeof ScanRequestSchema>): Promise<ScanResponse> {
    const deadline = performance.now() + (request.pageToken ? MAX_PAGE_PAUSE_MS : 0);
    for (;;) {
      try {
        return await this.callMethod(RecordService.method.scan, request);
      } catch (error) {
        if (!(error instanceof ConnectError) || error.code !== Code.ResourceExhausted) throw error;
        const delayMs = Math.max(getRetryAfterMs(error), 100);
        if (performance.now() + delayMs > deadline) throw error;
        await sleep(delayMs);
      }
    }
  }

  /** Returns the page of the change feed after `token`. Without a token, it starts a feed now. */
  readChanges(prefix = "", token = "", timeoutMs?: number): Promise<ReadChangesResponse> {
    return this.callMethod(RecordService.method.readChanges, { prefix, token }, timeoutMs);
  }

  /**
   * Yields pages without end. It pauses while the feed is caught up, or the cluster is busy or unreachable. It throws
   * Code.Aborted once the position has expired. A slow link may need longer than the client's timeout for a large page,
   * so each timeout doubles it until the feed is caught up.
   */
  async *followChanges(prefix = "", token = ""): AsyncGenerator<ReadChangesResponse> {
    let timeoutMs = this.timeoutMs;
    for (;;) {
      let page;
      try {
        page = await this.readChanges(prefix, token, timeoutMs);
      } catch (error) {
        if (!(error instanceof ConnectError)) throw error;
        if (![Code.ResourceExhausted, Code.Unavailable].includes(error.code) && !isOutcomeUnknown(error)) throw error;
        if (error.code === Code.DeadlineExceeded && timeoutMs < MAX_CHANGE_TIMEOUT_MS) {
          timeoutMs = Math.min(2 * timeoutMs, MAX_CHANGE_TIMEOUT_MS);
        }
        await sleep(Math.max(getRetryAfterMs(error), CHANGE_POLL_MS));
        continue;
      }
      token = page.nextToken;
      yield page;
      if (page.isCaughtUp) {
        timeoutMs = this.timeoutMs;
        await sleep(CHANGE_POLL_MS);
      }
    }
  }

  /**
   * Reads `keys`, commits `buildMutations(records)` if none has changed, and otherwise starts again.
   * `buildMutations` must have no side effects. Its exception is thrown only if its records are consistent; mutations
   * that are invalid, or that the token may not write, count as one. The client's timeout covers all attempts.
   *
   * `transactionId` is by default random, and `outcomeKey` the first of `keys`. If an earlier run with both committed, a
   * run with the same mutations returns that commit, and one with others or an exception throws Code.AlreadyExists.
   */
  async runTransaction(keys: string[], buildMutations: MutationBuilder, transactionId = "", outcomeKey = ""): Promise<CommitResponse> {
    buildArrayChecker(checkString)(keys, "keys");
    checkFunction(buildMutations, "buildMutations");
    checkString(transactionId, "transactionId");
    checkString(outcomeKey, "outcomeKey");
    const name = { transactionId: transactionId || randomUUID(), outcomeKey: outcomeKey || (keys[0] ?? "") };
    const defaults = { isIdGenerated: !transactionId, usesKeyspaceNames: !outcomeKey };
    return await nameErrors(name, this.runAttempts(name, [...keys], buildMutations, defaults));
  }

  private async runAttempts(
    name: TransactionName,
    keys: string[],
    buildMutations: MutationBuilder,
    { isIdGenerated, usesKeyspaceNames }: { isIdGenerated: boolean; usesKeyspaceNames: boolean },
  ): Promise<CommitResponse> {
    const deadline = performance.now() + this.timeoutMs;
    const getRemainingMs = (): number => deadline - performance.now();
    // A node looks for the commits of an older release's helpers only from attempt 1 on.
    let attempt = 1;
    for (let readCount = 1; ; readCount++) {
      const records = await this.get(keys, getRemainingMs()).catch(throwReadError);
      const conditions = records.map(({ key, version }) => ({ key, version }));
      let response: CommitResponse | undefined;
      let isBuilt = false;
      try {
        const result = buildMutations(records);
        // An array is sent at once, because the function may reuse it for a concurrent run.
        const mutations = [...(Array.isArray(result) ? result : await result)];
        isBuilt = true;
        response = await this.commit({ ...name, usesKeyspaceNames, attempt, conditions, mutations }, getRemainingMs());
      } catch (error) {
        if (isBuilt && !isContentError(error)) throw error;
        if (!isIdGenerated) await this.checkUncommitted(name, getRemainingMs());
        if (keys.length <= 1) throw error;
        // A Get of several keys is no snapshot, so the error counts only if their versions hold together.
        const validation = await this.commit({ conditions }, getRemainingMs()).catch(throwReadError);
        if (validation.outcome === Outcome.COMMITTED) throw error;
      }
      if (response?.outcome === Outcome.COMMITTED) return response;
      if (response?.outcome === Outcome.ABORTED) {
        throw createRefusal(`transaction "${name.transactionId}" was aborted, and can never commit`, Code.Aborted);
      }
      attempt = Math.max(attempt, response?.nextAttempt ?? 0);
      await sleep(Math.random() * 2 ** Math.min(readCount, 7));
      if (getRemainingMs() <= 0) throw createRefusal(`a condition failed in each of ${readCount} attempts`, Code.Aborted);
    }
  }

  /** A function may fail on an earlier run's own write, and its caller must not take that for a refusal. */
  private async checkUncommitted({ transactionId, outcomeKey }: TransactionName, timeoutMs: number): Promise<void> {
    // Code.InvalidArgument is a stored failed add, or a name that no commit can have.
    const stored = await this.getTransaction(transactionId, { outcomeKey }, timeoutMs).catch((error: unknown) =>
      ConnectError.from(error).code === Code.InvalidArgument ? undefined : throwReadError(error),
    );
    if (stored?.outcome !== Outcome.COMMITTED) return;
    throw createRefusal(`transaction "${transactionId}" has committed at version ${stored.version}`, Code.AlreadyExists);
  }

  /** Calls any method, such as AdminService.method.getStatus. */
  async callMethod<Input extends DescMessage, Output extends DescMessage>(
    method: DescMethodUnary<Input, Output>,
    request: MessageInitShape<Input>,
    timeoutMs = this.timeoutMs,
  ): Promise<MessageShape<Output>> {
    checkMessage(method.input, request, "request");
    checkNumber(timeoutMs, "timeoutMs");
    // Every attempt sends this copy, because the caller may change `request` or its buffers during the call.
    const body = toBinary(method.input, create(method.input, request));
    const message = fromBinary(method.input, body);
    const isAbort = "abortIfAbsent" in message && message.abortIfAbsent === true;
    const isReadOnly = /^(Get|List|Read|Scan$)/.test(method.name) && !isAbort;
    return await this.dispatcher.dispatchCall({
      send: async (transport, options) => {
        const response = await transport.unary(method, options.signal, options.timeoutMs, options.headers, message);
        options.onHeader?.(response.header);
        return response.message;
      },
      timeoutMs,
      isReadOnly,
      isIdempotent: isReadOnly || method.parent === RecordService,
      requestBytes: body.length,
    });
  }
}
