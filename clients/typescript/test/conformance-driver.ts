// Connects the TypeScript client to the conformance tests. tests/conformance/README.md has the protocols.

import { createInterface } from "node:readline";

import { Code, ConnectError } from "@connectrpc/connect";

import { Call, type CallRequest } from "../src/call.js";
import { Dispatcher } from "../src/dispatcher.js";
import {
  AdminService,
  Client,
  type CommitResponse,
  getRequestId,
  isDiskFull,
  isOutcomeUnknown,
  Outcome,
  readClientConfig,
  type Record as StoredRecord,
  RecordService,
  type Snapshot,
  type Transaction,
} from "../src/index.js";
import { type Request, TimeoutError, type Transport } from "../src/transport.js";

type TextField = "op" | "home_site" | "method" | "key" | "body" | "config" | "actor" | "prefix" | "start_key" | "end_key" | "outcome_key";
type NumberField = "time_us" | "seed" | "client" | "timeout_ms" | "status" | "delta" | "limit" | "pause_ms" | "count";
/** Each operation has only some of these fields. */
type Command = Record<TextField, string> &
  Record<NumberField, number> &
  Record<"keys" | "prefixes", string[]> & {
    id: number & string;
    value: string | number;
    absent?: string[];
    is_timeout: boolean;
    sites: Record<string, string[]>;
    headers: Record<string, string>;
  };

const lines = createInterface({ input: process.stdin })[Symbol.asyncIterator]();

async function readCommand(): Promise<Command> {
  const line = await lines.next();
  return line.done ? process.exit(0) : (JSON.parse(line.value) as Command);
}

function writeReply(reply: unknown): void {
  console.log(JSON.stringify(reply, (_, value: unknown) => (typeof value === "bigint" ? Number(value) : (value ?? null))));
}

function describeError(error: ConnectError): object {
  const code = Code[error.code].replace(/\B[A-Z]/g, "_$&").toLowerCase();
  const fields = { is_unknown: isOutcomeUnknown(error), is_disk_full: isDiskFull(error), request_id: getRequestId(error) ?? "" };
  return { error: code, message: error.rawMessage, ...fields };
}

class PolicyDriver implements Transport {
  private now = 0;
  private lastId = 0;
  private readonly events: object[] = [];
  private readonly wokenIds: number[] = [];
  private dispatchers: Dispatcher[] = [];
  private readonly calls = new Map<number, Call>();
  private readonly requests = new Map<number, Request>();
  private readonly probes = new Map<number, () => void>();

  readClock(): number {
    return this.now;
  }

  close(): void {}

  startRequest(request: Request): void {
    const { url, path, headers, deadline } = request;
    this.requests.set(++this.lastId, request);
    const body = Buffer.from(request.body ?? []).toString("hex");
    this.events.push({ type: "request", id: this.lastId, url, path, headers, body, deadline_us: 1000 * deadline });
  }

  startProbe(url: string, deadline: number, onAnswer: () => void): void {
    this.probes.set(++this.lastId, onAnswer);
    this.events.push({ type: "probe", id: this.lastId, url, deadline_us: 1000 * deadline });
  }

  handleCommand(command: Command): object[] {
    const { op, id, sites, home_site, status, headers } = command;
    this.now = command.time_us / 1000;
    const request = this.requests.get(id);
    if (op === "reset") {
      let state = command.seed + 1;
      // Sines spread consecutive seeds well enough for a test.
      Math.random = () => Math.abs(Math.sin(state++ * 7919 + command.seed * 104729) * 1e6) % 1;
      this.dispatchers = [];
      for (const items of [this.calls, this.requests, this.probes]) items.clear();
    }
    if (op === "create") this.dispatchers.push(new Dispatcher({ sites, home_site, ca_file: "", token: "secret", office: "office17" }, undefined, this));
    if (op === "call") this.startCall(command);
    if (op === "call" || op === "fire") this.wokenIds.push(id);
    if (op === "answer") this.probes.get(id)?.();
    if (op === "progress") request?.onProgress?.(this.now);
    if (op === "fail") request?.onResult(command.is_timeout ? new TimeoutError("failed") : new Error("failed"));
    if (op === "respond") request?.onResult({ status, headers, body: Buffer.from(command.body, "hex") });
    if (op === "connect" && request?.maySend?.() === false) {
      this.events.push({ type: "withdraw", id });
      request.onResult(new TimeoutError("too late"));
    }
    for (const callId of this.wokenIds) this.advanceCall(callId);
    this.wokenIds.length = 0;
    return this.events.splice(0);
  }

  private startCall({ id, client, method, key, timeout_ms }: Command): void {
    const dispatcher = this.dispatchers[client];
    const { get, commit, scan, getTransaction } = RecordService.method;
    const builders: Partial<Record<string, () => CallRequest>> = {
      Get: () => dispatcher.buildRequest(get, { keys: [key] }, timeout_ms),
      Commit: () => dispatcher.buildRequest(commit, { mutations: [{ key }] }, timeout_ms),
      Scan: () => dispatcher.buildRequest(scan, { prefix: key, singlePage: true }, timeout_ms),
      GetTransaction: () => dispatcher.buildRequest(getTransaction, { outcomeKey: key, abortIfAbsent: true }, timeout_ms),
    };
    const request = builders[method]?.() ?? dispatcher.buildRequest(AdminService.method.addKeyspace, { name: key }, timeout_ms);
    const wake = () => void this.wokenIds.push(id);
    this.calls.set(id, new Call(dispatcher.shared, request, wake));
  }

  private advanceCall(id: number): void {
    const call = this.calls.get(id);
    if (!call) return;
    const wakeTime = call.advance();
    if (wakeTime !== undefined) return void this.events.push({ type: "timer", id, time_us: 1000 * wakeTime });
    this.calls.delete(id);
    this.events.push({ type: "result", id, ...(call.result instanceof ConnectError ? describeError(call.result) : {}) });
  }
}

class FunctionError extends Error {}

function describeRecord({ key, value }: StoredRecord): unknown[] {
  return [key, value?.kind.value];
}

function describeCommit(response: CommitResponse & { value?: unknown }): object {
  const result = response.outcome === Outcome.COMMITTED ? "committed" : response.outcome === Outcome.ABORTED ? "aborted" : "conflict";
  return { result, request_id: getRequestId(response) ?? "", value: response.value };
}

/** Returns the value of the command "return". */
async function serveCommands(runCommand: (command: Command) => Promise<unknown>): Promise<unknown> {
  for (;;) {
    const command = await readCommand();
    if (command.op === "return") return command.value;
    if (command.op === "raise") throw new FunctionError();
    if (command.op === "cancel") AbortSignal.abort().throwIfAborted();
    try {
      const reply = await runCommand(command);
      writeReply(reply && !Array.isArray(reply) ? reply : { result: reply });
    } catch (error) {
      const code = error instanceof FunctionError ? "not_found" : (error as Error).name === "AbortError" ? "canceled" : undefined;
      writeReply(code ? { error: code, is_unknown: false } : describeError(ConnectError.from(error)));
    }
  }
}

function parseRange({ prefix, start_key, end_key, limit }: Command) {
  return { prefix, startKey: start_key, endKey: end_key, limit };
}

async function readRange(source: Client | Snapshot, command: Command): Promise<unknown> {
  if (command.op === "aggregate") {
    const { recordCount, integerCount, sum } = await source.aggregate(parseRange(command));
    return [recordCount, integerCount, sum];
  }
  const records = [];
  for await (const record of source.scan(parseRange(command))) {
    records.push(describeRecord(record));
    // Like a computation, this lets no timer run.
    if (command.pause_ms) Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, command.pause_ms);
  }
  return records;
}

async function runInTransaction(transaction: Transaction, command: Command): Promise<unknown> {
  const { op, key, value } = command;
  if (op === "get") return (await transaction.getMany(command.keys)).map(describeRecord);
  if (op === "scan") return (await transaction.scan(parseRange(command))).map(describeRecord);
  if (op === "put") return transaction.put(key, typeof value === "number" ? BigInt(value) : value);
  return op === "add" ? transaction.add(key, BigInt(command.delta)) : transaction.delete(key);
}

let client: Client;
let feedToken = "";

async function runOnLab(command: Command): Promise<unknown> {
  const name = { transactionId: command.id, outcomeKey: command.outcome_key };
  switch (command.op) {
    case "open":
      client = new Client(readClientConfig(command.config), { timeoutMs: command.timeout_ms }).withActor(command.actor);
      return undefined;
    case "get":
      return (await client.get(command.keys)).map(describeRecord);
    case "commit": {
      const mutations = [{ key: command.key, operation: { case: "add" as const, value: { delta: BigInt(command.delta) } } }];
      return describeCommit(await client.commit({ ...name, mutations, conditions: command.absent?.map((key) => ({ key })) }));
    }
    case "abort":
      return describeCommit(await client.abortTransaction(name.transactionId, name.outcomeKey));
    case "transaction":
      return describeCommit(
        await client.runTransaction((transaction) => {
          writeReply({ result: "run" });
          return serveCommands((step) => runInTransaction(transaction, step));
        }, name),
      );
    case "snapshot": {
      const snapshot = await client.openSnapshot(command.prefixes);
      writeReply({ result: null });
      await serveCommands((step) => readRange(snapshot, step));
      return await snapshot.close();
    }
    case "start_feed":
      feedToken = (await client.readChanges(command.prefix)).nextToken;
      return [];
    case "follow": {
      const changes = [];
      for await (const page of client.followChanges(command.prefix, feedToken)) {
        changes.push(...page.changes.map(({ record, actor }) => [record?.key, record?.value?.kind.value, actor]));
        if (changes.length >= command.count) break;
      }
      return changes;
    }
  }
  return await readRange(client, command);
}

if (process.argv[2] === "lab") await serveCommands(runOnLab);
for (const driver = new PolicyDriver(); ; ) writeReply(driver.handleCommand(await readCommand()));
