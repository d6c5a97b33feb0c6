// Runs against the lab cluster in TWINSTORE_LAB_DIRECTORY; tests/api/test_clients.py starts it.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import dns from "node:dns";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { type AddressInfo, connect, createServer as createTcpServer, type Socket } from "node:net";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { TLSSocket } from "node:tls";

import { Code, ConnectError, createClient } from "@connectrpc/connect";
import { createConnectTransport } from "@connectrpc/connect-node";

import type { CallRequest } from "../src/call.js";
import { Dispatcher } from "../src/dispatcher.js";
import { HttpsTransport } from "../src/https-transport.js";
import {
  AdminService,
  Client,
  Durability,
  getOutcomeKey,
  getTransactionId,
  isOutcomeUnknown,
  Outcome,
  readClientConfig,
  RecordService,
  type Transaction,
} from "../src/index.js";

const labDirectory = process.env.TWINSTORE_LAB_DIRECTORY ?? assert.fail("TWINSTORE_LAB_DIRECTORY is not set");
const config = { ...readClientConfig(`${labDirectory}/client.json`), home_site: "north" };
const client = new Client(config, { timeoutMs: 30_000 });
after(() => client.close());

function injectFault(action: string, target: string): void {
  execFileSync("twinstore-lab", ["fault", action, target, "--dir", labDirectory]);
}

function makeAddRequest(transactionId: string, key: string) {
  return { transactionId, mutations: [{ key, operation: { case: "add" as const, value: { delta: 5n } } }] };
}

async function getValue(key: string): Promise<unknown> {
  return (await client.get([key]))[0].value?.kind.value;
}

void test("a change feed continues from its token", async () => {
  const prefix = "south/typescript/feed/";
  const { nextToken } = await client.readChanges(prefix);
  await client.commit(makeAddRequest("typescript-feed-1", `${prefix}sum`));
  const { version } = await client.commit(makeAddRequest("typescript-feed-2", `${prefix}sum`));
  const changes = [];
  for await (const page of client.followChanges(prefix, nextToken)) {
    changes.push(...page.changes.map((change) => [change.transactionId, change.record?.value?.kind.value, change.delta]));
    if (page.completeVersion >= version) break;
  }
  assert.deepEqual(changes, [["typescript-feed-1", 5n, 5n], ["typescript-feed-2", 10n, 5n]]);
  await assert.rejects(client.followChanges("north/", nextToken).next(), { code: Code.InvalidArgument });
});

void test("a scan retries a busy page unless it is the first", async (context) => {
  const mutations = ["a", "b"].flatMap((name) => makeAddRequest("", `south/typescript/busy/${name}`).mutations);
  await client.commit({ transactionId: "typescript-busy", mutations });
  const range = { prefix: "south/typescript/busy/", limit: 1 };
  const rejectAsBusy = () => Promise.reject(new ConnectError("busy", Code.ResourceExhausted));
  const records = client.scan(range);
  await records.next();
  const { mock } = context.mock.method(Dispatcher.prototype, "dispatchCall");
  mock.mockImplementationOnce(rejectAsBusy);
  assert.equal((await records.next()).done, false);
  assert.equal(mock.callCount(), 2);
  mock.mockImplementationOnce(rejectAsBusy);
  await assert.rejects(client.scan(range).next(), /busy/);
});

void test("a busy commit whose retry gets no handshake fails as busy", async (context) => {
  const server = createTcpServer((socket) => socket.resume()).listen(0, "127.0.0.1");
  context.after(() => server.close());
  await once(server, "listening");
  const sites = { north: [`https://127.0.0.1:${(server.address() as AddressInfo).port}`] };
  const busyClient = new Client({ ...config, sites }, { timeoutMs: 6000 });
  context.after(() => busyClient.close());
  const { mock } = context.mock.method(HttpsTransport.prototype, "startRequest");
  const busy = { status: 429, headers: { "twinstore-not-applied": "true" }, body: Buffer.from('{"code": "resource_exhausted"}') };
  mock.mockImplementationOnce(({ onResult }) => queueMicrotask(() => onResult(busy)));
  await assert.rejects(busyClient.commit(makeAddRequest("typescript-handshake", "north/a")), { code: Code.ResourceExhausted });
  assert.ok(mock.callCount() > 1);
});

void test("a connection needs no name server once its name is known", async (context) => {
  const addresses = ["127.0.0.1", "127.0.0.2"].map((address) => ({ address, family: 4 }));
  const names = new Set<string>();
  const resolveOnce = (name: string) => (names.has(name) ? new Promise(() => {}) : Promise.resolve(names.add(name) && addresses));
  context.mock.method(dns.promises, "lookup", resolveOnce);
  const server = createTcpServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const { port } = server.address() as AddressInfo;
  await once(server.close(), "close");
  context.mock.method(dns, "lookup", () => {});
  const sites = { north: [`https://first.test:${port}`], south: [`https://second.test:${port}`] };
  const namedClient = new Client({ ...config, sites }, { timeoutMs: 2000 });
  context.after(() => namedClient.close());
  await assert.rejects(namedClient.commit(makeAddRequest("typescript-named", "north/a")), /ECONNREFUSED 127.0.0.2/);
});

void test("a transfer in progress is not hedged", async (context) => {
  const target = new URL(config.sites.north[0]);
  let byteCount = 0;
  // It passes a megabyte in about 2 s.
  const proxy = createTcpServer((socket) => {
    const server = connect(Number(target.port), target.hostname);
    for (const [source, destination] of [[socket, server], [server, socket]]) {
      const relayData = async () => {
        for await (const data of source as AsyncIterable<Buffer>) {
          byteCount += data.length;
          for (let offset = 0; offset < data.length; offset += 16384) {
            destination.write(data.subarray(offset, offset + 16384));
            await sleep(Math.min(data.length - offset, 16384) / 500);
          }
        }
      };
      void relayData().catch(() => {}).finally(() => destination.destroy());
    }
  }).listen(0, "127.0.0.1");
  await once(proxy, "listening");
  context.after(() => proxy.close());
  const url = `https://127.0.0.1:${(proxy.address() as AddressInfo).port}`;
  // A stall of this machine rightly causes a hedge, so one transfer without any is enough.
  const countFewestBytes = async (call: (slowClient: Client) => Promise<unknown>) => {
    let fewestBytes = Infinity;
    for (let attemptCount = 0; attemptCount < 5 && fewestBytes > 1_100_000; attemptCount++) {
      const slowClient = new Client({ ...config, sites: { north: [url], south: [url] } }, { timeoutMs: 30_000 });
      byteCount = 0;
      await call(slowClient).finally(() => slowClient.close());
      fewestBytes = Math.min(fewestBytes, byteCount);
    }
    return fewestBytes;
  };
  const key = "north/typescript/photo";
  const value = { kind: { case: "data", value: new Uint8Array(1_000_000) } } as const;
  const request = { transactionId: "typescript-photo", mutations: [{ key, operation: { case: "put", value } as const }] };
  assert.ok((await countFewestBytes((slowClient) => slowClient.commit(request))) < 1_100_000);
  assert.ok((await countFewestBytes((slowClient) => slowClient.get([key]))) < 1_100_000);
});

void test("requests share the dials and the connections of a node", async (context) => {
  const target = new URL(config.sites.north[0]);
  const held: Socket[] = [];
  const proxy = createTcpServer((socket) => held.push(socket.on("error", () => {}))).listen(0, "127.0.0.1");
  await once(proxy, "listening");
  const transport = new HttpsTransport(config);
  context.after(() => {
    transport.close();
    proxy.close();
  });
  const url = `https://127.0.0.1:${(proxy.address() as AddressInfo).port}`;
  const sendRequest = (timeoutMs: number) =>
    new Promise((onResult) => transport.startRequest({ url, path: "/healthz", headers: {}, deadline: transport.readClock() + timeoutMs, onResult }));
  const results = Array.from({ length: 100 }, () => sendRequest(30_000));
  assert.ok((await sendRequest(300)) instanceof Error);
  while (held.length < 4) await once(proxy, "connection");
  assert.equal(held.length, 4);
  // Later dials get no answer, so these four connections serve every request.
  for (const socket of held) socket.pipe(connect(Number(target.port), target.hostname).on("error", () => {})).pipe(socket);
  assert.deepEqual((await Promise.all(results)).filter((result) => result instanceof Error), []);
});

void test("the node reports an upload that a relay has buffered", async (context) => {
  const target = new URL(config.sites.north[0]);
  const proxy = createTcpServer((socket) => {
    const server = connect(Number(target.port), target.hostname).on("error", () => {});
    let relayed = Promise.resolve();
    server.pipe(socket.on("error", () => {}).on("close", () => server.destroy()));
    socket.on("data", (data: Buffer) => void (relayed = relayed.then(() => sleep(200)).then(() => void server.write(data))));
  }).listen(0, "127.0.0.1");
  await once(proxy, "listening");
  const dispatcher = new Dispatcher(config);
  context.after(() => {
    dispatcher.close();
    proxy.close();
  });
  const value = { kind: { case: "data", value: new Uint8Array(1_000_000) } } as const;
  const mutations = [{ key: "north/typescript/relayed", operation: { case: "put", value } as const }];
  const request = dispatcher.buildRequest(RecordService.method.commit, { transactionId: "typescript-relayed", mutations }, 60_000);
  const url = `https://127.0.0.1:${(proxy.address() as AddressInfo).port}`;
  const onProgress = context.mock.fn();
  const deadline = performance.now() + request.timeoutMs;
  await new Promise((onResult) => dispatcher.shared.transport.startRequest({ ...request, url, deadline, onProgress, onResult }));
  // The estimate and the response account for two.
  assert.ok(onProgress.mock.callCount() > 2);
});

void test("a late attempt sends the request as it was at the call", async (context) => {
  const dispatcher = new Dispatcher(config);
  context.after(() => dispatcher.close());
  const dispatchCall = dispatcher.dispatchCall.bind(dispatcher);
  context.mock.method(Dispatcher.prototype, "dispatchCall", (...values: Parameters<typeof dispatchCall>) => sleep(0).then(() => dispatchCall(...values)));
  const key = "north/typescript/reused/a";
  const data = Uint8Array.of(1);
  const request = {
    transactionId: "typescript-reused",
    mutations: [{ key, operation: { case: "put" as const, value: { kind: { case: "data" as const, value: data } } } }],
  };
  const response = client.commit(request);
  request.mutations[0].key = "north/typescript/reused/b";
  data[0] = 2;
  await response;
  const range = { prefix: "north/typescript/reused/" };
  const records = client.scan(range);
  range.prefix = "south/typescript/reused/";
  const scanned = [];
  for await (const record of records) scanned.push([record.key, ...(record.value?.kind.value as Uint8Array)]);
  assert.deepEqual(scanned, [[key, 1]]);
});

void test("scans of partition tokens yield each record once", async () => {
  const prefix = "south/typescript/partition/";
  const keys = Array.from({ length: 30 }, (_, index) => `${prefix}${index + 10}`);
  await client.commit({ transactionId: "typescript-partition", mutations: keys.flatMap((key) => makeAddRequest("", key).mutations) });
  const { partitionTokens } = await client.callMethod(RecordService.method.scan, { prefix, partitionCount: 4 });
  assert.ok(partitionTokens.length > 1);
  const scannedKeys = [];
  for (const pageToken of partitionTokens) {
    for await (const { key } of client.scan({ prefix, pageToken })) scannedKeys.push(key);
  }
  assert.deepEqual(scannedKeys.sort(), keys);
  await assert.rejects(client.scan({ prefix, partitionCount: 4 }).next(), { code: Code.InvalidArgument });
});

void test("an argument of the wrong type and an unknown name are refused", async (context) => {
  const { mock } = context.mock.method(Dispatcher.prototype, "dispatchCall");
  const untyped = client as unknown as Record<string, (...values: unknown[]) => unknown>;
  const makeRequest = (operation: unknown) => ({ transactionId: "id", mutations: [{ key: "north/a", operation }] });
  const calls: [string, unknown[], RegExp][] = [
    ["scan", ["north/"], /range has type string/],
    ["scan", [], /range has type undefined/],
    ["scan", [{ prefx: "north/" }], /range.prefx is unknown/],
    ["scan", [Promise.resolve({ prefix: "north/" })], /range has type Promise/],
    ["search", [["north/"]], /range has type Array/],
    ["search", [{ prefix: null }], /range.prefix has type null/],
    ["search", [{ limit: "5" }], /range.limit has type string/],
    ["get", ["north/a"], /keys has type string/],
    ["get", [["north/a"], { timeoutMs: 1 }], /timeoutMs has type Object/],
    ["commit", [{ condition: [] }], /request.condition is unknown/],
    ["commit", [{ conditions: [{ key: "north/a", version: 2 ** 60 }] }], /conditions.0.version has type number/],
    ["commit", [makeRequest({ put: "text" })], /operation.put is unknown/],
    ["commit", [makeRequest({ value: {} })], /operation.case has type undefined/],
    ["commit", [makeRequest({ case: "add", value: 5n })], /operation.value has type bigint/],
    ["commit", [makeRequest({ case: "put", value: { kind: { case: "data", value: "text" } } })], /expected a Uint8Array/],
    ["getTransaction", [17, "north/a"], /transactionId has type number/],
    ["getTransaction", ["id", { abortIfAbsent: true }], /key.abortIfAbsent is unknown/],
    ["readChanges", [{ prefix: "north/" }], /prefix has type Object/],
    ["runTransaction", ["north/a", () => []], /keys has type string/],
    ["runTransaction", [["north/a"], []], /buildMutations has type Array/],
    ["runTransaction", [["north/a"], () => [], 0], /transactionId has type number/],
    ["runTransaction", [() => {}, "receipt"], /name has type string/],
    ["runTransaction", [() => makeAddRequest("", "north/a").mutations], /returned mutations/],
    ["runTransaction", [(transaction: Transaction) => transaction.put("north/a", 1 as never)], /value has type number/],
    ["openSnapshot", ["north/"], /prefixes has type string/],
    ["aggregate", ["north/"], /range has type string/],
    ["withActor", [17], /actor has type number/],
    ["callMethod", [AdminService.method.getStatus, { omitVolumes: "false" }], /omitVolumes has type string/],
  ];
  for (const [method, values, message] of calls) {
    await assert.rejects(async () => await untyped[method](...values), { code: Code.InvalidArgument, message });
  }
  assert.throws(() => new Client(config, { timeout: 1 } as object), /options.timeout is unknown/);
  assert.throws(() => new Client({ ...config, ...{ homeSite: "north" } }), /config.homeSite is unknown/);
  assert.equal(mock.callCount(), 0);
});

void test("a lone surrogate is refused", async () => {
  const key = "state/typescript/\u{20BB7}";
  await assert.rejects(
    client.commit(makeAddRequest("typescript-surrogate", key.slice(0, -1))),
    (error: ConnectError) => error.message.includes("mutations.0.key has a lone surrogate") && !isOutcomeUnknown(error),
  );
  await client.commit(makeAddRequest("typescript-surrogate", key));
  assert.equal(await getValue(key), 5n);
});

void test("a rerun returns the commit of a late attempt", async (context) => {
  const key = "state/typescript/skip";
  let callCount = 0;
  const buildMutations = async () => {
    if (++callCount <= 12) await client.commit(makeAddRequest(`typescript-skip-conflict-${callCount}`, key));
    return makeAddRequest("", "north/typescript/skip").mutations;
  };
  const otherClient = new Client(config, { timeoutMs: 30_000 });
  context.after(() => otherClient.close());
  const { version } = await client.runTransaction([key], buildMutations, "typescript-skip");
  assert.equal((await otherClient.runTransaction([key], buildMutations, "typescript-skip")).version, version);
  assert.equal(callCount, 13 + 1);
});

void test("an exception ends a transaction only if its records are current", async () => {
  const keys = ["north/typescript/license", "south/typescript/license"];
  const run = client.runTransaction(keys, async ([{ version }]) => {
    if (version === 0n) await client.commit(makeAddRequest("typescript-license", keys[0]));
    throw new Error(version === 0n ? "stale" : "current");
  });
  await assert.rejects(run, { message: "current" });
});

void test("a function that does not await a read commits nothing", async () => {
  const key = "north/typescript/unawaited";
  const result = client.runTransaction((transaction) => {
    transaction.put(key, 1n);
    void transaction.get(`${key}/other`);
  });
  await assert.rejects(result, /await each read/);
  assert.equal(await getValue(key), undefined);
});

void test("a rerun whose function throws reports the earlier commit", async () => {
  const key = "north/typescript/debit";
  const { version } = await client.runTransaction([key], () => makeAddRequest("", key).mutations, "typescript-debit");
  const rerun = client.runTransaction([key], () => Promise.reject(new Error("insufficient funds")), "typescript-debit");
  await assert.rejects(rerun, { code: Code.AlreadyExists, message: new RegExp(`version ${version}`) });
  assert.equal((await client.runTransaction([key], () => [], "typescript-debit")).outcome, Outcome.COMMITTED);
});

void test("invalid mutations are validated like an exception", async () => {
  const invalidMutations = {
    keyspace: makeAddRequest("", "invalid").mutations,
    surrogate: makeAddRequest("", "north/\ud800").mutations,
    range: [{ key: "north/a", operation: { case: "add" as const, value: { delta: 2n ** 64n } } }],
  };
  for (const [name, mutations] of Object.entries(invalidMutations)) {
    const id = `typescript-invalid-${name}`;
    const keys = [`north/${id}`, `south/${id}`];
    const buildMutations = async ([{ version }]: { version: bigint }[]) => {
      if (version !== 0n) return makeAddRequest("", keys[1]).mutations;
      await client.commit(makeAddRequest(`${id}-conflict`, keys[0]));
      return mutations;
    };
    await assert.rejects(client.runTransaction(keys, () => mutations, id), { message: /invalid/ });
    const { version } = await client.runTransaction(keys, buildMutations, id);
    const rerun = client.runTransaction(keys, () => mutations, id);
    await assert.rejects(rerun, { code: Code.AlreadyExists, message: new RegExp(`version ${version}`) });
  }
});

void test("a lookup and a plain resend find the commit of the helper", async () => {
  const request = makeAddRequest("typescript-lookup", "north/typescript/lookup");
  const { version } = await client.runTransaction(["state/typescript/fee"], () => request.mutations, request.transactionId);
  for (const key of ["north/typescript/lookup", { outcomeKey: "state/typescript/fee" }]) {
    assert.equal((await client.getTransaction(request.transactionId, key)).version, version);
  }
  assert.equal((await client.commit(request)).version, version);
});

void test("an id commits once with each outcome key", async () => {
  const key = "north/typescript/outcome-key";
  for (const office of ["a", "b", "a", "b"]) {
    await client.runTransaction([key], () => makeAddRequest("", key).mutations, "typescript-shared", `south/typescript/${office}`);
  }
  assert.equal(await getValue(key), 10n);
});

void test("the name of an error aborts its transaction", async (context) => {
  const key = "north/typescript/abort";
  const request = makeAddRequest("typescript-abort", key);
  const { mock } = context.mock.method(Dispatcher.prototype, "dispatchCall");
  mock.mockImplementationOnce(() => Promise.reject(new ConnectError("no reply")));
  const error = await client.commit(request).catch((reason: unknown) => reason);
  assert.equal((await client.abortTransaction(getTransactionId(error) ?? "", getOutcomeKey(error) ?? "")).outcome, Outcome.ABORTED);
  assert.equal(mock.calls[1].arguments[0]?.isReadOnly, false);
  assert.equal((await client.commit(request)).outcome, Outcome.ABORTED);
  await assert.rejects(client.runTransaction([key], () => request.mutations, request.transactionId), /can never commit/);
  assert.equal(await getValue(key), undefined);
});

void test("a feed lengthens its timeout until a page arrives", async (context) => {
  const timeouts: number[] = [];
  context.mock.method(Dispatcher.prototype, "dispatchCall", ({ timeoutMs }: CallRequest) =>
    timeouts.push(timeoutMs) < 3 ? Promise.reject(new ConnectError("", Code.DeadlineExceeded)) : Promise.resolve({ isCaughtUp: true }),
  );
  const pages = client.followChanges();
  await pages.next();
  await pages.next();
  assert.deepEqual(timeouts, [30_000, 60_000, 120_000, 30_000]);
});

void test("a connection disables Nagle's algorithm", async (context) => {
  const { mock } = context.mock.method(TLSSocket.prototype, "setNoDelay");
  const newClient = new Client(config, { timeoutMs: 30_000 });
  context.after(() => newClient.close());
  await newClient.get(["north/a"]);
  assert.equal(mock.calls.at(-1)?.arguments[0], true);
});

void test("each transaction with an empty id applies", async () => {
  const key = "state/typescript/empty-id";
  for (let index = 0; index < 2; index++) await client.runTransaction([key], () => makeAddRequest("", key).mutations, "");
  assert.equal(await getValue(key), 10n);
});

void test("a rerun with the generated id of an unknown outcome applies once", async (context) => {
  const key = "state/typescript/generated-id";
  const buildMutations = () => makeAddRequest("", key).mutations;
  const commit = client.commit.bind(client);
  context.mock.method(client, "commit").mock.mockImplementationOnce(async (request: Parameters<typeof commit>[0]) => {
    await commit(request);
    throw new ConnectError("the reply was lost");
  });
  const error = await client.runTransaction([key], buildMutations).catch((reason: unknown) => reason);
  const { version } = await client.runTransaction([key], buildMutations, getTransactionId(error));
  assert.equal((await client.abortTransaction(getTransactionId(error) ?? "", getOutcomeKey(error) ?? "")).version, version);
  assert.equal(await getValue(key), 5n);
});

void test("a rerun whose first mutation is in another keyspace finds the earlier commit", async () => {
  const runAdds = (keys: string[]) =>
    client.runTransaction(["north/typescript/permit"], () => keys.flatMap((key) => makeAddRequest("", key).mutations), "typescript-permit");
  await runAdds(["north/typescript/permit"]);
  await assert.rejects(runAdds(["state/typescript/permit", "north/typescript/permit"]), { code: Code.AlreadyExists });
});

void test("text keeps its leading byte order mark", async () => {
  const key = "north/typescript/byte-order-mark";
  await client.commit({
    transactionId: key,
    mutations: [{ key, operation: { case: "put", value: { kind: { case: "text", value: "\uFEFFtext" } } } }],
  });
  assert.equal(await getValue(key), "\uFEFFtext");
});

void test("a resent commit applies once", async () => {
  const request = makeAddRequest("typescript-resend", "south/typescript/resend");
  const first = await client.commit(request);
  assert.equal(first.durability, Durability.TWO_SITES);
  assert.equal((await client.commit(request)).version, first.version);
  assert.equal(await getValue("south/typescript/resend"), 5n);
  assert.equal((await client.getTransaction("typescript-resend", "south/typescript/resend")).outcome, Outcome.COMMITTED);
});

void test("concurrent transactions reread on conflict", async () => {
  const key = "state/typescript/count";
  const increment = () =>
    client.runTransaction([key], ([record]) => {
      const count = record.value?.kind.case === "integer" ? record.value.kind.value : 0n;
      return [{ key, operation: { case: "put", value: { kind: { case: "integer", value: count + 1n } } } }];
    });
  await Promise.all(Array.from({ length: 10 }, increment));
  assert.equal(await getValue(key), 10n);
});

void test("a second run of a transaction returns the commit of the first", async () => {
  const key = "state/typescript/rerun";
  const { mutations } = makeAddRequest("", key);
  // Its first two attempts conflict, and the first has no mutations.
  let callCount = 0;
  const buildWithConflicts = async () => {
    if (++callCount <= 2) await client.commit(makeAddRequest(`typescript-conflict-${callCount}`, key));
    return callCount === 1 ? [] : mutations;
  };
  const first = await client.runTransaction([key], buildWithConflicts, "typescript-rerun");
  assert.equal((await client.runTransaction([key], () => mutations, "typescript-rerun")).version, first.version);
  assert.equal(await getValue(key), 15n);
});

void test("a second run with other mutations fails", async () => {
  const key = "state/typescript/reuse";
  const runPut = (runningClient: Client, buildText: (text: string) => string) =>
    runningClient.runTransaction(
      [key],
      ([{ value }]) => {
        const text = buildText(value?.kind.case === "text" ? value.kind.value : "");
        return [{ key, operation: { case: "put", value: { kind: { case: "text", value: text } } } }];
      },
      "typescript-reuse",
    );
  const { version } = await runPut(client, (text) => `${text}first`);
  await assert.rejects(runPut(client, (text) => `${text}first`), { code: Code.AlreadyExists });
  const otherClient = new Client(config, { timeoutMs: 30_000 });
  for (const runningClient of [client, otherClient]) {
    await assert.rejects(
      runPut(runningClient, () => "second"),
      (error) => ConnectError.from(error).code === Code.AlreadyExists && !isOutcomeUnknown(error),
    );
    assert.equal((await runPut(runningClient, () => "first")).version, version);
  }
  otherClient.close();
  assert.equal(await getValue(key), "first");
});

void test("a generated client tells a node's refusal from a proxy's error and a broken connection", async () => {
  const commitThrough = (baseUrl: string) => {
    const transport = createConnectTransport({ baseUrl, httpVersion: "1.1", nodeOptions: { ca: readFileSync(config.ca_file) } });
    return createClient(RecordService, transport).commit(makeAddRequest("typescript-generated", "north/generated"));
  };
  await assert.rejects(
    commitThrough(config.sites.north[0]),
    (error) => ConnectError.from(error).metadata.get("twinstore-not-applied") === "true" && !isOutcomeUnknown(error),
  );
  let requestCount = 0;
  const proxy = createServer((request, response) => {
    if (++requestCount === 1) return request.socket.destroy();
    response.writeHead(503, { "content-type": "application/json", connection: "close" }).end('{"code": "unavailable"}');
  });
  await once(proxy.listen(0, "127.0.0.1"), "listening");
  const proxyUrl = `http://127.0.0.1:${(proxy.address() as AddressInfo).port}`;
  try {
    await assert.rejects(commitThrough(proxyUrl), isOutcomeUnknown);
    await assert.rejects(commitThrough(proxyUrl), isOutcomeUnknown);
  } finally {
    proxy.close();
  }
});

void test("a scan reads every page in key order", async () => {
  const keys = Array.from({ length: 25 }, (_, index) => `north/typescript/scan/${100 + index}`);
  await Promise.all(keys.map((key) => client.commit(makeAddRequest(key, key))));
  const scanned = [];
  for await (const record of client.scan({ prefix: "north/typescript/scan/", limit: 10, allowStalePages: true })) scanned.push(record.key);
  assert.deepEqual(scanned, keys);
});

void test("a search continues from a key, and a scan that stops early releases its snapshot", async (context) => {
  const prefix = "north/typescript/search/";
  const mutations = ["a", "b", "c"].flatMap((name) => makeAddRequest("", prefix + name).mutations);
  await client.commit({ transactionId: "typescript-search", mutations });
  assert.equal((await client.search({ prefix, limit: 2 })).nextStartKey, `${prefix}c`);
  const { mock } = context.mock.method(client, "callMethod");
  for await (const record of client.scan({ prefix, limit: 2 })) if (record.key === `${prefix}a`) break;
  assert.deepEqual(
    mock.calls.map((call) => (call.arguments[1] as { releaseSnapshot?: boolean }).releaseSnapshot),
    [undefined, true],
  );
});

void test("the official Connect client decodes errors and admin replies", async () => {
  await assert.rejects(
    client.get(["west/key"]),
    (error) => error instanceof ConnectError && error.code === Code.InvalidArgument && /keys\[0\]/.test(error.message),
  );
  assert.equal((await client.callMethod(AdminService.method.getStatus, {})).sites.length, 2);
});

void test("a dead connection closes the idle ones", async (context) => {
  const sockets: Socket[] = [];
  const proxy = createTcpServer((socket) => {
    const upstream = connect(Number(new URL(config.sites.north[0]).port), "127.0.0.1");
    for (const member of [socket, upstream]) sockets.push(member.on("error", () => {}));
    socket.pipe(upstream).pipe(socket);
  }).listen(0, "127.0.0.1");
  await once(proxy, "listening");
  const sites = { north: [`https://127.0.0.1:${(proxy.address() as AddressInfo).port}`] };
  const proxiedClient = new Client({ ...config, sites }, { timeoutMs: 30_000 });
  context.after(() => {
    proxiedClient.close();
    proxy.close();
    for (const socket of sockets) socket.destroy();
  });
  const keys = ["north/typescript/absent"];
  await Promise.all(Array.from({ length: 12 }, () => proxiedClient.get(keys)));
  for (const socket of sockets) socket.unpipe();
  assert.equal((await proxiedClient.get(keys))[0].version, 0n);
});

void test("a refused connection is not an unknown outcome", async () => {
  const url = config.sites.south[0];
  const singleNodeClient = new Client({ ...config, home_site: "south", sites: { south: [url] } }, { timeoutMs: 30_000 });
  const { nodes } = await singleNodeClient.callMethod(AdminService.method.getStatus, {});
  const target = `node:${nodes.find((node) => node.clientUrl === url)?.name}`;
  singleNodeClient.close();
  injectFault("kill", target);
  await assert.rejects(
    singleNodeClient.commit(makeAddRequest("typescript-refused", "north/typescript/refused"), 2000),
    (error) => !isOutcomeUnknown(error),
  );
  injectFault("start", target);
});

void test("a commit fails over from a paused site and applies once", async () => {
  await client.get(["north/typescript/failover"]);
  injectFault("pause", "site:north");
  try {
    const response = await client.commit(makeAddRequest("typescript-failover", "north/typescript/failover"));
    assert.equal(response.outcome, Outcome.COMMITTED);
  } finally {
    injectFault("resume", "site:north");
  }
  assert.equal(await getValue("north/typescript/failover"), 5n);
});
