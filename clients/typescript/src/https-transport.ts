// The Transport of a real client. Nothing in it keeps the process alive: the timer of a pending call does.

import { readFileSync } from "node:fs";
import { type ClientRequest, validateHeaderValue } from "node:http";
import { request as createRequest } from "node:https";
import { connect } from "node:net";
import { createSecureContext, type TLSSocket } from "node:tls";

import { prefetchNames } from "./address-cache.js";
import { MIN_HEDGE_DELAY_MS } from "./call.js";
import type { ClientConfig } from "./config.js";
import { ConnectionPool, type ConnectionWaiter, getSocketOptions } from "./connection-pool.js";
import { type Request, type Response, TimeoutError, type Transport } from "./transport.js";

/** A smaller body is one TLS record, which arrives as a whole. */
const MIN_MONITORED_BYTES = 16 << 10;
/**
 * Node.js does not show an upload's progress, and a proxy may drop the node's reports of it. So it is also assumed to run
 * at 2 Mb/s, until a hedge at this part of the timeout.
 */
const UPLOAD_BYTES_PER_MS = 250;
const MAX_UPLOAD_FRACTION = 2 / 3;
/** Above the usual age of an attempt that fails although its connection works. */
const MIN_SILENCE_MS = 1000;

export class HttpsTransport implements Transport {
  private readonly pool: ConnectionPool;
  private readonly closure = new AbortController();
  private readonly probeClosers = new Set<() => void>();

  constructor(config: ClientConfig) {
    const crl = config.crl_file ? readFileSync(config.crl_file) : undefined;
    this.pool = new ConnectionPool(createSecureContext({ ca: readFileSync(config.ca_file), crl }));
    const names = Object.values(config.sites).flatMap((urls) => urls.map((url) => new URL(url).hostname));
    void prefetchNames(names, this.closure.signal);
  }

  close(): void {
    this.closure.abort();
    this.pool.close();
    for (const closeProbe of this.probeClosers) closeProbe();
  }

  closeConnectionsIdleSince(time: number): void {
    this.pool.closeConnectionsIdleSince(time);
  }

  readClock(): number {
    return performance.now();
  }

  startProbe(url: string, deadline: number, onAnswer: () => void): void {
    const socket = connect(getSocketOptions(url)).unref();
    const closeProbe = (): void => void socket.destroy();
    const timer = setTimeout(closeProbe, deadline - this.readClock()).unref();
    this.probeClosers.add(closeProbe);
    socket.on("close", () => this.probeClosers.delete(closeProbe) && clearTimeout(timer));
    // Only a running process closes its end too. The kernel of a paused one just accepts.
    socket.on("end", onAnswer).on("error", closeProbe).resume().end();
  }

  startRequest(request: Request): void {
    let exchange: ClientRequest | undefined;
    let isFinished = false;
    const finish = (result: Response | Error): void => {
      if (isFinished) return;
      isFinished = true;
      clearTimeout(timer);
      if (!exchange) this.pool.removeWaiter(request.url, waiter);
      else if (result instanceof Error) exchange.destroy();
      queueMicrotask(() => request.onResult(result));
    };
    const useConnection = (socket: TLSSocket): boolean => {
      try {
        if (request.maySend?.() === false) throw new TimeoutError("the connection came too late");
        exchange = this.sendRequest(request, socket, finish);
      } catch (error) {
        finish(error as Error);
      }
      return exchange !== undefined;
    };
    const waiter: ConnectionWaiter = { useConnection, onError: finish };
    const timer = setTimeout(() => finish(new TimeoutError("timed out")), request.deadline - this.readClock()).unref();
    try {
      // An invalid header must fail before the attempt counts as sent.
      for (const [name, value] of Object.entries(request.headers)) validateHeaderValue(name, value);
      this.pool.addWaiter(request.url, waiter);
    } catch (error) {
      finish(error as Error);
    }
  }

  private sendRequest({ url, path, headers, body, deadline, onProgress }: Request, socket: TLSSocket, finish: (result: Response | Error) => void): ClientRequest {
    const startTime = this.readClock();
    const timeoutMs = Math.max(Math.floor(deadline - startTime), 1);
    const exchange = createRequest(new URL(path, url), {
      method: body ? "POST" : "GET",
      headers: { ...headers, connection: "keep-alive", "connect-timeout-ms": timeoutMs },
      createConnection: () => socket,
    });
    const isMonitored = body && body.length >= MIN_MONITORED_BYTES;
    if (isMonitored) {
      const assumedEndTime = startTime + Math.min(body.length / UPLOAD_BYTES_PER_MS, MAX_UPLOAD_FRACTION * timeoutMs - MIN_HEDGE_DELAY_MS);
      onProgress?.(assumedEndTime);
      exchange.setHeader("twinstore-upload-progress", "true").setHeader("content-length", body.length);
      exchange.on("continue", () => onProgress?.(Math.max(assumedEndTime, this.readClock())));
    }
    let hasResponse = false;
    exchange.on("error", finish).on("response", (response) => {
      hasResponse = true;
      const chunks: Buffer[] = [];
      response.on("error", finish).on("data", (chunk: Buffer) => {
        chunks.push(chunk);
        onProgress?.(this.readClock());
      });
      response.on("end", () => finish({ status: response.statusCode ?? 0, headers: response.headers, body: Buffer.concat(chunks) }));
    });
    exchange.once("close", () => {
      if (socket.writable) this.pool.releaseConnection(url, socket);
      // A firewall that has lost its state drops the packets of idle connections too, and TCP keepalive needs 11 s to detect that.
      else if (!hasResponse && this.readClock() - startTime >= MIN_SILENCE_MS) this.pool.closeConnectionsIdleSince(startTime);
    });
    if (!isMonitored) return exchange.end(body);
    // The node starts its reports once it has the head, which therefore gets its own TLS record.
    exchange.write("", () => exchange.end(body));
    return exchange;
  }
}
