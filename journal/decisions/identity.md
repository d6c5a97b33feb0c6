# Which disk and which process the map means

## Problem

A new cluster on another cluster's disks served their records, and a foreign disk in a running cluster was written to. A disk had only a UUID,
and the controller took an unknown UUID for a replaced device. Nodes also ran recovery, which writes, before they had a map. Reading the code showed three more cases:

- Files are opened by path, so a mount over an open disk received that disk's manifest and segments.
- After an image had run in a disk's place, the original could return with the same UUID and a higher write counter. It counted as recovery evidence, and lacked the image's writes.
- Two processes with one certificate displaced each other's connections. A heartbeat of the second released the read leases of the first.

## Options

| Question | Options | Choice |
|---|---|---|
| Where the cluster id goes | In the manifest; in a file's contents; in a file's name | The name. A damaged manifest is rebuilt from the segments, and the disk must then still be recognised as this cluster's. |
| When to open | At once, with a second attempt for unlabelled disks; once the map has arrived | With the map: one path, and fenced disks stay unchanged too. The cost is that log recovery no longer overlaps the wait for the map. Not measured. |
| A mount over an open disk | `openat` everywhere; compare the directory's device and inode before each operation on a path | Compare, because RocksDB's `Env` passes paths. A mount between the `stat` and the operation can still receive that one operation. |
| An original that returns | Store the registered incarnation after registration; store every incarnation at open | Every one. With the first, a crash between registration and storing would make an intact disk untrusted. |
| Which duplicate wins | The newer; the one that is connected | The connected one, until it is silent for the stall timeout. A process that died without closing its connections delays its successor by at most that second. |

Peers decide independently, so two clones that start together can split them. The controller then sees a partial cut and evicts the node; incarnations and
per-process lease grants keep the answers right.
