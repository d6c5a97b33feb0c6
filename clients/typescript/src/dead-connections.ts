import type { Agent } from "node:http";
import type { Duplex } from "node:stream";

/** Above the usual age of an attempt that is cancelled because its hedge succeeded. */
const minSilenceMs = 1000;

/**
 * When a request on a reused connection ends in silence, closes the connections that were idle throughout it. A
 * firewall that has lost its state drops their packets too, and TCP keepalive needs 11 s to detect that.
 */
export function closeIdleConnectionsAfterSilence(agent: Agent): void {
  const releaseTimes = new WeakMap<Duplex, number>();
  agent.on("free", (socket: Duplex) => releaseTimes.set(socket, performance.now()));
  const reuseSocket = agent.reuseSocket.bind(agent);
  agent.reuseSocket = (socket, request) => {
    reuseSocket(socket, request);
    const startTime = performance.now();
    const closeIdleConnections = (): void => {
      if (performance.now() - startTime < minSilenceMs) return;
      for (const idleSocket of Object.values(agent.freeSockets).flatMap((sockets) => sockets ?? [])) {
        if ((releaseTimes.get(idleSocket) ?? 0) <= startTime) idleSocket.destroy();
      }
    };
    request.once("close", closeIdleConnections).once("response", () => request.off("close", closeIdleConnections));
  };
}
