// Name lookups that a failed name server does not delay.

import dns, { type LookupAddress } from "node:dns";
import { isIP, type LookupFunction } from "node:net";

/** From the latest lookup of each name that succeeded. */
const knownAddresses = new Map<string, LookupAddress[]>();
const pendingLookups = new Map<string, Promise<LookupAddress[]>>();

function resolveName(name: string): Promise<LookupAddress[]> {
  let lookup = pendingLookups.get(name);
  if (!lookup) {
    lookup = dns.promises.lookup(name, { all: true }).finally(() => pendingLookups.delete(name));
    pendingLookups.set(name, lookup);
    lookup.then((addresses) => knownAddresses.set(name, addresses)).catch(() => {});
  }
  return lookup;
}

/**
 * Resolves new names, because a name server may fail together with a site. It takes one at a time, since lookups
 * share a few threads, and it stops when `signal` aborts.
 */
export async function prefetchNames(names: string[], signal: AbortSignal): Promise<void> {
  for (const name of names) {
    if (signal.aborted) return;
    // A URL has an IPv6 address in brackets.
    if (!isIP(name) && !name.startsWith("[") && !knownAddresses.has(name)) await resolveName(name).catch(() => {});
  }
}

/** For a socket with autoSelectFamily. It waits only if `name` has never been resolved, and repeats the lookup. */
export const lookUpAddresses: LookupFunction = (name, _options, callback) => {
  const lookup = resolveName(name);
  Promise.resolve(knownAddresses.get(name) ?? lookup).then(
    (addresses) => callback(null, addresses),
    (error: NodeJS.ErrnoException) => callback(error, []),
  );
};
