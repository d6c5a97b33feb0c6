// Finds the URLs behind which a process runs, without the cost of a TLS handshake.

import { connect, type Socket } from "node:net";
import { urlToHttpOptions } from "node:url";

import { lookUpAddresses } from "./address-cache.js";

const probeIntervalMs = 10_000;
const probeTimeoutMs = 2000;
const httpsPort = 443;

function parseHost(url: string): { host: string; port: number } {
  const { hostname, port } = urlToHttpOptions(new URL(url));
  return { host: hostname ?? "", port: Number(port ?? httpsPort) };
}

export class NodeProber {
  private startTime = -Infinity;
  private readonly liveUrls = new Set<string>();
  private readonly sockets = new Set<Socket>();

  /** Half-closes a new connection to each URL, at most once per interval. Returns when the latest probes started. */
  startProbes(urls: string[]): number {
    if (this.hasRecentProbes()) return this.startTime;
    this.startTime = performance.now();
    this.liveUrls.clear();
    for (const url of urls) {
      const socket = connect({ ...parseHost(url), autoSelectFamily: true, lookup: lookUpAddresses });
      this.sockets.add(socket);
      // Only a running process closes its end too. The kernel of a paused one just accepts.
      socket.on("end", () => this.liveUrls.add(url)).on("error", () => {}).resume().end();
    }
    setTimeout(() => this.stopProbes(), probeTimeoutMs).unref();
    return this.startTime;
  }

  stopProbes(): void {
    for (const socket of this.sockets) socket.destroy();
    this.sockets.clear();
  }

  isLive(url: string): boolean {
    return this.liveUrls.has(url) && this.hasRecentProbes();
  }

  private hasRecentProbes(): boolean {
    return performance.now() < this.startTime + probeIntervalMs;
  }
}
