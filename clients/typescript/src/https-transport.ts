// The Transport of a real client. Nothing in it keeps the process alive: the timer of a pending call does.

import { readFileSync } from "node:fs";
import type { ClientRequest } from "node:http";
import { Agent, request as createRequest } from "node:https";
import { connect } from "node:net";
import { urlToHttpOptions } from "node:url";

import { lookUpAddresses, prefetchNames } from "./address-cache.js";
import { MIN_HEDGE_DELAY_MS } from "./call.js";
import type { ClientConfig } from "./config.js";
import { closeIdleConnectionsAfterSilence } from "./dead-connections.js";
import { type Request, type Response, TimeoutError, type Transport } from "./transport.js";

/** A smaller body is one TLS record, which arrives as a whole. */
const MIN_MONITORED_BYTES = 16 << 10;
/** Node.js does not show an upload's progress, so it is assumed to run at 2 Mb/s, until a hedge at this part of the timeout. */
const UPLOAD_BYTES_PER_MS = 250;
const MAX_UPLOAD_FRACTION = 2 / 3;
const HTTPS_PORT = 443;
const socketOptions = { autoSelectFamily: true, lookup: lookUpAddresses };

export class HttpsTransport implements Transport {
  private readonly agent: Agent;
  private readonly closure = new AbortController();
  private readonly probeClosers = new Set<() => void>();

  constructor(config: ClientConfig) {
    const crl = config.crl_file ? readFileSync(config.crl_file) : undefined;
    this.agent = new Agent({ ca: readFileSync(config.ca_file), crl, keepAlive: true, ...socketOptions });
    closeIdleConnectionsAfterSilence(this.agent);
    const names = Object.values(config.sites).flatMap((urls) => urls.map((url) => new URL(url).hostname));
    void prefetchNames(names, this.closure.signal);
  }

  close(): void {
    this.closure.abort();
    this.agent.destroy();
    for (const closeProbe of this.probeClosers) closeProbe();
  }

  readClock(): number {
    return performance.now();
  }

  startProbe(url: string, deadline: number, onAnswer: () => void): void {
    const { hostname, port } = urlToHttpOptions(new URL(url));
    const socket = connect({ host: hostname ?? "", port: Number(port ?? HTTPS_PORT), ...socketOptions }).unref();
    const closeProbe = (): void => void socket.destroy();
    const timer = setTimeout(closeProbe, deadline - this.readClock()).unref();
    this.probeClosers.add(closeProbe);
    socket.on("close", () => this.probeClosers.delete(closeProbe) && clearTimeout(timer));
    // Only a running process closes its end too. The kernel of a paused one just accepts.
    socket.on("end", onAnswer).on("error", closeProbe).resume().end();
  }

  startRequest({ url, path, headers, body, deadline, onResult, maySend, onProgress }: Request): void {
    let request: ClientRequest;
    try {
      request = createRequest(new URL(path, url), { agent: this.agent, method: body ? "POST" : "GET", headers });
    } catch (error) {
      return queueMicrotask(() => onResult(error as Error));
    }
    let isFinished = false;
    const finish = (result: Response | Error): void => {
      if (isFinished) return;
      isFinished = true;
      clearTimeout(timer);
      if (result instanceof Error) request.destroy();
      onResult(result);
    };
    const timer = setTimeout(() => finish(new TimeoutError("timed out")), deadline - this.readClock()).unref();
    const sendRequest = (): void => {
      if (isFinished || maySend?.() === false) return finish(new TimeoutError("the connection came too late"));
      const timeoutMs = Math.max(Math.floor(deadline - this.readClock()), 1);
      request.setHeader("connect-timeout-ms", timeoutMs).end(body);
      if (!body || body.length < MIN_MONITORED_BYTES) return;
      onProgress?.(this.readClock() + Math.min(body.length / UPLOAD_BYTES_PER_MS, MAX_UPLOAD_FRACTION * timeoutMs - MIN_HEDGE_DELAY_MS));
    };
    request.on("error", finish).on("socket", (socket) => {
      // In Node.js 20 the agent's option noDelay does not reach a TLS socket.
      socket.setNoDelay(true).unref();
      if (request.reusedSocket) sendRequest();
      else socket.once("secureConnect", sendRequest);
    });
    request.on("response", (response) => {
      const chunks: Buffer[] = [];
      response.on("error", finish).on("data", (chunk: Buffer) => {
        chunks.push(chunk);
        onProgress?.(this.readClock());
      });
      response.on("end", () => finish({ status: response.statusCode ?? 0, headers: response.headers, body: Buffer.concat(chunks) }));
    });
  }
}
