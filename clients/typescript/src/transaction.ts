// What one run of a transaction's function has read and written.

import { create, type MessageInitShape } from "@bufbuild/protobuf";
import { Code } from "@connectrpc/connect";

import { createRefusal } from "./errors.js";
import {
  type ConditionSchema,
  type GetResponse,
  type Mutation,
  MutationSchema,
  type Record,
  RecordSchema,
  type ScanResponse,
  type Value,
  ValueSchema,
} from "./generated/twinstore/v1/record_pb.js";
import type { ScanRange } from "./scans.js";
import { buildArrayChecker, buildObjectChecker, checkBigInteger, checkBoolean, checkInteger, checkString, checkValue } from "./type-check.js";

/** The version that a transaction sees on a record that it has written itself. */
const UNCOMMITTED_VERSION = 2n ** 63n - 1n;
const MAX_READ_COUNT = 10_000;
const PAGE_RECORD_COUNT = 1000;

interface KeyRange {
  prefix: string;
  startKey: string;
  endKey: string;
}

export interface Reader {
  get(keys: string[]): Promise<GetResponse>;
  scan(range: ScanRange): Promise<ScanResponse>;
}

const checkRange = buildObjectChecker({ prefix: checkString, startKey: checkString, endKey: checkString, limit: checkInteger });

/** Keys sort by their UTF-8 bytes, and JavaScript's strings by UTF-16 units. */
function compareKeys(left: string, right: string): number {
  return Buffer.compare(Buffer.from(left), Buffer.from(right));
}

function isInRange(key: string, { prefix, startKey, endKey }: KeyRange): boolean {
  return key.startsWith(prefix) && compareKeys(key, startKey) >= 0 && (!endKey || compareKeys(key, endKey) < 0);
}

function refuseCall(message: string): never {
  throw createRefusal(message, Code.InvalidArgument);
}

function encodeValue(value: string | Uint8Array | bigint): Value {
  if (typeof value === "string") return create(ValueSchema, { kind: { case: "text", value } });
  if (typeof value === "bigint") return create(ValueSchema, { kind: { case: "integer", value } });
  // The caller may reuse its buffer.
  return create(ValueSchema, { kind: { case: "data", value: new Uint8Array(value) } });
}

function computeSum(key: string, base: Value["kind"]["value"], delta: bigint): bigint {
  if (base !== undefined && typeof base !== "bigint") refuseCall(`add to key "${key}": the record does not hold an integer`);
  const sum = (base ?? 0n) + delta;
  if (BigInt.asIntN(64, sum) !== sum) refuseCall(`add to key "${key}": delta ${delta} takes the sum out of the 64-bit integer range`);
  return sum;
}

/** A key within `ranges` is absent unless it is in `reads`. */
export class Footprint {
  readonly reads = new Map<string, Record>();
  readonly ranges: KeyRange[] = [];
  readonly writes = new Map<string, Mutation>();
  mayBeStale = false;
  /** The first failed call. It fails the run, even if the function catches it. */
  failure?: { error: unknown };
  pendingReadCount = 0;
  isFinished = false;

  listConditions(): MessageInitShape<typeof ConditionSchema>[] {
    return [...[...this.reads].map(([key, { version }]) => ({ key, version })), ...this.ranges.map((range) => ({ ...range }))];
  }

  /** Whether the reads are known to have been current at one moment, without a commit. */
  isLinearizable(): boolean {
    return !this.mayBeStale && this.ranges.length === 0 && this.reads.size <= 1;
  }

  isKnown(key: string): boolean {
    return this.reads.has(key) || this.ranges.some((range) => isInRange(key, range));
  }

  needsRead(key: string): boolean {
    return (this.writes.get(key)?.operation.case ?? "add") === "add" && !this.isKnown(key);
  }

  /** A later read may contradict an earlier one. The commit validates only the earlier, so the later is hidden. */
  addReads({ records, mayBeStale }: GetResponse | ScanResponse): void {
    this.mayBeStale ||= mayBeStale;
    for (const record of records) if (!this.isKnown(record.key)) this.reads.set(record.key, { ...record });
    if (this.reads.size > MAX_READ_COUNT) refuseCall(`the transaction has read more than ${MAX_READ_COUNT} records`);
  }

  getVisibleRecord(key: string): Record {
    const stored = this.reads.get(key) ?? create(RecordSchema, { key });
    const operation = this.writes.get(key)?.operation;
    if (!operation?.case) return { ...stored };
    if (operation.case === "delete") return create(RecordSchema, { key });
    const value = operation.case === "put" ? operation.value : encodeValue(computeSum(key, stored.value?.kind.value, operation.value.delta));
    return create(RecordSchema, { key, version: UNCOMMITTED_VERSION, value });
  }

  listVisibleRecords(range: KeyRange): Record[] {
    const keys = [...new Set([...this.reads.keys(), ...this.writes.keys()])].filter((key) => isInRange(key, range)).sort(compareKeys);
    return keys.map((key) => this.getVisibleRecord(key)).filter(({ version }) => version !== 0n);
  }
}

/**
 * The first read of a key counts for the whole run, and later reads show the run's own writes. Nothing is written before
 * the function has finished. Use it only until then.
 */
export class Transaction {
  constructor(
    private readonly reader: Reader,
    private readonly footprint: Footprint,
  ) {}

  /** An absent record has version 0. */
  async get(key: string): Promise<Record> {
    return (await this.getMany([key]))[0];
  }

  /** Returns one record per key, in order, with one request. */
  getMany(keys: string[]): Promise<Record[]> {
    return this.trackRead(async () => {
      buildArrayChecker(checkString)(keys, "keys");
      const requestedKeys = [...keys];
      const unknownKeys = keys.filter((key) => this.footprint.needsRead(key));
      if (unknownKeys.length > 0) this.footprint.addReads(await this.reader.get(unknownKeys));
      return requestedKeys.map((key) => this.footprint.getVisibleRecord(key));
    });
  }

  /**
   * Returns all records of the range, or the first `limit`. `prefix` must contain a whole {tag}. The commit requires that
   * no record has entered or left the part that was read.
   */
  scan(range: Partial<KeyRange> & { prefix: string; limit?: number }): Promise<Record[]> {
    return this.trackRead(async () => {
      checkRange(range, "range");
      const { prefix = "", startKey = "", endKey = "" } = range;
      const limit = range.limit || Infinity;
      if (!/^[^/]+\//.test(prefix) || !/^[^{]*\{[^}]+\}/.test(prefix)) {
        refuseCall(`prefix is "${prefix}"; a scan in a transaction needs a keyspace and a whole {tag}, so that the commit can validate it`);
      }
      if (limit < 0) refuseCall(`limit is ${limit}; expected at least 0`);
      const readRange = { prefix, startKey, endKey };
      if (!isInRange(compareKeys(prefix, startKey) > 0 ? prefix : startKey, readRange)) return [];
      for (let pageKey = startKey, recordCount = 0; ; ) {
        const pageSize = Math.min(limit - recordCount, PAGE_RECORD_COUNT);
        const page = await this.reader.scan({ prefix, startKey: pageKey, endKey, limit: pageSize, singlePage: true });
        this.footprint.addReads(page);
        if (!this.footprint.ranges.includes(readRange)) this.footprint.ranges.push(readRange);
        readRange.endKey = page.nextStartKey || endKey;
        const records = this.footprint.listVisibleRecords(readRange);
        if (!page.nextStartKey || records.length >= limit) return records.slice(0, limit);
        [pageKey, recordCount] = [page.nextStartKey, records.length];
      }
    });
  }

  put(key: string, value: string | Uint8Array | bigint): void {
    this.trackWrite(key, () => {
      checkValue(value, "value");
      return { case: "put", value: encodeValue(value) };
    });
  }

  delete(key: string): void {
    this.trackWrite(key, () => ({ case: "delete", value: {} }));
  }

  /** Concurrent adds do not conflict, unless the function also reads `key`. `returnValue` puts the sum in `results`. */
  add(key: string, delta: bigint, options: { returnValue?: boolean } = {}): void {
    this.trackWrite(key, () => {
      checkBigInteger(delta, "delta");
      buildObjectChecker({ returnValue: checkBoolean })(options, "options");
      const earlier = this.footprint.writes.get(key)?.operation;
      if (!earlier || earlier.case === "add") {
        const returnValue = options.returnValue || earlier?.value.returnValue;
        return { case: "add", value: { delta: computeSum(key, earlier?.value.delta, BigInt(delta)), returnValue } };
      }
      if (options.returnValue) refuseCall(`add to key "${key}" with returnValue follows a put or delete of it; use get`);
      return { case: "put", value: encodeValue(computeSum(key, this.footprint.getVisibleRecord(key).value?.kind.value, BigInt(delta))) };
    });
  }

  private checkUsable(): void {
    if (this.footprint.isFinished) throw createRefusal("the transaction's function has finished", Code.FailedPrecondition);
    if (this.footprint.failure) throw this.footprint.failure.error;
  }

  private failRun(error: unknown): never {
    this.footprint.failure ??= { error };
    throw error;
  }

  private async trackRead(read: () => Promise<Record[]>): Promise<Record[]> {
    this.checkUsable();
    this.footprint.pendingReadCount++;
    try {
      return await read();
    } catch (error) {
      return this.failRun(error);
    } finally {
      this.footprint.pendingReadCount--;
    }
  }

  private trackWrite(key: string, buildOperation: () => MessageInitShape<typeof MutationSchema>["operation"]): void {
    this.checkUsable();
    try {
      checkString(key, "key");
      this.footprint.writes.set(key, create(MutationSchema, { key, operation: buildOperation() }));
    } catch (error) {
      this.failRun(error);
    }
  }
}
