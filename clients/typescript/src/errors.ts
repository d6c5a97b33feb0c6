// Tells a call that applied nothing from one whose outcome is unknown.

import { Code, ConnectError } from "@connectrpc/connect";

import { type Response, TimeoutError } from "./transport.js";

/** A proxy or the Connect library can report any code for a request that a node has applied, but never this header. */
const notAppliedHeader = "twinstore-not-applied";
const transientCodes = [Code.Unknown, Code.DeadlineExceeded, Code.Unavailable, Code.ResourceExhausted];
const ambiguousCodes = [Code.Unknown, Code.DeadlineExceeded, Code.Internal, Code.DataLoss];
const requestIdHeader = "twinstore-request-id";
const requestIds = new WeakMap<object, string>();
const maxEarlierCauseCount = 3;
const transactionNames = new WeakMap<ConnectError, TransactionName>();

export interface TransactionName {
  transactionId: string;
  outcomeKey: string;
}

/** An error for a call that certainly applied nothing. */
export function createRefusal(message: string, code: Code, cause?: unknown): ConnectError {
  return new ConnectError(message, code, { [notAppliedHeader]: "true" }, undefined, cause);
}

/** False if the call that threw `error` certainly applied nothing. It also accepts a generated client's errors. */
export function isOutcomeUnknown(error: unknown): boolean {
  return error instanceof ConnectError && error.metadata.get(notAppliedHeader) !== "true";
}

/** The delay that a busy reply asks for; 0 if none. */
export function getRetryAfterMs({ metadata }: ConnectError): number {
  return Number(metadata.get("twinstore-retry-after-ms")) || 1000 * Number(metadata.get("retry-after")) || 0;
}

/** Whether a Code.ResourceExhausted is for a full disk, so that waiting will not help. */
export function isDiskFull(error: unknown): boolean {
  return error instanceof ConnectError && error.metadata.has("twinstore-disk-full");
}

/** The node's Twinstore-Request-Id for a response message or an error. It leads to the node's log lines. */
export function getRequestId(result: unknown): string | undefined {
  return result instanceof ConnectError ? (result.metadata.get(requestIdHeader) ?? undefined) : requestIds.get(result as object);
}

export function storeRequestId(message: object, { headers }: Response): void {
  if (headers[requestIdHeader]) requestIds.set(message, String(headers[requestIdHeader]));
}

/** A copy of `error` that says whether the call may have been applied. */
function rewordError(error: ConnectError, message: string, code: Code, isUnknown: boolean): ConnectError {
  const copy = new ConnectError(message, code, error.metadata, undefined, error);
  if (isUnknown) copy.metadata.delete(notAppliedHeader);
  else copy.metadata.set(notAppliedHeader, "true");
  return copy;
}

/** A failed read applies nothing, whatever its code. */
export function convertReadError<Failure>(error: Failure): Failure | ConnectError {
  return error instanceof ConnectError && isOutcomeUnknown(error) ? rewordError(error, error.rawMessage, Code.Unavailable, false) : error;
}

/** For a response whose status is not 200. The code agrees with isOutcomeUnknown. */
export function decodeError(url: string, { status, headers, body }: Response): ConnectError {
  const metadata = Object.entries(headers).map(([name, value]): [string, string] => [name, String(value)]);
  let name: string, message: string;
  try {
    const document = JSON.parse(Buffer.from(body).toString()) as { code: string; message?: string };
    [name, message] = [document.code.replace(/(?:^|_)(.)/g, (_, letter: string) => letter.toUpperCase()), document.message ?? ""];
  } catch {
    [name, message] = ["Unknown", `${url}: HTTP status ${status} without a Connect body`];
  }
  const error = new ConnectError(message, Code[name as keyof typeof Code] ?? Code.Unknown, metadata);
  if (ambiguousCodes.includes(error.code)) return rewordError(error, message, error.code, true);
  // A refusal without the node's header may come from a proxy that forwarded the request.
  return isOutcomeUnknown(error) ? rewordError(error, error.message, Code.Unknown, true) : error;
}

/** For an attempt without a response. */
export function describeFailure(url: string, isSent: boolean, cause: Error): ConnectError {
  // A name with several addresses fails with one error for each.
  const text = cause instanceof AggregateError ? cause.errors.map(({ message }: Error) => message).join("; ") : cause.message;
  if (!isSent) return createRefusal(`${url}: the request was not sent: ${text}`, Code.Unavailable, cause);
  const code = cause instanceof TimeoutError ? Code.DeadlineExceeded : Code.Unknown;
  return new ConnectError(`${url}: ${text}`, code, undefined, undefined, cause);
}

/** Returns the error of a call whose attempts failed with `errors`, in that order. */
export function combineErrors(errors: ConnectError[], isReadOnly: boolean): ConnectError {
  let error = errors.at(-1) ?? createRefusal("the timeout elapsed before the request was sent", Code.Unavailable);
  // The last attempt had only the rest of the timeout, so its failure must not hide why the others failed.
  if (transientCodes.includes(error.code)) {
    if (isReadOnly || error.code === Code.Unavailable) {
      error = errors.filter(({ code }) => code === Code.ResourceExhausted).at(-1) ?? error;
    }
    const causes = new Set(errors.filter((failure) => !isOutcomeUnknown(failure)).map(({ rawMessage }) => rawMessage));
    causes.delete(error.rawMessage);
    const message = [error.rawMessage, ...[...causes].slice(0, maxEarlierCauseCount)].join("; an earlier attempt failed: ");
    if (causes.size > 0) error = rewordError(error, message, error.code, isOutcomeUnknown(error));
  }
  if (!isReadOnly && !isOutcomeUnknown(error) && errors.some(isOutcomeUnknown)) {
    error = rewordError(error, `an earlier attempt may have been applied; then ${error.message}`, Code.Unknown, true);
  }
  const requestId = [...errors, error].map(getRequestId).filter(Boolean).at(-1);
  if (requestId) error.metadata.set(requestIdHeader, requestId);
  return error;
}

/** The transactionId with which to repeat, look up or abort the commit or runTransaction call that threw `error`. */
export function getTransactionId(error: unknown): string | undefined {
  return transactionNames.get(error as ConnectError)?.transactionId;
}

/** The outcome key that goes with getTransactionId(error). */
export function getOutcomeKey(error: unknown): string | undefined {
  return transactionNames.get(error as ConnectError)?.outcomeKey;
}

/** It reads `name` when the error occurs. */
export async function nameErrors<Result>(name: TransactionName, result: Promise<Result>): Promise<Result> {
  try {
    return await result;
  } catch (error) {
    if (error instanceof ConnectError && name.outcomeKey) transactionNames.set(error, name);
    throw error;
  }
}
