// Runs a transaction's function until its commit succeeds.

import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";

import { create, type MessageInitShape } from "@bufbuild/protobuf";
import { Code, ConnectError } from "@connectrpc/connect";

import type { Client } from "./client.js";
import { convertReadError, createRefusal, isOutcomeUnknown, nameErrors, type TransactionName } from "./errors.js";
import {
  type CommitResponse,
  CommitResponseSchema,
  type MutationSchema,
  Outcome,
  type Record,
  RecordService,
} from "./generated/twinstore/v1/record_pb.js";
import { Footprint, type Reader, Transaction } from "./transaction.js";

type Mutations = MessageInitShape<typeof MutationSchema>[];
export type MutationBuilder = (records: Record[]) => Mutations | Promise<Mutations>;
export type TransactionFunction<Value> = (transaction: Transaction) => Value | Promise<Value>;

/** After a conflict, no request starts in this last part of the timeout. Its failure would hide the conflicts. */
const RERUN_RESERVE_FRACTION = 0.1;

/** Whether an AbortSignal or a cancelled call has ended the function, which must then not run again. */
function isCancellation(error: unknown): boolean {
  return error instanceof ConnectError ? error.code === Code.Canceled : error instanceof Error && error.name === "AbortError";
}

/** Whether a request could not be encoded, or the server refused its content. It applied nothing. */
function isContentError(error: unknown): boolean {
  // The dispatcher throws only ConnectError, so any other error is the encoder's.
  if (!(error instanceof ConnectError)) return true;
  return [Code.InvalidArgument, Code.PermissionDenied].includes(error.code) && !isOutcomeUnknown(error);
}

function throwReadError(error: unknown): never {
  throw convertReadError(error);
}

export class TransactionRun {
  private readonly deadline: number;
  private readonly rerunDeadline: number;
  private conflictCount = 0;
  private readonly name: TransactionName;
  private readonly isIdGenerated: boolean;
  private readonly isKeyDefault: boolean;
  private usesKeyspaceNames = false;
  private requiresSameConditions = false;
  /** A node looks for the commits of an older release's helpers only from attempt 1 on. */
  private attempt = 1;

  constructor(
    private readonly client: Client,
    timeoutMs: number,
    { transactionId, outcomeKey }: Partial<TransactionName>,
  ) {
    this.deadline = performance.now() + timeoutMs;
    this.rerunDeadline = this.deadline - RERUN_RESERVE_FRACTION * timeoutMs;
    this.name = { transactionId: transactionId || randomUUID(), outcomeKey: outcomeKey ?? "" };
    [this.isIdGenerated, this.isKeyDefault] = [!transactionId, !outcomeKey];
  }

  async runFunction(run: TransactionFunction<unknown>): Promise<CommitResponse> {
    // A default would depend on the records, and so could differ in a rerun, which would commit again.
    if (this.isKeyDefault && !this.isIdGenerated) {
      throw createRefusal("a transaction with a transactionId needs an outcomeKey", Code.InvalidArgument);
    }
    // The commit of an earlier call has validated only that call's reads.
    this.requiresSameConditions = true;
    let value: unknown;
    const response = await this.runAttempts(async (footprint, isFirstRun) => {
      let failure;
      try {
        // Only the first run reads copies, so their lag delays a transaction once at most.
        value = await run(new Transaction(this.createReader(isFirstRun), footprint));
        if (Array.isArray(value) && value.some((item: { operation?: { case?: string } } | null) => item?.operation?.case)) {
          throw createRefusal("the function returned mutations; call put, add and delete of its argument", Code.InvalidArgument);
        }
        // The writes that follow such a read would be missing from the commit.
        if (footprint.pendingReadCount > 0) throw createRefusal("the function returned during one of its reads; await each read", Code.InvalidArgument);
      } catch (error) {
        failure = { error };
      }
      footprint.isFinished = true;
      if (footprint.failure && !isContentError(footprint.failure.error)) throw footprint.failure.error;
      failure = footprint.failure ?? failure;
      if (failure) return await this.validateError(footprint, failure.error);
      const mutations = [...footprint.writes.values()];
      // Every earlier attempt has failed for good, so this one may have another name.
      if (this.isKeyDefault && mutations.length > 0) this.name.outcomeKey = mutations[0].key;
      return await this.commitProposal(footprint, mutations);
    });
    return Object.assign(response, { value });
  }

  runBuilder(keys: string[], buildMutations: MutationBuilder): Promise<CommitResponse> {
    this.usesKeyspaceNames = this.isKeyDefault;
    this.name.outcomeKey ||= keys[0] ?? "";
    return this.runAttempts(async (footprint) => {
      const response = await this.createReader(false).get(keys);
      footprint.addReads(response);
      let mutations;
      try {
        const result = buildMutations(response.records);
        // An array is sent at once, because the function may reuse it for a concurrent run.
        mutations = [...(Array.isArray(result) ? result : await result)];
      } catch (error) {
        return await this.validateError(footprint, error);
      }
      return await this.commitProposal(footprint, mutations);
    });
  }

  private checkRerunDeadline(): void {
    if (this.conflictCount === 0 || performance.now() < this.rerunDeadline) return;
    throw createRefusal(`a condition failed in each of ${this.conflictCount} attempts`, Code.Aborted);
  }

  /** Returns the timeout of a request that starts now. */
  private getRemainingMs(): number {
    this.checkRerunDeadline();
    return this.deadline - performance.now();
  }

  private createReader(nearestCopy: boolean): Reader {
    const { get, scan } = RecordService.method;
    return {
      get: (keys) => this.client.callMethod(get, { keys, nearestCopy }, this.getRemainingMs()).catch(throwReadError),
      scan: (range) => this.client.callMethod(scan, { ...range, nearestCopy }, this.getRemainingMs()).catch(throwReadError),
    };
  }

  /** `runOnce` returns undefined if the function must run again. */
  private runAttempts(runOnce: (footprint: Footprint, isFirstRun: boolean) => Promise<CommitResponse | undefined>): Promise<CommitResponse> {
    const repeatRun = async (): Promise<CommitResponse> => {
      for (;;) {
        const footprint = new Footprint();
        const response = await runOnce(footprint, this.conflictCount === 0);
        if (response) return response;
        this.conflictCount++;
        // A stale copy is no sign of contention.
        if (!footprint.mayBeStale) await sleep(Math.random() * 2 ** Math.min(this.conflictCount, 7));
        this.checkRerunDeadline();
      }
    };
    return nameErrors(this.name, repeatRun());
  }

  private async commitProposal(footprint: Footprint, mutations: Mutations): Promise<CommitResponse | undefined> {
    try {
      return await this.commitAttempt(footprint, mutations);
    } catch (error) {
      if (!isContentError(error)) throw error;
      // The first attempt may get the stored failed add of an earlier call. Every later one is new.
      if (error instanceof ConnectError && error.code === Code.InvalidArgument && !this.isIdGenerated && this.attempt === 1) {
        this.attempt++;
        return await this.commitProposal(footprint, mutations);
      }
      return await this.validateError(footprint, error);
    }
  }

  /** Returns undefined after a failed condition. */
  private async commitAttempt(footprint: Footprint, mutations: Mutations): Promise<CommitResponse | undefined> {
    const { name, usesKeyspaceNames, requiresSameConditions, attempt } = this;
    const conditions = footprint.listConditions();
    if (conditions.length + mutations.length === 0) return create(CommitResponseSchema, { outcome: Outcome.COMMITTED });
    const response = await (mutations.length > 0
      ? this.client.commit({ ...name, usesKeyspaceNames, requiresSameConditions, attempt, conditions, mutations }, this.getRemainingMs())
      : this.client.commit({ conditions }, this.getRemainingMs()).catch(throwReadError));
    if (response.outcome === Outcome.ABORTED) {
      throw createRefusal(`transaction "${name.transactionId}" was aborted, and can never commit`, Code.Aborted);
    }
    this.attempt = Math.max(attempt, response.nextAttempt ?? 0);
    return response.outcome === Outcome.COMMITTED ? response : undefined;
  }

  /** The reads may be stale or from different moments, so `error` is thrown only if they hold together. */
  private async validateError(footprint: Footprint, error: unknown): Promise<undefined> {
    if (isCancellation(error)) throw error;
    if (!this.isIdGenerated) await this.checkUncommitted();
    if (footprint.isLinearizable() || (await this.commitAttempt(footprint, []))) throw error;
    return undefined;
  }

  /** A function may fail on an earlier run's own write, and its caller must not take that for a refusal. */
  private async checkUncommitted(): Promise<void> {
    const { transactionId, outcomeKey } = this.name;
    // Code.InvalidArgument is a stored failed add, or a name that no commit can have.
    const stored = await this.client
      .getTransaction(transactionId, { outcomeKey }, this.getRemainingMs())
      .catch((error: unknown) => (ConnectError.from(error).code === Code.InvalidArgument ? undefined : throwReadError(error)));
    if (stored?.outcome !== Outcome.COMMITTED) return;
    throw createRefusal(`transaction "${transactionId}" has committed at version ${stored.version}`, Code.AlreadyExists);
  }
}
