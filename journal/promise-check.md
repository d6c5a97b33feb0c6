# Promises checked against recorded histories

Model-written, by a model that tested the core at commit 1cc21ac. Its checker is not part of the project.

Six runs of a load with faults: 414,723 attempts, 121,563 committed transactions, 6 nodes, host load average 40 to 100.
The checker noticed all three planted errors.

| Run | Settings | Faults |
|---|---|---|
| 1 | 1 MiB cache, 16 MiB log | Mixed: up to three at once of kill, power loss, pause, cuts (also one-way), failed, hung and slow disks, node delay; also drawn at random: blackouts, a wiped, corrupted or rolled-back group, a wiped site, one node's clock step |
| 2 | | About 70 short link cuts and site drains |
| 3 | One copy per site, 1 MiB cache | Mixed |
| 4 | One volume per keyspace, 200 Mb/s, 3 MB values | Mixed |
| 5 | | 149 site drains (191 epochs), a blackout, then mixed |
| 6 | Hard disks, 120 clients (overload), 1 MiB cache | Mixed |

Each run ends by wiping one site and reading every key.

| Promise | Evidence | Verdict |
|---|---|---|
| B1, G13 | 8,605 transactions with only not-applied replies had no outcome and were never read | Held |
| B4, G4, G5, G6 | 54,354 final reads equal the replay in version order | Held |
| B5, B6, G8 | One timeline per key explains every read, also after pauses; no `REPLICA_MISMATCH` at a 6 s scrub interval | Held |
| B7, G9 | 618,697 record reads, at all priorities | Held |
| G10, A3 | 125,427 held and 14,439 failed conditions; the dependency graph with real-time edges has no cycle | Held; conflicts' contents and add errors (E6) not checked |
| G11, A7 | 16,524 resends and lookups repeat outcome, version and results | Held; not across 24 hours |
| G12 | 2,490 changed requests, none accepted | Held; E6's concurrent case not sent |
| G15, A4 | 20,050 returned sums equal the replay | Held |
| G2 | 20 resends or lookups changed durability | **Broken, known (E7)** |
| B9 | 75 batch or report requests got `deadline_exceeded` | **Broken, known (U9)** |
| G14, A11, A12, A13, A14, B10 | 16,380 paged and partitioned scans, each one snapshot and fresh | Held; no lasting skew (E9), no `keyspace add` (E4) |
| A6, A10 | Order of records; the not-applied header on every error | Held |
| A2 | Replies within the timeout + 500 ms, away from process faults | Held at that tolerance |
| N1, N2, N3, N4 | 89,407 changes, from random nodes | Held. In run 6 the overloaded feed expired with a 16 MiB log, as N7 allows, so N3 is unchecked there |
| B8, B11, F1 | In the six runs no keyspace stopped for 30 s (by keyspace, not volume) | **Broken** by `retained_records_fill_commit_log` and `log_only_member_fills_intact_site` |
| B2, G1 | Durability in the replies | **Broken** by `log_only_member_fills_intact_site`; otherwise checked only by the final wipe |
| F2, B12 | Health returned in all 56 waits of the six runs | **Broken** by `stale_copies_block_their_snapshots` |
| R14 | | **Broken** by `restarted_clocks_shift_versions` |
| O13 | 4 salvages after `accept-loss`, two of them with writes after the period | Records after the period were true. One lost write was 1.5 ms before it |

**Not checked:** B3, B13 to B16; G3, G7, G16 to G19; F3 to F25; A1, A5, A8, A9, A15 to A21 and later A rows; N5 to N11; all K, M and X rows; all R and O rows but R14 and O13.
The changes for D2, D13, D14, D15 and U3 were read, with no find. D13, D14 and U3 ran under the histories; D2 and D15 got no run of their own.
