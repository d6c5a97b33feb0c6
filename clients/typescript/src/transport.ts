// What the retry policy needs from the network and the clock. All times are in milliseconds.

import type { IncomingHttpHeaders } from "node:http";

export const RECORD_SERVICE_PATH = "/twinstore.v1.RecordService/";

export interface Response {
  status: number;
  headers: IncomingHttpHeaders;
  body: Uint8Array;
}

export class TimeoutError extends Error {}

export interface Request {
  url: string;
  path: string;
  headers: Record<string, string>;
  /** Absent for a GET. */
  body?: Uint8Array;
  deadline: number;
  /** Called once, and never inline. After the deadline the result is a TimeoutError. */
  onResult: (result: Response | Error) => void;
  /** Called once there is a connection. No byte of the request is sent unless it returns true. */
  maySend?: () => boolean;
  /** Part of the request or the response is being transferred at `time`, which may be an estimate of the future. */
  onProgress?: (time: number) => void;
}

export interface Transport {
  readClock(): number;
  startRequest(request: Request): void;
  /** Calls `onAnswer` if a process runs behind `url`, without the cost of a TLS handshake. */
  startProbe(url: string, deadline: number, onAnswer: () => void): void;
  closeConnectionsIdleSince?(time: number): void;
  close(): void;
}
