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
import { createRefusal, getRetryAfterMs, isOutcomeUnknown, setTransactionId } from "./errors.js";
import {
  type CommitRequestSchema,
  type CommitResponse,
  type MutationSchema,
  Outcome,
  type ReadChangesResponse,
  type Record,
  RecordService,
  ScanRequestSchema,
  type ScanResponse,
} from "./generated/twinstore/v1/record_pb.js";
import { RoundCache } from "./round-cache.js";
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

/** Each call fails over and retries until its timeout. It throws a ConnectError; see isOutcomeUnknown. */
export class Client {
  private readonly dispatcher: Dispatcher;
  private readonly timeoutMs: number;
  private readonly roundCache = new RoundCache();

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

  /** After an unknown outcome, call again with the same request within 24 hours; it applies at most once. */
  commit(request: MessageInitShape<typeof CommitRequestSchema>, timeoutMs?: number): Promise<CommitResponse> {
    return this.callMethod(RecordService.method.commit, request, timeoutMs);
  }

  getTransaction(transactionId: string, firstMutationKey: string, timeoutMs?: number): Promise<CommitResponse> {
    return this.callMethod(RecordService.method.getTransaction, { transactionId, key: firstMutationKey }, timeoutMs);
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
   * `buildMutations` runs once per round, so it must have no side effects. Round N commits with the id
   * "<transactionId>.<N>". The client's timeout covers all rounds. If an earlier run with this id committed, a run
   * with the same mutations returns that commit, and any other throws Code.AlreadyExists. An absent or empty id is
   * replaced by a random one. To settle an unknown outcome, run it again with getTransactionId(error).
   * An exception from `buildMutations` is thrown if its records are consistent; otherwise another round starts.
   * If an earlier run has committed, Code.AlreadyExists replaces it. The same holds for the error of mutations that are
   * invalid, or that the token may not write.
   */
  async runTransaction(
    keys: string[],
    buildMutations: (records: Record[]) => Mutations | Promise<Mutations>,
    transactionId?: string,
  ): Promise<CommitResponse> {
    buildArrayChecker(checkString)(keys, "keys");
    checkFunction(buildMutations, "buildMutations");
    if (transactionId !== undefined) checkString(transactionId, "transactionId");
    const runId = transactionId || randomUUID();
    try {
      return await this.runRounds(runId, [...keys], buildMutations, !transactionId);
    } catch (error) {
      setTransactionId(error, runId);
      throw error;
    }
  }

  private async runRounds(
    runId: string,
    keys: string[],
    buildMutations: (records: Record[]) => Mutations | Promise<Mutations>,
    isIdGenerated: boolean,
  ): Promise<CommitResponse> {
    const deadline = performance.now() + this.timeoutMs;
    let cachedRound = this.roundCache.findRound(runId, keys);
    // A rerun starts at round 1 too, because a restore or an expiry may have changed an earlier round's outcome.
    let roundNumber = 1;
    for (let roundCount = 1; ; roundCount++) {
      if (cachedRound && roundNumber > cachedRound.number) cachedRound = undefined;
      const round = cachedRound ?? { number: roundNumber, records: await this.readRound(keys, deadline) };
      // A Get of several keys is no snapshot, and a cached record may be outdated.
      const isConsistent = keys.length === 1 && !cachedRound;
      // The function may change the records that it receives, and may reuse its result for a concurrent run.
      let mutations: Mutations = [];
      let buildFailure: { error: unknown } | undefined;
      try {
        const result = buildMutations(structuredClone(round.records));
        mutations = [...(Array.isArray(result) ? result : await result)];
      } catch (error) {
        buildFailure = { error };
      }
      const request = {
        transactionId: `${runId}.${roundNumber}`,
        resendMayChangeConditions: true,
        roundNumber,
        conditions: round.records.map(({ key, version }) => ({ key, version })),
      };
      let response: CommitResponse | undefined;
      if (!buildFailure) {
        const hasMutations = mutations.length > 0;
        if (hasMutations && !isIdGenerated) this.roundCache.addRound(runId, round);
        try {
          // A function that returns no mutations may have recognized an earlier run's write, which is no error.
          const fields = { mutations, roundNumber: hasMutations ? roundNumber : 0 };
          response = await this.commit({ ...request, ...fields }, deadline - performance.now());
          // A commit without mutations stores nothing, so a later run could not skip its id.
          if (hasMutations) roundNumber++;
          else cachedRound = undefined;
        } catch (error) {
          if (!isContentError(error)) {
            // Only an error reveals a generated id.
            if (hasMutations && isIdGenerated) this.roundCache.addRound(runId, round);
            throw error;
          }
          buildFailure = { error };
        }
      }
      if (buildFailure && isConsistent && isIdGenerated) throw buildFailure.error;
      if (!response) {
        // A round without mutations validates the records, and finds an earlier run's commit.
        cachedRound = undefined;
        response = await this.commit(request, deadline - performance.now());
      }
      const isCommitted = response.outcome === Outcome.COMMITTED;
      if (buildFailure && (isCommitted || (isConsistent && !response.nextRoundNumber))) throw buildFailure.error;
      if (isCommitted) return response;
      roundNumber = Math.max(roundNumber, response.nextRoundNumber ?? 0);
      await sleep(Math.random() * 2 ** Math.min(roundCount, 7));
      if (performance.now() >= deadline) {
        throw createRefusal(`a condition failed in each of ${roundCount} rounds`, Code.Aborted);
      }
    }
  }

  /** A failed read applies nothing, whatever its code. */
  private readRound(keys: string[], deadline: number): Promise<Record[]> {
    return this.get(keys, deadline - performance.now()).catch((error: unknown) => {
      throw isOutcomeUnknown(error) ? createRefusal(ConnectError.from(error).rawMessage, Code.Unavailable) : error;
    });
  }

  /** Calls any method, such as AdminService.method.getStatus. */
  async callMethod<Input extends DescMessage, Output extends DescMessage>(
    method: DescMethodUnary<Input, Output>,
    request: MessageInitShape<Input>,
    timeoutMs = this.timeoutMs,
  ): Promise<MessageShape<Output>> {
    const isReadOnly = /^(Get|List|Read|Scan$)/.test(method.name);
    checkMessage(method.input, request, "request");
    checkNumber(timeoutMs, "timeoutMs");
    // Every attempt sends this copy, because the caller may change `request` or its buffers during the call.
    const body = toBinary(method.input, create(method.input, request));
    const message = fromBinary(method.input, body);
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
