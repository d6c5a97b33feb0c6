# Installing and following the runbooks as a new user

The package, the two README commands and most runbooks had never been run outside a development machine.

## A fresh machine

The machine was a debootstrap of Debian 12 with `git`, `make`, `sudo` and a user who is not root. The source was a clone of a `file://` URL.

| Trial | Result |
|---|---|
| `make demo` | Installed the packages, built and passed; the longest pause was 0.58 s. |
| `make test` | Started. Its lints were run separately, clang-tidy on one file, with 12 of its tests. **The dashboard test failed:** Playwright 1.66 needs Node.js 20 and Debian has 18. With 1.58.2 it passes. |
| `make demo` at fdb316e and `make unit-test` at 40839b5, on a second such machine | The demo passed, with a longest pause of 1.36 s on eight oversubscribed cores. All 1,143 tests passed. The compiler cache was copied from the host, and gave 11 hits in the first 352 compilations. |
| The README's lab commands, the Python and TypeScript examples of `clients.md`, `pip install`, `find_package(Twinstore)` | Worked outside the checkout. |
| `apt install` of the package, under systemd in qemu | Nine units became healthy, and a write succeeded with North's units stopped. Software emulation was too slow for five etcd members to keep a quorum under an import. |
| One unit of each kind, in qemu | Reload, restart after SIGKILL, start at boot and an upgrade that restarts nothing all worked. A mount point owned by root was reported as a failed disk, so the steps that replace a disk gained a `chown`. The package had no `prerm`; removal now stops the units. |
| The units' commands as user `twinstore`, at native speed | Import, loss and return of North, revocation and replacement of a controller, and backup all worked. |

## Runbooks

`tests/api/follow_runbooks.py` runs each on its own cluster with 300 transactions and 300 lookups a second. Every history but the one
marked passed the checker, with every key read back.

| Code or alert | Fault | Steps | Outcome |
|---|---|---|---|
| `VOLUMES_ON_LAST_COPY` | A disk fails, with one copy per site | `volume show`, wait | Rebuilt. |
| `VOLUMES_UNAVAILABLE`, `RECOVERY_WAITING`, `RECORDS_LOCKED` | Both nodes of a volume lose power | `volume show`, start the nodes | Recovered. **Status did not show the locks**, which 5 waiting volumes held on up to 37 of the other 43. The runbook said that one disk is enough, which a power loss makes untrue. |
| The same | A blackout, then South is destroyed | `disk declare-lost south` | Recovered without loss. |
| The same | Both copies are destroyed | `declare-lost`, `accept-loss`, `backup restore --existing keep` | Locks released. Writes are lost by design, so the history was not checked. |
| `VOLUMES_REFUSE_WRITES` | North and three South groups fail | Add one empty disk | Writes resumed. **`NODES_DOWN` named running nodes** whose disks had all failed; fixed. |
| `REPLICA_MISMATCH` | A record is edited with `ldb` | Move the marked disk aside | Rebuilt with the right value. |
| The same, with two copies | The same | Drain each site and export | The exports showed both values. |
| `MAP_CONFLICT` | All controllers are rolled back | `controller recover` on one | Recovered. **The linked steps said to power off nodes**, which hold the only current map; it now has its own. |
| `CONTROLLERS_DOWN`, `NO_CONTROLLER_QUORUM`, `VOLUMES_UNKNOWN`, `NO_CONTROLLER`, `CLUSTER_UNREACHABLE` | One, three and five controllers, then all processes, die | `controller list`, start them, `confirm-restart` | Recovered. **The first run elected no leader:** etcd had not flushed the commit index of the last promotion, so the logs replayed to four voters. Replacements are now added as voters (c2ddac8). |
| `NO_CONTROLLER_QUORUM` | North and the witness lose power | `controller recover`, then return them | Recovered. |
| `SITE_DOWN`, `SITE_IMPAIRED`, `TwinstoreFailoverNotReady` | Power loss; three groups fail | `site drain`, start, `site undrain` | Failback waited for the undrain. |
| `NODES_DOWN`, `VOLUMES_DEGRADED` | A node loses power | Start it | Caught up. |
| `DISKS_DOWN` | A disk hangs | `disk drain` | **Nothing happened**, because its copies were still expected back for ten minutes. A drain now ends that wait. |
| `DISKS_FAILED` | A disk fails | `disk replace`, empty disk | In service again. |
| `DISKS_FILLING`, `NO_REBUILD_ROOM` | One node's capacity is cut to its use | `node add`, twice | Room restored, and copies moved. **`NO_REBUILD_ROOM` appeared only while the small disks were evicted**, because the check summed capacity over disk groups; fixed. |
| `TwinstoreDataQuarantined` | Files are corrupted | Delete the quarantine, restart | Cleared. |
| `TwinstoreCountersSlow`, `TwinstoreNodeNotScraped` | A 3 Mb/s link; a revoked token | Query the queueing delay; read the targets page | It named the link; the page showed 401. `TwinstoreCountersRefused` and `TwinstoreClusterNotScraped` fired too. |
| `STARTING` | A first start without the witness and three nodes; `keyspace add` under load | `controller list`, start them | **Status showed no code** before the map existed; its error now names `controller list`. **A put just after `keyspace add` stopped two nodes** in one of two runs: it looked up a volume that did not exist yet, and the client's failover took it to the next node. With a disk down the interval is 10 s, and it stopped every node. Fixed. |
| `TwinstoreScrubOverdue`, `TwinstoreVerificationOverdue` | A node dies, and a disk hangs | `volume show`, `disk list`, bring both back | Both resolved. **The runbook did not name a hung disk.** |
| `TwinstoreCertificateExpiring` | Certificates for one day | `certificate renew`, reload | Resolved. **The alert is new:** nothing had warned of the day on which all certificates expire. |

Debian's Prometheus scrapes each of these clusters, and every alert has fired in it. The script shortens the rules' minutes to seconds, and 14 days to
two scrub intervals; `monitoring.cluster` fires two of the rules unchanged. With scrapes timing out after 1 s, `TwinstoreHealthUnknown` never fired, because a node
without a controller answers after 2 s. That was the script's error; the shipped timeout is 10 s.

The eight cores of these later runs were oversubscribed several times, so they show correctness and nothing about latency.

## The same checks on e950602

| Check | Result |
|---|---|
| `follow_runbooks.py`, three clusters at a time on an 8-core VM | 17 of 17 passed. `DestroyedCopiesTest` took 190 s, against 28 s in a rehearsal on b5c46df. Nine more runs of it took 31 to 99 s, and every step over 20 s was a backup or restore of 50 MB, which yields to counters. The rehearsal passed 16: the controller test listed the disks of a killed node before its last report had expired, and now waits for that. |
| `drill maintenance` at 500 tx/s on that VM, 0.8% steal | No transaction or lookup failed in `rolling-restart` (33,555), `site-drain` (28,535) or `hardware-changes` (17,550), with six nodes. The longest gap was 0.05 s. `ownership-moves` [misses its target](../../docs/maintenance.md#restart-a-node). |
| `rolling-restart` with 55% of each core taken | In bursts of 40 ms none of 36,222 failed. **In bursts of 100 ms, 209 of 38,645 were refused**; [maintenance.md](maintenance.md#restarting-a-node) has the cause. |
| `make package` in a clone on the fresh Debian 12 root, then `apt install` with the checkout hidden | With the commands of `deployment.md`, `cli.md` and `backup.md` on `single-machine.toml`: healthy in 2 s, 20,000 rows imported, a write with North killed, North back and healthy in 2 s, a backup verified, a deleted record restored, and exports that differ only by the later write. Removal kept the data. |

That root is a chroot, so systemd did not run: `systemd-analyze verify` accepted the units, and their `ExecStart` lines ran as user `twinstore`. It already had the package's dependencies, from the build.

## Input variants

CSV, JSON Lines, the topology, `config.toml` and `client.json` were rewritten in about 240 ways, as spreadsheets and editors save them. None was misread. An empty CSV
file imported with exit code 0, and a syntax error in `client.json` named no line, or in Python no file; those are fixed.
Title rows and formatted numbers are refused with the line and the remedy. A CSV file's delimiter is taken from its header.
