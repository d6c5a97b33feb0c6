// Observes large responses while they arrive, which a Connect transport does not report.

import { subscribe } from "node:diagnostics_channel";
import type { ClientRequest, IncomingMessage } from "node:http";

/** A smaller response is one TLS record, which arrives as a whole. */
const minResponseBytes = 16 << 10;

export interface Download {
  /** When part of an unfinished response last arrived from the host. */
  progressTime: number;
}

const downloads = new Map<string, Download>();

/** `host` is a URL's name and port. */
export function monitorDownloads(host: string): Download {
  const download = downloads.get(host) ?? { progressTime: -Infinity };
  downloads.set(host, download);
  return download;
}

// Node.js publishes this when a response's headers have arrived.
subscribe("http.client.response.finish", (message) => {
  const { request, response } = message as { request: ClientRequest; response: IncomingMessage };
  const download = downloads.get(String(request.getHeader("host")));
  if (!download || !(Number(response.headers["content-length"]) > minResponseBytes)) return;
  const { socket } = response;
  const recordProgress = (): void => {
    download.progressTime = response.complete ? -Infinity : performance.now();
    if (response.complete) socket.off("data", recordProgress);
  };
  recordProgress();
  socket.on("data", recordProgress);
  response.once("close", () => {
    socket.off("data", recordProgress);
    download.progressTime = -Infinity;
  });
});
