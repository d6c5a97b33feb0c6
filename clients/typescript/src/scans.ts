// Scans of several pages, aggregates and shared snapshots.

import { setTimeout as sleep } from "node:timers/promises";

import type { MessageInitShape } from "@bufbuild/protobuf";
import { Code, ConnectError } from "@connectrpc/connect";

import type { Client } from "./client.js";
import { createRefusal, getRetryAfterMs } from "./errors.js";
import { type Record, RecordService, ScanRequestSchema, type ScanResponse, type Totals } from "./generated/twinstore/v1/record_pb.js";
import { checkMessage } from "./type-check.js";

export type ScanRange = MessageInitShape<typeof ScanRequestSchema>;

/** The server releases a snapshot after this long without a request. */
const MAX_PAGE_PAUSE_MS = 60_000;
/** Two renewals in a row may fail. */
const RENEWAL_INTERVAL_MS = MAX_PAGE_PAUSE_MS / 4;
const RELEASE_TIMEOUT_MS = 1000;

/** Retries a busy page after the first while the snapshot lasts, because a new scan would add more load. */
export async function readPage(client: Client, request: ScanRange): Promise<ScanResponse> {
  const deadline = performance.now() + (request.pageToken ? MAX_PAGE_PAUSE_MS : 0);
  for (;;) {
    try {
      return await client.callMethod(RecordService.method.scan, request);
    } catch (error) {
      if (!(error instanceof ConnectError) || error.code !== Code.ResourceExhausted) throw error;
      const delayMs = Math.max(getRetryAfterMs(error), 100);
      if (performance.now() + delayMs > deadline) throw error;
      await sleep(delayMs);
    }
  }
}

/** If this fails, the snapshot expires by itself. */
async function releaseSnapshot(client: Client, request: ScanRange): Promise<void> {
  await client.callMethod(RecordService.method.scan, { ...request, releaseSnapshot: true }, RELEASE_TIMEOUT_MS).catch(() => {});
}

/** The snapshot of `sharedToken` must also outlast the last page. */
export async function* iterateRecords(client: Client, range: ScanRange, sharedToken = ""): AsyncGenerator<Record> {
  if (range.partitionCount) {
    throw createRefusal("partitionCount returns tokens, not records; request them with callMethod", Code.InvalidArgument);
  }
  let pageToken = sharedToken || (range.pageToken ?? "");
  do {
    let requestTime = performance.now();
    const page = await readPage(client, { ...range, pageToken });
    pageToken = page.nextPageToken;
    const renewal = pageToken ? { ...range, pageToken } : { pageToken: sharedToken };
    let isAbandoned = pageToken !== "" && !sharedToken;
    try {
      for (const record of page.records) {
        // A timer would not run while the caller's loop computes. The next page reports a lost snapshot.
        if (renewal.pageToken && performance.now() >= requestTime + RENEWAL_INTERVAL_MS) {
          requestTime = performance.now();
          await readPage(client, { ...renewal, renewSnapshot: true }).catch(() => {});
        }
        yield record;
      }
      isAbandoned = false;
    } finally {
      if (isAbandoned) await releaseSnapshot(client, renewal);
    }
  } while (pageToken !== "");
}

export async function computeTotals(client: Client, range: ScanRange): Promise<Totals> {
  const request = { ...range, aggregate: true };
  for (;;) {
    const page = await readPage(client, request);
    if (page.totals) return page.totals;
    if (!page.nextPageToken || page.records.length > 0) {
      throw createRefusal("the node does not support aggregate; upgrade the cluster", Code.Unimplemented);
    }
    request.pageToken = page.nextPageToken;
  }
}

/** Holds exactly the transactions up to `version`. It is lost after 60 seconds without a read or `renew`. */
export class Snapshot {
  constructor(
    private readonly client: Client,
    private readonly token: string,
    readonly version: bigint,
  ) {}

  /** `range.prefix` starts with one of the snapshot's prefixes. */
  scan(range: ScanRange): AsyncGenerator<Record> {
    checkMessage(ScanRequestSchema, range, "range");
    return iterateRecords(this.client, { ...range }, this.token);
  }

  async aggregate(range: ScanRange): Promise<Totals> {
    checkMessage(ScanRequestSchema, range, "range");
    return await computeTotals(this.client, { ...range, pageToken: this.token });
  }

  async renew(): Promise<void> {
    await readPage(this.client, { pageToken: this.token, renewSnapshot: true });
  }

  close(): Promise<void> {
    return releaseSnapshot(this.client, { pageToken: this.token });
  }
}
