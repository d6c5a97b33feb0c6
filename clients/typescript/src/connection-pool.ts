// The TLS connections of one client. Node's Agent starts a handshake for every request that finds no idle connection,
// and discards it with that request, so a short stall of a busy process would never end.

import { isIP, type LookupFunction } from "node:net";
import { connect, type SecureContext, type TLSSocket } from "node:tls";
import { urlToHttpOptions } from "node:url";

import { lookUpAddresses } from "./address-cache.js";

const MAX_DIAL_COUNT_PER_URL = 4;
const DIAL_TIMEOUT_MS = 5000;
const MAX_IDLE_COUNT_PER_URL = 256;
const KEEPALIVE_DELAY_MS = 1000;
const HTTPS_PORT = 443;

export function getSocketOptions(url: string): { host: string; port: number; autoSelectFamily: boolean; lookup: LookupFunction } {
  const { hostname, port } = urlToHttpOptions(new URL(url));
  return { host: hostname ?? "", port: Number(port ?? HTTPS_PORT), autoSelectFamily: true, lookup: lookUpAddresses };
}

export interface ConnectionWaiter {
  /** Returns false if it has no use for the connection. */
  useConnection: (socket: TLSSocket) => boolean;
  onError: (error: Error) => void;
}

interface Origin {
  url: string;
  /** Both are oldest first. */
  idle: { socket: TLSSocket; releaseTime: number }[];
  waiters: ConnectionWaiter[];
  dialCount: number;
  session?: Buffer;
}

export class ConnectionPool {
  private readonly origins = new Map<string, Origin>();
  private readonly sockets = new Set<TLSSocket>();

  constructor(private readonly secureContext: SecureContext) {}

  close(): void {
    for (const { waiters } of this.origins.values()) for (const waiter of waiters.splice(0)) waiter.onError(new Error("the client was closed"));
    for (const socket of this.sockets) socket.destroy();
  }

  /** Calls one of the waiter's functions, perhaps inline, unless removeWaiter comes first. */
  addWaiter(url: string, waiter: ConnectionWaiter): void {
    const origin = this.getOrigin(url);
    origin.waiters.push(waiter);
    // A dial that an earlier request has left behind may be stuck.
    this.assignConnections(origin, origin.dialCount + 1);
  }

  removeWaiter(url: string, waiter: ConnectionWaiter): void {
    const { waiters } = this.getOrigin(url);
    const index = waiters.indexOf(waiter);
    if (index >= 0) waiters.splice(index, 1);
  }

  releaseConnection(url: string, socket: TLSSocket): void {
    const origin = this.getOrigin(url);
    origin.idle.push({ socket, releaseTime: performance.now() });
    this.assignConnections(origin);
    if (origin.idle.length > MAX_IDLE_COUNT_PER_URL) origin.idle.shift()?.socket.destroy();
  }

  closeConnectionsIdleSince(time: number): void {
    for (const { idle } of this.origins.values()) while (idle.length > 0 && idle[0].releaseTime <= time) idle.shift()?.socket.destroy();
  }

  private getOrigin(url: string): Origin {
    const origin = this.origins.get(url) ?? { url, idle: [], waiters: [], dialCount: 0 };
    this.origins.set(url, origin);
    return origin;
  }

  /** The newest waiter goes first. In order of arrival, a backlog would send every request with too little time left. */
  private assignConnections(origin: Origin, minDialCount = 0): void {
    const { idle, waiters } = origin;
    for (let entry = idle.at(-1); entry && waiters.length > 0; entry = idle.at(-1)) {
      idle.pop();
      if (entry.socket.writable && !waiters.pop()?.useConnection(entry.socket)) idle.push(entry);
    }
    if (waiters.length === 0) return;
    while (origin.dialCount < Math.min(Math.max(waiters.length, minDialCount), MAX_DIAL_COUNT_PER_URL)) this.startDial(origin);
  }

  /** A dial belongs to no request. If it fails, so does the oldest waiter. */
  private startDial(origin: Origin): void {
    const options = getSocketOptions(origin.url);
    const servername = isIP(options.host) ? undefined : options.host;
    const socket = connect({ ...options, servername, secureContext: this.secureContext, session: origin.session }).unref();
    const timer = setTimeout(() => socket.destroy(new Error("the connection was not established in time")), DIAL_TIMEOUT_MS).unref();
    let dialError: Error | undefined;
    const failDial = (): void => {
      clearTimeout(timer);
      origin.dialCount--;
      origin.session = undefined;
      if (dialError) origin.waiters.shift()?.onError(dialError);
      this.assignConnections(origin);
    };
    origin.dialCount++;
    this.sockets.add(socket);
    socket.on("error", (error: Error) => (dialError = error)).on("session", (session: Buffer) => (origin.session = session));
    socket.once("close", failDial).once("close", () => this.sockets.delete(socket));
    socket.once("secureConnect", () => {
      clearTimeout(timer);
      origin.dialCount--;
      // It must read while it is idle, to notice that the node has closed it.
      socket.off("close", failDial).setNoDelay(true).setKeepAlive(true, KEEPALIVE_DELAY_MS).resume();
      this.releaseConnection(origin.url, socket);
    });
  }
}
