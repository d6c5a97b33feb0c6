// Gives up handshakes that a busy node defers, while their requests are still certainly unsent.

import { Agent, type RequestOptions } from "node:https";
import type { Duplex } from "node:stream";

/** A slow handshake is attributed to overload until a call succeeds this long after the last busy reply. */
const busyPeriodMs = 5000;

export class HandshakeAgent extends Agent {
  private busyReplyTime: number | undefined;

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
    const finishHandshake = (): void => clearTimeout(timer);
    socket.once("secureConnect", finishHandshake).once("close", finishHandshake);
    return socket;
  }
}
