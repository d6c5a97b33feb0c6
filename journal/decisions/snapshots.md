# Snapshots for reports

## Problem

A report reads one transaction-consistent state across thousands of volumes, for minutes, through a failover. Counter
transactions, which are nearly all of the work, should not pay for that.

## Options

| Option | Cost |
|---|---|
| Keep every version under (key, timestamp) | Every read becomes a seek, every write leaves garbage, and commuting adds arrive out of timestamp order. |
| Keep old versions only while a snapshot is open | Applying a write must read the old record, so members would need disk reads, and log replay would not be idempotent. |
| A logged pin, at which every copy takes a RocksDB snapshot | Chosen. Writes are unchanged. Opening costs two log entries per volume. The snapshot is lost if every copy of a volume restarts; the scan then fails with a clear error. |

These were compared on paper; only the last was built.

## Why two rounds

One round, with a timestamp T slightly in the future, does not work. Volume A closes at T, the next transaction gets a
timestamp above T, and its decision reaches volume B before B's pin does. B has then lost the state at T. The first round
makes every volume capture its state before any timestamp is chosen.

The pin is answered only once all earlier prepares are decided. A transaction can be acknowledged with a commit timestamp
that came from a volume outside the scan; waiting for its decision puts that timestamp below T.

## Snapshots that outlived their scans

The black-box audit found that about 20 scans a second could get every scan refused, counters' included, for minutes. A refused scan released its snapshot at once, but a
node forgot the release before the pin was committed, and then gave the pin a new 15 s lease. Refusals on one volume thus filled all the others. A node now remembers an
ended lease for 15 s. A partitioned scan also releases its initial lease, and 32 of a volume's 128 snapshots are reserved for counters.

That first diagnosis was a real bug, but not the one that the audit had hit. A returning copy replayed the pins of long-finished scans, gave each a new lease, and then took
ownership with no free slot, for 13 to 17 s after every site return. A copy that is not in sync now grants no initial lease. `SnapshotLimitTest` covers all four changes.

The audit still met the limit after faults. Reading the lease paths gave three more leaks, and each has a test that fails without its fix:

- Every report that opened a snapshot kept the 15 s initial lease, for the reports that might share it. That is up to 15 snapshots per node. The lease now ends with the sharing period.
- Two pages can be served by different nodes, so a node that resumed could read the final lease first and the 65 s lease after it. A final lease is no longer extended.
- A scan that was aborted by one volume kept its snapshot on all others.

The audit's refusals were not reproduced in six labs before or after the change, so their causes are inferred. A client that abandons a scan still holds its snapshot for 65 s.

## A lease that overtakes the release

`FinishedScansLeaveNoSnapshots` failed once when timing shifted. It was a leak: a renewal from one node arrived after another node's final lease, and kept the snapshot for 65 s. ce12e37 ignores such
a renewal. Over 300 seeds the test fails 223 times without that check, and never with it.

## The rules in release 0.3.0

[docs/architecture.md](../../docs/architecture.md) summarizes these rules. The constants and exceptions are kept here.

A replicated snapshot is read from copies that are not owners where possible. Owners run the rounds of multi-volume scans
in slices between other work, and read the disks at batch priority, except for 8 reads of counters on each disk. A counter's replies do not share a connection with reports'. A page token carries a digest of the keys and versions returned so far, which
lets a scan [move to a new snapshot](../../docs/api.md#scan).

An aggregate counts the stored cells on the disk's thread, in reads of up to 16,384 records or 2 MiB, from 64 volumes at once. Its page token holds the totals and each volume's next key.

A copy that restarts or joins after the pin gets the snapshot from one that has it, once it is in sync. It captures its own records, and fetches the snapshot's
version of each record that the log has written since the pin into a scratch area of its disk. That takes one read per changed record at batch priority, and needs the
holder's log since the pin. Maintenance does not wait for it.

Each page renews the snapshot's lease on every node. While the other site is unreachable, a scan may be reading there, so a node keeps the snapshots from before that moment. They count
against no limit, and expire if one of the node's disks is 70% full or a volume has fewer than two in-sync copies in its site.

| Limit | Value |
|---|---|
| Scans of several volumes per node | 32; 2 first pages run at once, and the others wait for up to half their timeout |
| Owner snapshots per volume | 128; a new one evicts the oldest that is not being read |
| Pending disk reads of a volume's owner snapshots | At 64, a new scan gets a busy reply; at 48 if it reads several volumes or is below counter priority |
| Replicated snapshots per volume | 128, of which 32 are reserved for counter priority; beyond that a scan gets a busy reply. Those of first pages and finished scans do not count, and are dropped once 64 are newer. Those of unused partitions count only for partitioned scans, and a report's only for reports. |
| Age of a report's snapshot at its first page | The request's timeout, plus at most 1 s when it shares another report's |
