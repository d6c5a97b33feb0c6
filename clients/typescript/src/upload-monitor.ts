// Observes large requests while the kernel sends them. Node.js does not report that, but Linux lists each send queue.

import { readFile } from "node:fs/promises";
import type { OutgoingHttpHeaders } from "node:http";
import type { Agent } from "node:https";
import type { Socket } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";

/** A Connect transport does not expose a request's socket, so this header identifies the request to the agent. */
const uploadIdHeader = "twinstore-upload-id";
const pollIntervalMs = 200;

export interface Upload {
  /**
   * When the send queue will have been constant for as long as the upload progressed. A proxy acknowledges data long
   * before it forwards it, and a hedge would have to repeat all that progress.
   */
  stallTime: number;
}

/** Returns the number of bytes that the peer has not acknowledged, or undefined if the system does not list it. */
async function readSendQueueBytes({ localPort, remotePort, remoteFamily }: Socket): Promise<number | undefined> {
  if (process.platform !== "linux" || !localPort || !remotePort) return undefined;
  const table = await readFile(remoteFamily === "IPv6" ? "/proc/net/tcp6" : "/proc/net/tcp", "latin1").catch(() => "");
  const [local, remote] = [localPort, remotePort].map((port) => port.toString(16).toUpperCase().padStart(4, "0"));
  // The columns are the two addresses, the state (01 is established) and tx_queue, all hexadecimal.
  const match = new RegExp(`:${local} \\w+:${remote} 01 (\\w+):`).exec(table);
  return match ? parseInt(match[1], 16) : undefined;
}

export class UploadMonitor {
  /** By upload id; undefined until the request has a socket. */
  private readonly sockets = new Map<unknown, Socket | undefined>();
  private uploadCount = 0;

  constructor(agent: Agent) {
    const createConnection = agent.createConnection.bind(agent);
    agent.createConnection = (options) => {
      const socket = createConnection(options) as Socket;
      this.recordSocket((options.headers as OutgoingHttpHeaders | undefined)?.[uploadIdHeader], socket);
      return socket;
    };
    const reuseSocket = agent.reuseSocket.bind(agent);
    agent.reuseSocket = (socket, request) => {
      reuseSocket(socket, request);
      this.recordSocket(request.getHeader(uploadIdHeader), socket as Socket);
    };
  }

  /** Updates `upload` until the result of `send` settles. `send` must add `headers` to its request. */
  monitorRequest<Response>(upload: Upload, send: (headers: Record<string, string>) => Promise<Response>): Promise<Response> {
    const id = String(++this.uploadCount);
    this.sockets.set(id, undefined);
    void this.pollSendQueue(id, upload);
    return send({ [uploadIdHeader]: id }).finally(() => {
      this.sockets.delete(id);
      upload.stallTime = -Infinity;
    });
  }

  private recordSocket(id: unknown, socket: Socket): void {
    if (this.sockets.has(id)) this.sockets.set(id, socket);
  }

  private async pollSendQueue(id: string, upload: Upload): Promise<void> {
    const startTime = performance.now();
    let previousBytes: number | undefined;
    while (this.sockets.has(id)) {
      await sleep(pollIntervalMs, undefined, { ref: false });
      const socket = this.sockets.get(id);
      const queuedBytes = socket && (await readSendQueueBytes(socket));
      if (queuedBytes === undefined || !this.sockets.has(id)) continue;
      const now = performance.now();
      if (queuedBytes !== (previousBytes ?? queuedBytes)) upload.stallTime = now + (now - startTime);
      previousBytes = queuedBytes;
    }
  }
}
