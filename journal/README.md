# Journal

Why Twinstore is built as it is: the options, their numbers, and what failed. All entries are model-written, and describe the code at their time.
[status.md](status.md) has the present figures, misses and open bugs.

## Lessons

Each page has a subsystem's reusable rules, with the failure or wrong guess behind each.

- [Transactions and exactly once](lessons/transactions.md)
- [Replication and recovery](lessons/replication.md)
- [Storage](lessons/storage.md)
- [Failure detection and controllers](lessons/failure-detection.md)
- [Admission and overload](lessons/admission.md)
- [Backup and restore](lessons/backup.md)
- [Clients](lessons/clients.md)
- [Testing and measuring](lessons/testing.md)

## Decisions

| Subject | Entries |
|---|---|
| All protocols | [The rules and their counterexamples](decisions/protocol-rules.md), whose labels the code cites |
| Transactions | [The commit protocol](decisions/commit-protocol.md); [The commit log](decisions/commit-log.md); [The partner commit](decisions/partner-commit.md); [Less work per commit, and no tick](decisions/commit-path-work.md); [What limits the commit rate](decisions/commit-stalls.md); [One sequencer and one log](decisions/sequencer.md); [What a dead commit log blocks](decisions/dead-commit-log.md); [One sync per commit, and durability as a lower bound](decisions/one-sync.md); [One rule for exactly once](decisions/exactly-once.md); [A model of exactly once in the random workload](decisions/exactly-once-model.md); [Where a transaction id is checked](decisions/transaction-ids.md); [Resends after a restore](decisions/restore-resends.md); [Hot keys](decisions/hot-keys.md); [Range conditions and transaction functions](decisions/range-conditions.md); [Reads from the nearest copy](decisions/nearest-copy.md); [Wall clocks](decisions/wall-clocks.md); [Hot keys under a partner](decisions/hot-key-coordination.md) |
| Replication and recovery | [Fencing and ownership](decisions/fencing.md); [Closing a gap](decisions/resynchronization.md); [Recovery: absent data, single survivors and salvage](decisions/recovery-evidence.md); [Reads and feeds with one failure domain left](decisions/last-failure-domain.md); [Log entries without bounds on their neighbours](decisions/missing-bounds.md); [Comparing replicas](decisions/scrubbing.md); [Which disk and which process the map means](decisions/identity.md); [Placement](decisions/placement.md); [Splitting volumes](decisions/volume-splits.md); [Several nodes on a machine](decisions/nodes-per-machine.md); [Finding wrongly forked copies](decisions/fork-check.md); [Deletions on missing evidence](decisions/missing-evidence.md); [Destructive commands](decisions/destructive-commands.md); [Undecidable losses](decisions/undecidable-losses.md) |
| Failure detection and controllers | [Failure detection](decisions/failure-detection.md); [A sick site](decisions/sick-site.md); [Slow nodes](decisions/slow-nodes.md); [The site gap and the idle loop](decisions/site-gap.md); [The idle cost of heartbeats](decisions/idle-cost.md); [When an etcd member may vote after a restart](decisions/etcd-restarts.md); [Three witnesses, and changing the controllers](decisions/changing-controllers.md); [The cost of etcd on the failover path](decisions/etcd-timing.md); [Cluster-wide settings live in the map](decisions/cluster-settings.md); [The order of generations](decisions/generation-order.md) |
| Overload and rebuild | [Admission control](decisions/admission-control.md); [Priority in the event loop, and admission by windows](decisions/scheduling.md); [Counter windows](decisions/counter-window.md); [Offices' shares, and the shared resources](decisions/office-shares.md); [The window of large transfers](decisions/transfer-window.md); [Refusing only a proven overload](decisions/counter-stages.md); [Overload on a shared CPU](decisions/shared-cpu-overload.md); [Drills of partial failures](measurements/partial-failure-gates.md); [Pacing resynchronization](decisions/resync-pacing.md); [Rebuilding at the link's rate](decisions/bulk-transfer.md); [A window for repairs across the link](decisions/link-window.md); [Copying a volume: the storage's half](decisions/copy-files.md); [Pipelined chunks and differences](decisions/snapshot-differences.md); [Repair priorities and lagging nodes](decisions/repair-moves.md); [Counter latency during a repair](decisions/repair-latency.md); [Postponing returning copies](decisions/postponed-copies.md); [Paced reads](decisions/paced-reads.md); [One congestion window](decisions/congestion-window.md); [The order of a rebuild](decisions/rebuild-order.md); [Repairs yield](decisions/repair-yielding.md); [Long tasks on the event loop](decisions/event-loop-tasks.md) |
| Storage | [The disk log](decisions/storage-log.md); [Storage throughput](decisions/storage-throughput.md); [Log writes stay on a thread](decisions/log-writes.md); [An index in each log segment](decisions/segment-index.md); [Damage to a disk's files](decisions/storage-corruption.md); [Where large values lie](decisions/large-values.md); [Writing a large value once](decisions/staged-values.md); [Files per volume and reserved space](decisions/volume-files.md); [One device read per lookup, and hard disks](decisions/lookups.md); [Damaged values](decisions/damaged-values.md); [The descriptor cache](decisions/descriptor-cache.md); [Rewriting a log block](decisions/log-block-rewrite.md) |
| Scans and feeds | [Snapshots for reports](decisions/snapshots.md); [Shared snapshots and aggregates](decisions/aggregates.md); [The age of a scan's pages](decisions/snapshot-age.md); [Real-time order within a snapshot](decisions/snapshot-order.md); [Long scans through restarts and link cuts](decisions/long-scans.md); [Change feed and continuous backup](decisions/change-feed.md); [Search by name](decisions/search-by-name.md); [Lasting owner snapshots](decisions/lasting-owner-snapshots.md) |
| Backups | [Backup, hardware changes and guided recovery](decisions/maintenance.md); [A backup distrusts its store](decisions/backup-store-trust.md); [One format for both kinds of backup](decisions/backup-single-format.md); [Backup and restore on every node](decisions/parallel-restore.md); [Restore jobs](decisions/restore-jobs.md); [The progress of backup tasks](decisions/backup-task-progress.md); [A restore near its limit](decisions/restore-at-the-limit.md); [Undo and unseen overwrites](decisions/undo-overwrites.md) |
| Clients and network | [One retry policy for four clients](decisions/client-retry-policy.md); [Client failover](decisions/client-failover.md); [Connection pools](decisions/client-connection-pools.md); [Each client ranks the nodes at random, and probes after two silent attempts](decisions/client-node-ranking.md); [Clients check argument types from their declarations](decisions/client-argument-types.md); [How the clients name a transaction](decisions/client-transaction-names.md); [Import speed, and a full site](decisions/import.md); [An imported row is conditional on its version](decisions/import-versions.md); [JSON codec](decisions/json-codec.md); [Peer transport](decisions/network-transport.md); [Static libraries and ThinLTO](decisions/build-flags.md); [Configuration and credentials](decisions/network-configuration.md); [A thread for the data lane](decisions/data-thread.md) |
| Operation | [What status may claim, and from which evidence](decisions/status-evidence.md); [Status says only what it has evidence for](decisions/status-claims.md); [What `/readyz` means](decisions/readiness.md); [Tokens with prefixes, and the read log](decisions/token-limits.md); [Roles for monitoring and backup, and audit records of what was asked](decisions/token-roles.md); [Installing and following the runbooks as a new user](decisions/operability.md); [Rolling upgrades by feature levels](decisions/feature-levels.md); [Who did it, and where load comes from](decisions/request-tracing.md) |
| Testing | [History checker](decisions/history-checker.md); [The link emulator](decisions/lab.md); [Deterministic and faster tests](decisions/deterministic-tests.md); [A realistic benchmark](decisions/realistic-benchmark.md); [The collapse of the load generator](decisions/generator-collapse.md); [Independent seeds](decisions/independent-seeds.md) |

## Measurements and checks

- [Audit of the promises](measurements/audit.md)
- [The baseline](measurements/baseline.md)
- [The gates for dense storage](measurements/density-gates.md)
- [Tests that changed since 160e5a6](measurements/changed-tests-since-160e5a6.md)
- [Tests that changed since 8590064, and their repairs](measurements/changed-tests-since-8590064.md)
- [Tests that changed since 4459974, and their repairs](measurements/changed-tests-since-4459974.md)
- [Tests that changed since 5786da36](measurements/changed-tests-since-5786da36.md)
- [Tests that changed since 2a4a9488](measurements/changed-tests-since-2a4a9488.md)
- [Tests that changed since e47858ed](measurements/changed-tests-since-e47858ed.md)
- [Tests that changed since 79dd4b22](measurements/changed-tests-since-79dd4b22.md)
- Verdicts on the earlier bugs of [backups and clients](measurements/earlier-bugs-answers.md), [controllers and status](measurements/earlier-bugs-control.md), and [storage](measurements/storage-leads.md)
- [A rebuild on a quarter of the registry](measurements/rebuild-on-a-slice.md)
- [Alternating runs after 0.3.0](measurements/performance-after-0.3.md)
- [Sanitizers, reproduction scripts and planted bugs before 0.3.0](measurements/release-checks-0.3.0.md)
- [Fault tests that changed since the release](measurements/changed-tests.md)
- [Code audit](measurements/code-audit.md)
- [Review of the commit log](measurements/commit-log-review.md)
- [What the fixes since 0.2.0 cost](measurements/cost-of-fixes.md)
- [One sync and the new outcomes, against 160e5a6](measurements/cost-of-names-and-one-sync.md)
- [Slow, hung and silently failing disks](measurements/disk-drills.md)
- [Independent check of exactly once, the upgrade and backups](measurements/exactly-once-check-09c68b7.md)
- [Tests of the known faults of 0ede9cc](measurements/known-faults.md)
- [Trial of the manual and the package](measurements/manual-trial.md)
- [Data growth and other paths](measurements/other-paths.md)
- [Performance of 0.1.0](measurements/performance-0.1.md)
- [The commit log on one machine](measurements/performance-0.2.md)
- [Figures from before the release of 0.3.0](measurements/performance-before-0.3.md)
- [Performance of 0.3.0: every run](measurements/performance-0.3.md)
- [Promise check of release 0.3.0](measurements/promise-check-0.3.0.md)
- [Promise check of 2ff34ebd: functions, snapshots, splits, machines and restores](measurements/promise-check-2ff34ebd.md)
- [Promise check of 4027901](measurements/promise-check-4027901.md)
- [Promise check of 61338ab](measurements/promise-check-61338ab.md)
- [Promises checked at 8119561 and debe9b4](measurements/promise-check-8119561.md)
- [Promises checked at ceaabed and after its fixes](measurements/promise-check-ceaabed.md)
- [Promises checked against recorded histories at ec62fd5](measurements/promise-check-ec62fd5.md)
- [Promises checked against recorded histories](measurements/promise-check.md)
- [Failover and throughput on 48 machines](measurements/scale.md)
- [The commit path against PostgreSQL and 160e5a6](measurements/commit-path-against-postgresql.md)
- [Throughput](measurements/throughput.md)
- [Where the time goes, on 48 machines](measurements/where-the-time-goes.md)
- [Against PostgreSQL on four machines](measurements/postgresql-on-four-machines.md)

## Bugs

[bugs/](bugs/) has one note per bug, as `bug-ID-*.md`, with its cause, its fix and the attempts that failed. [simulator-bugs.md](bugs/simulator-bugs.md) lists those that random seeds found.
