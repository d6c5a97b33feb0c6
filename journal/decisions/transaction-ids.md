# Where a transaction id is checked

Replaced by [exactly-once.md](exactly-once.md).

## Problem

The outcome lived in the first mutation's volume. Two requests with one id met only if their first keys shared a volume: the same two adds in
the other order applied twice. The docs promised `already_exists`.

## Options, compared on paper

| Option | Verdict |
|---|---|
| The lowest of the mutated volumes | Fixes reordering, and nothing else. |
| Every mutated volume | Misses disjoint keys, and stores six outcomes a transaction. |
| One volume of the cluster, by the id's hash | Holds for all keys, but half of all home-site commits wait for a link round trip before they can be mirrored. |
| One volume per site; lock the local one, write both | Two concurrent uses at different sites both commit. The promise would depend on timing. |
| **One volume of each mutated keyspace, by the id's hash** | Chosen. It has the keyspace's home site, and the promise is exact: once per keyspace. |

Uniqueness across keyspaces with different home sites needs each site to hear from the other before it commits. The docs now state the scope.

The cost is one more participant per keyspace, so a commit needs one volume that its keys do not name. Format 2 stored outcomes with the first mutation, so that volume is still searched.

## A version that named two values

A batch read released its lock before its disk read. If an add at timestamp 30 was applied meanwhile while one at 20 was undecided, the read returned version 30
without the second add, which kept that version. `RecordVersionTest` reproduces it. Only an integer can be in that state, so a read that finds one repeats under its lock, from the cache.
Giving the late add version 31 instead would make snapshots, which add deltas by timestamp, disagree with live records.
