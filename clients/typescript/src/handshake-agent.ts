// Gives up handshakes that a busy node defers, while their requests are still certainly unsent.

import { Agent, type RequestOptions } from "node:https";
import type { Duplex } from "node:stream";
import { urlToHttpOptions } from "node:url";

/** A slow handshake is attributed to overload until a call succeeds this long after the last busy reply. */
const busyPeriodMs = 5000;
const httpsPort = 443;

export function parseHost(url: string): { host: string; port: number } {
  const { hostname, port } = urlToHttpOptions(new URL(url));
  return { host: hostname ?? "", port: Number(port ?? httpsPort) };
}

export class HandshakeAgent extends Agent {
  private busyReplyTime: number | undefined;
  private readonly pendingHandshakes = new Set<RequestOptions>();

  isConnecting(url: string): boolean {
    const { host, port } = parseHost(url);
    return [...this.pendingHandshakes].some((options) => options.host === host && Number(options.port) === port);
  }

  recordBusyReply(): void {
    this.busyReplyTime = performance.now();
  }

  recordSuccess(): void {
    if (performance.now() > (this.busyReplyTime ?? Infinity) + busyPeriodMs) this.busyReplyTime = undefined;
  }

  override createConnection(options: RequestOptions): Duplex | null | undefined {
    const socket = super.createConnection(options);
    const timeoutMs = Number((options.headers as Record<string, string> | undefined)?.["connect-timeout-ms"]);
    if (!socket || !(timeoutMs > 0)) return socket;
    const timer = setTimeout(() => {
      if (this.busyReplyTime === undefined) return;
      socket.destroy(Object.assign(new Error(`no TLS handshake within ${timeoutMs / 2} ms`), { syscall: "connect" }));
    }, timeoutMs / 2);
    this.pendingHandshakes.add(options);
    const finishHandshake = (): void => {
      clearTimeout(timer);
      this.pendingHandshakes.delete(options);
    };
    socket.once("secureConnect", finishHandshake).once("close", finishHandshake);
    return socket;
  }
}
