import { setTimeout as sleep } from "node:timers/promises";

import type { DescMessage, DescMethodUnary, MessageInitShape, MessageShape } from "@bufbuild/protobuf";
import { Code, ConnectError } from "@connectrpc/connect";

import { checkClientConfig, type ClientConfig } from "./config.js";
import { Dispatcher } from "./dispatcher.js";
import { createRefusal, getRetryAfterMs, isOutcomeUnknown, nameErrors, type TransactionName } from "./errors.js";
import {
  CommitRequestSchema,
  type CommitResponse,
  type ReadChangesResponse,
  type Record,
  RecordService,
  ScanRequestSchema,
  type ScanResponse,
  type Totals,
} from "./generated/twinstore/v1/record_pb.js";
import { computeTotals, iterateRecords, readPage, type ScanRange, Snapshot } from "./scans.js";
import { type MutationBuilder, type TransactionFunction, TransactionRun } from "./transaction-run.js";
import {
  buildArrayChecker,
  buildChoiceChecker,
  buildObjectChecker,
  checkBoolean,
  checkFunction,
  checkMessage,
  checkNumber,
  checkString,
} from "./type-check.js";

const CHANGE_POLL_MS = 500;
const MAX_CHANGE_TIMEOUT_MS = 600_000;

export interface ClientOptions {
  /** By default the token's highest. */
  priority?: "counter" | "batch" | "report";
  /** Covers all attempts of a call; by default 3000. */
  timeoutMs?: number;
  /** The person or program behind the token, which changes and the read log record. */
  actor?: string;
}

const checkClientOptions = buildObjectChecker({
  priority: buildChoiceChecker(["counter", "batch", "report"]),
  timeoutMs: checkNumber,
  actor: checkString,
});

/** Each call fails over and retries until its timeout. It throws a ConnectError; see isOutcomeUnknown. */
export class Client {
  private readonly dispatcher: Dispatcher;
  private readonly timeoutMs: number;
  private readonly actor: string;

  constructor(config: ClientConfig, options: ClientOptions = {}) {
    checkClientConfig(config, "config");
    checkClientOptions(options, "options");
    this.dispatcher = new Dispatcher(config, options.priority);
    this.timeoutMs = options.timeoutMs ?? 3000;
    this.actor = options.actor ?? "";
  }

  close(): void {
    this.dispatcher.close();
  }

  /** Returns a client whose calls name this person or program. It shares all connections, and needs no close. */
  withActor(actor: string): Client {
    checkString(actor, "actor");
    return Object.create(this, { actor: { value: actor } }) as Client;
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
  scan(range: ScanRange): AsyncGenerator<Record> {
    checkMessage(ScanRequestSchema, range, "range");
    // The caller may change `range` before the first page, or between pages.
    return iterateRecords(this, { ...range });
  }

  /** Counts and sums the records of one snapshot on the nodes. `sum` is an exact decimal, for BigInt(). */
  async aggregate(range: ScanRange): Promise<Totals> {
    checkMessage(ScanRequestSchema, range, "range");
    return await computeTotals(this, range);
  }

  /** Returns one state of `prefixes` for several scans and aggregates. Each prefix starts with "KEYSPACE/". */
  async openSnapshot(prefixes: string[], options: { allowStalePages?: boolean } = {}): Promise<Snapshot> {
    buildArrayChecker(checkString)(prefixes, "prefixes");
    buildObjectChecker({ allowStalePages: checkBoolean })(options, "options");
    if (prefixes.length === 0) throw createRefusal("prefixes is empty", Code.InvalidArgument);
    const opened = await readPage(this, { ...options, snapshotPrefixes: prefixes });
    return new Snapshot(this, opened.snapshotToken, opened.snapshotVersion);
  }

  /** Returns one page, by default of 20 records, and keeps no snapshot. To go on, pass its nextStartKey as startKey. */
  async search(range: ScanRange): Promise<ScanResponse> {
    checkMessage(ScanRequestSchema, range, "range");
    return await this.callMethod(RecordService.method.scan, { ...range, limit: range.limit || 20, singlePage: true });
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
   * Runs `run`, commits its writes if nothing that it read has changed, and otherwise runs it again. The result's `value`
   * is what it returned. It must have no side effects. Its exception is thrown only if its records are consistent;
   * mutations that are invalid, or that the token may not write, count as one. The client's timeout covers all runs.
   *
   * A `transactionId` needs an `outcomeKey`. If an earlier call with both committed, one with the same reads and writes
   * returns that commit, and one with others or an exception throws Code.AlreadyExists.
   */
  runTransaction<Value>(run: TransactionFunction<Value>, name?: Partial<TransactionName>): Promise<CommitResponse & { value: Value }>;
  /**
   * The same for a function that gets the records of `keys`, and returns mutations. `outcomeKey` is by default the first
   * key, and a rerun needs only the same mutations.
   */
  runTransaction(keys: string[], buildMutations: MutationBuilder, transactionId?: string, outcomeKey?: string): Promise<CommitResponse>;
  async runTransaction(first: unknown, second: unknown = {}, transactionId = "", outcomeKey = ""): Promise<CommitResponse> {
    if (typeof first === "function") {
      buildObjectChecker({ transactionId: checkString, outcomeKey: checkString })(second, "name");
      const run = new TransactionRun(this, this.timeoutMs, second as Partial<TransactionName>);
      return await run.runFunction(first as TransactionFunction<unknown>);
    }
    buildArrayChecker(checkString)(first, "keys");
    checkFunction(second, "buildMutations");
    checkString(transactionId, "transactionId");
    checkString(outcomeKey, "outcomeKey");
    const run = new TransactionRun(this, this.timeoutMs, { transactionId, outcomeKey });
    return await run.runBuilder([...(first as string[])], second as MutationBuilder);
  }

  /** Calls any method, such as AdminService.method.getStatus. */
  async callMethod<Input extends DescMessage, Output extends DescMessage>(
    method: DescMethodUnary<Input, Output>,
    request: MessageInitShape<Input>,
    timeoutMs = this.timeoutMs,
  ): Promise<MessageShape<Output>> {
    checkMessage(method.input, request, "request");
    checkNumber(timeoutMs, "timeoutMs");
    return await this.dispatcher.dispatchCall(this.dispatcher.buildRequest(method, request, timeoutMs, this.actor), method.output);
  }
}
