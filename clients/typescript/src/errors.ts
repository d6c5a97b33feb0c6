// Tells a call that applied nothing from one whose outcome is unknown.

import { Code, ConnectError } from "@connectrpc/connect";

/** A proxy or the Connect library can report any code for a request that a node has applied, but never this header. */
const notAppliedHeader = "twinstore-not-applied";
const transientCodes = [Code.Unknown, Code.DeadlineExceeded, Code.Unavailable, Code.ResourceExhausted];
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

/** Gives a failed attempt a code that agrees with isOutcomeUnknown. */
export function classifyError(reason: unknown): ConnectError {
  const error = ConnectError.from(reason);
  if (!isOutcomeUnknown(error)) return error;
  const cause = error.cause as NodeJS.ErrnoException | undefined;
  // A name with several addresses fails with one error for each.
  const failures = cause instanceof AggregateError ? (cause.errors as NodeJS.ErrnoException[]) : [cause];
  const isUnsent = (failure?: NodeJS.ErrnoException): boolean =>
    /^(connect|getaddrinfo)$/.test(failure?.syscall ?? "") || /CERT|VERIFY/.test(failure?.code ?? "");
  if (failures.every(isUnsent)) {
    const message = error.rawMessage || failures.map((failure) => failure?.message).join("; ");
    return createRefusal(message, Code.Unavailable, error);
  }
  const isFromNode = error.metadata.get("content-type") === "application/json";
  if (error.code === Code.DeadlineExceeded || (isFromNode && [Code.Internal, Code.DataLoss].includes(error.code))) {
    return error;
  }
  return new ConnectError(error.rawMessage, Code.Unknown, undefined, undefined, error);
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
    if (causes.size > 0) error = new ConnectError(message, error.code, error.metadata, undefined, error);
  }
  if (isReadOnly || isOutcomeUnknown(error) || !errors.some(isOutcomeUnknown)) return error;
  return new ConnectError(`an earlier attempt may have been applied; then ${error.message}`, Code.Unknown);
}

/** The transactionId with which to repeat, look up or abort the commit or runTransaction call that threw `error`. */
export function getTransactionId(error: unknown): string | undefined {
  return transactionNames.get(error as ConnectError)?.transactionId;
}

/** The outcome key that goes with getTransactionId(error). */
export function getOutcomeKey(error: unknown): string | undefined {
  return transactionNames.get(error as ConnectError)?.outcomeKey;
}

export async function nameErrors<Result>(name: TransactionName, result: Promise<Result>): Promise<Result> {
  try {
    return await result;
  } catch (error) {
    if (error instanceof ConnectError) transactionNames.set(error, name);
    throw error;
  }
}
