# Promises checked against recorded histories at ec62fd5

Model-written, by a model that tested the core. Its scripts are not part of the project.

- **H**: `record_history.py` and `check_history.py` (an earlier tester's, plus index moves, slow disks and disk drains). 11 histories, 985,618 replies, 248,244 commits, on 4 or 6 nodes with 1 or 2 copies per site, real disks and modelled hard disks.
  Faults: 59 power losses, 47 disk failures, 46 hangs, 45 pauses, 44 cuts, 29 slow disks, 22 kills, 17 delays or blocks, 12 wipes, 12 rollbacks, 1 corruption, 215 clock steps, 92 maintenance commands.
- **R**: `check_rebuild_model.py`. 51,895 commits against an exact model, with 4 MiB logs, values up to 400 KB, wipes, rollbacks, power losses, bit flips and I/O errors.
- **S**: `check_promise_rows.py`, run once on 8 nodes. Its F5 and F17 checks were wrong (status shows a disk without evidence as down; etcd was paused while it was joining). A separate run repeated both; the corrected file was not rerun.

"Held" means that no violation was seen. The load average was 30 to 70.

|Promise|Evidence|Verdict|
|---|---|---|
|B8, B11, F3, F7|`hung_reads_never_evict_disk.py`, 3 of 3. With faults that also affect writes, S: failover in 0.08 to 0.42 s, slow disk evicted in 0.7 s.|**Broken** if only reads hang or are slow|
|B13, M2, M6|The same script: the unreadable copy is healthy, and its volume is served. S: three failed disks showed in 0.22 s as `VOLUMES_ON_LAST_COPY`.|**Broken** if only reads hang; webhook not checked|
|N4, F11, B10|`keyspace_add_in_outage_stops_feeds.py`, 2 of 2. Otherwise H: tokens worked at random nodes.|**Broken** with one copy per site|
|A24; lock order in architecture.md|`reads_starve_put.py`, 2 of 2.|**Broken** on modelled hard disks; A24's limits not checked|
|G2|H: 3 of 85,240 resends and lookups had a weaker durability. The two examined followed failures in both sites.|**Broken**, known issue E7|
|N7|H: in `chaos 312` (one copy per site), two feeds that were 6 s behind expired, although no disk lost data. Probably rebuilt copies had displaced all earlier ones. A simpler scenario did not repeat it (0 of 3). See `feed-expiry-lead/`.|Not decided|
|B1, G13|H: none of 38,713 transactions with only Not-Applied replies took effect.|Held|
|B4, G4, G5, G6|H: 10 final scans equal the replay (101,830 records). R: 255,950 scanned records equal the model.|Held|
|G7|H: with one copy per site, a blackout and a corrupted group left two volumes waiting, with no wrong answer. That history has no final scan.|Held|
|B5, B6, G8, G10|H: one version order explains every reply and agrees with real time, also for moves of index records.|Held|
|B7, G9|H: 467,837 records read, also under clock steps.|Held|
|B2, G1, B3, M1, M8|S: durability, copy counts and readiness in 5 site faults.|Held as reported; disks not inspected|
|B12, F12, G19, M3|S: after each recovery, owners were at home, and copies in distinct groups and nodes.|Held; failback rate not checked|
|B9|H, single faults: of 4,910 batch and report requests with timeouts from 1 s, none got `deadline_exceeded`, 2 got `unknown`, and 358 had connection errors (nodes were killed and paused).|Held in failover; overload not run|
|G3|H `domain 304`: no wrong answer with one failure domain.|Safety held; availability not measured (U12, C44 known)|
|G11, A7|H: 85,240 repeated outcomes, 19,097 lookups, no second execution.|Held; 24 hours not tested|
|G12|H: 6,490 changed requests got no outcome.|Held|
|G14, A11, A12|H: 11,009 ordered, consistent scans, 3,521 across keyspaces.|Held|
|G15, A4|H: 266,865 adds, 62,888 result lists.|Held|
|G16, F23, M11|S: commits, scans, feeds and status without a quorum; `controller list` exits 2.|Held; `replace` not run|
|F1|H: 20 single faults, commits within 0.7 s. S: 5 site faults; 1.5 s for a node kill with the active controller paused.|Held|
|F2|H and R: 158 waits for health, at most 37 s. One wait for an operator, see G7.|Held within its condition|
|F4|S: the preferred site won one cut between equals.|Held; other criteria not checked|
|F5|9 hangs of all disks, idle and loaded: the controller logged no eviction for them.|Held for stalls|
|F6|H: 12 wipes and 12 rollbacks, and more in R, with no stale answer.|Held|
|F8, A20|S: named and owning nothing in 2.1 s; `/healthz` 503.|Held; header not checked|
|F10, M5|S: handover after 2 of 4 groups failed; `status` exits 1.|Held|
|F17, F19, F20, F22|Killed etcd restarted in 0.8 s, paused etcd in 16 s. The quorum returned after blackouts. `confirm-restart` waited for its code.|Held; `NOSPACE` and etcd rollback not run|
|A1, A6, A10|H: random nodes; 325,824 replies in order; the header of 174,053 errors.|Held for JSON; HTTP statuses not checked|
|A2|H: 0 of 46,245 replies were over 300 ms late without faults; 448 with faults, which include pauses.|Held without faults; otherwise not decided|
|A3, A5|H: 161,359 conditions, 28,493 failures, 37,369 conflicts, 13,505 validations, 18,190 add errors.|Held|
|A8, A9|S: 7 invalid requests and one at the limits.|Held|
|A13|H: 2,377 reports agree with their `stalenessMs`.|Consistent; the bound was not checked|
|A14|H: 1,059 partitioned scans equal the state at `snapshotVersion`.|Held|
|A15, A16, A17|S: 300 abandoned first pages blocked nothing; 5 scans continued after failover; an idle one was aborted.|Held; not every abort in H was examined|
|N1, N2, N3|H: 1,714,857 changes.|Held|
|N5|H: 263,286 final feed records equal the replay.|Held for the feed; not combined with a scan|
|N8|H: `unavailable` named the disk.|Seen, not checked systematically|
|O14, O17|R: bit flips failed the disk and reached no client; scrubs every 15 s gave no false mismatch.|Held; no real mismatch was injected|
|O3 to O6|H: no wrong answer during drains and suspensions, mixed with faults.|Safety held; refusals and gaps not checked|
|B14 to B16, G17, G18, F9, F13 to F16, F18, F21, F24, F25, A18, A19, A21 to A23, A25 to A28, N6, N9 to N11, M4, M7, M9, M10, M12 to M18|Not exercised, or not decidable from these records.|Not checked|
|K1 to K20, R1 to R20, X1 to X15, all other O rows|Outside this part.|Not checked|

Kinds of known bug in the load: hot-key queues (D13), add errors and changed requests (E6), resends (E7), clock skew (E9), feeds in link cuts (E10), ids shared by prefix tokens (E15), one-way cuts (U5), hard disks (U3), one failure domain (U12). Only E7 showed.
Not in the load: 128 epochs on a quiet disk (D1), full disks (D3, U6), 14 MB commits (D7, D12), overload (D15, U9).
