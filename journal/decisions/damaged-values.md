# A damaged large value costs one record

Model-written.

**Problem.** In [LD1](../bugs/bug-LD1-reused-value-file.md), one value was wrong on all four copies. Each disk failed and quarantined the volume, every keyspace stopped, and `accept-loss` left the volume empty.
A table's reference has the value's size, checksum and head, so the rest of the volume was provably intact.

| Option | Verdict |
|---|---|
| Quarantine only the volume, without failing the disk | A fault on all copies still loses the volume, and so do different faults on each. |
| Let the owner write the record again | It changes the version, and needs a good owner. |
| Fetch the value with the existing reads | A node of 0.3.0 that is asked for its own bad value quarantines its volume. |
| **Fetch by key and checksum, with a new message** | Chosen. The checksum covers the version, so any copy may answer without locks or epochs. 0.3.0 ignores the message. |

**Design.**

- A read that fails is repeated from the device. The disk then records the value, and the read waits up to 2 s for the repair. A value is *lost* only once every copy in the map has answered that it lacks it, or was declared lost. Until then requests get `unavailable` ([WA15](../bugs/bug-WA15-data-loss-before-repair.md)). A node of 0.3.0 never answers, so an owner with an overdue repair yields to a copy without one.
- After that the store returns a *placeholder*: a reference to no file. Conditions, aggregates and scrubs use only the head and the checksum, and work as before. A scan omits the value, so only the page that needs it fails.
- A rebuild carries the placeholder only of a lost value ([LD10](../bugs/bug-LD10-rebuild-spreads-placeholder.md)), so a volume with a lost value regains its redundancy, and the new copy can still be repaired. 0.3.0 rejects such a chunk instead of storing a wrong record.
- The findings are in memory. The file `verified.tmp` says that there are none; without it, a disk reads all its values at the scrub's priority, without pauses. 0.3.0 deletes `*.tmp` when it opens a disk, so a rollback and a second upgrade verify again, with no new format.
- An applied log entry with a damaged value is trimmed, with the entries before it. An unapplied one still fails the disk and renews its UUID, because the disk has lost an entry that it acknowledged.
- Status names disks and no keys, since monitoring tokens see it. The node's log, `inspect` and the failed request name the key.

**Costs.** None was measured.

- One read of all large values after the upgrade, and after each new damage. A restart begins that pass again.
- Two `stat` calls for each file that a generation adopts, and for each that it links.
- A feed cannot read from a copy that has trimmed a damaged entry. A backup fails by the record's name until that record is written or deleted.
- A disk whose damage is confined to values is no longer failed, so only its log shows that the device is bad.
- A takeover that needs a damaged staged value waits until a copy supplies it.
