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

## Commit eb1543d

Model-written, by another model that tested the core.

It recorded 12 histories through the JSON API: 965,487 replies and 236,420 committed transactions. Its checker replays the commits in version order and checks each reply. It noticed all three defects that were put into a correct history. It takes the versions of commits with unknown outcomes from the feed.
Faults: 66 cuts, 65 disk failures, 59 power losses, 53 hangs, 49 kills, 34 pauses, 26 delays or blocks, and 15 wipes, 14 rollbacks and 6 corruptions of a disk group. One history had no fault, four had only one round of faults, and one had clock skew of up to 2 s. Labs had 4 or 6 nodes. The machine's load average was 70 to 170, so latency bounds are not judged. "Held" means that no violation was seen.

|Row|Evidence|Verdict|
|---|---|---|
|A7, B1|Bug N8. With one token, 19,246 lookups were right.|**Broken**|
|A18|Bug N10|**Broken** on a limited link|
|B8|Bug N11|**Broken** after a large commit on a limited link|
|A24|Bug N9|**Broken** when many offices use one id at once|
|F1, B11|30 single faults with small records: a commit of 90 keys followed within 3.0 s.|Held|
|B4, G4, G5|Final scans of 11 histories equal the replay (94,853 records). The twelfth had no final scan; see G7.|Held|
|B5, B6, G8|One version order explains all reads, scans and feeds, through pauses and cuts.|Held|
|B7, G9|491,407 records read, against real-time bounds.|Held|
|G10|236,420 commits: atomic, and conflict order agrees with real time.|Held|
|G2, G11|95,000 resends and lookups repeated outcome, version, results and durability. No second execution, also with three prefix tokens sharing ids.|Held; the 24 hours were not tested|
|G12|None of 7,227 changed requests got an outcome.|Held|
|G13|None of 41,284 transactions with only Not-Applied replies took effect.|Held|
|G15, A4|70,133 result lists; 294,556 adds.|Held|
|A3|98,516 conditions, 34,822 failures, 44,853 conflicts, 14,554 validations.|Held|
|A5|18,900 add errors, each possible in a state of its period. No committed overflow.|Held|
|A6|329,668 replies in request order; 16 MiB in one reply.|Held|
|A10|The header of 196,792 errors.|Held; HTTP statuses not checked|
|G14, A12|10,644 scans were one current snapshot; 4,875 scans checked for real-time order, 770 under skew.|Held; `stalenessMs` not checked|
|A11|15,424 scans in order; about 1,200 random ranges against a model.|Held|
|A13, B10|3,380 reports, none over 4 s old.|Held at that bound|
|A14|1,389 partitioned scans equal the state at `snapshotVersion`.|Held|
|N1 to N4|24 feeds from random nodes, 1,344,698 changes.|Held|
|N7|No token expired in 24,475 requests.|Held; expiry not provoked|
|A1, A8, N9|10,000 returning adds over 100 keyspaces, and 16 MB bodies: commit, resend, lookup, Get and feed.|Held (JSON only)|
|X5|The same script: 2,470 random scans and 1,083 damaged page tokens, with and without a prefix token. No leak or crash.|Held for scans|
|G3|Get of older records worked after 7 sequences of faults.|Held for Get; U12's remainder is known|
|F19, F20|11 sets of restarts in link cuts; quorum within 15 s.|Held; etcd rollback not tested|
|F2, G7|141 recoveries within 36 s, ignoring COUNTERS_REFUSED from the workload's hot keys. Once a commit log waited for an operator: its write set had two disks, one was wiped and the other reopened.|Held within the documented condition|
|B2, G1|All 2,210 replies without faults said TWO_SITES.|A history cannot show the disks|
|B14, B15|The scripts `large-batch-disables-counter-limit` and `rebuild-ignores-refused-counters` passed once. In the first 12 s of the former, only 84 tx/s succeeded and 991 timed out.|Not decided|
|A2, B9|523 replies were over 300 ms late, with paused nodes and a busy machine.|Not decided|
|A16, A17|Scans were aborted only in histories with faults; the causes were not examined.|Not decided|
|All other rows|Not exercised, or not decidable from these histories.|Not checked|
