# Hot keys under a partner, and past their limit

Model-written. It builds on [hot-keys.md](hot-keys.md). A transaction reads 3 and writes 6 of 200,000 keys, drawn with a Zipf exponent of 0.9, so the two hottest keys are in 22% and 12% of them.

*Simulated* figures are from an uncommitted driver: 12 nodes, 48 volumes, clients in one site, a link round trip of 4 to 6 ms, free computation, and a timeout of 3 s. Semicolons separate seeds 1 to 3.
*Lab* figures are from four nodes on six cores with a 4 ms link and files in memory, while the machine's load average was 50 to 90. Their latencies are therefore inflated.

## Overwrites

An overwrite may follow a holder once that holder's record is appended. The key is thus serialized by a vote to the coordinator and a tentative decision back.
The partner put that round trip across the link for every key in the clients' site.

| Coordinator | Key that sets the limit | Limit with 4 ms | Measured before |
|---|---|---|---|
| The partner | The hottest, if the clients' site owns it | 250 / 0.22 = 1,140 tx/s | 880 |
| The entry node | The hottest of the other site, in that run the second | 250 / 0.124 = 2,000 | 1,974 |
| The owner of the transaction's hottest key | The second, in the 2.7% that also write the hottest | 9,000, less the chains through other keys | |

Reads were a second cause. A read waited for all older writers in the queue, and younger ones could not follow until it was served. So each group of reads stopped the chain for a whole commit.

| Simulated, 3,000 tx/s offered | Committed tx/s | p99, ms | p99 of lookups of the hottest key, ms |
|---|---|---|---|
| Before | 1,674; 860; 1,776 | Failed | Failed |
| Only: a read waits for the holders that it finds | 1,769; 914; 2,551 | Failed; failed; 854 | 45; 7; 43 |
| Only: the key's owner coordinates | 2,833; 2,407; 3,001 | 369; 1,690; 50 | 180; 604; 29 |
| **Both** | All | 43; 37; 32 | 22; 14; 18 |

At 3,600 tx/s a prototype's p99 was 44; 137; 36 ms. What remains is the transactions with hot keys in both sites, one of which is always held across the link.
In the lab, one search each gave 692 tx/s before and 1,398 after.

**Cost.** If the entry node's site owns the hot key, the commit takes two link round trips, as without a partner. The lab's median commit on Zipf keys rose from 8 to 11 ms at 1,000 tx/s.
The table of contended keys takes 0.5% of the CPU time on uniform keys at saturation.

| Option | Verdict |
|---|---|
| Rank keys by how often they were contended | Lost: p99 of 69; 358; 36 ms at 3,600 tx/s. A key that gets its coordinator stops looking hot. Contention now only admits a key, and its writes rank it. |
| Require 2, 4 or 8 collisions first | Lost: with that ranking, p99 of 146 ms, 417 ms and failures, against 69. |
| Follow an unordered holder, and let the coordinators exchange timestamps | Not built. It removes the remaining limit, but adds waits between logs that wounds must break. |

## Conditions

The spacing of failure replies was removed for a while ([OT13](../bugs/bug-OT13-paced-failures-pass-for-a-backlog.md)), and [the gain went with it](../measurements/performance-after-0.3.md#the-result-against-030). It returned as the fix of [IS9](../bugs/bug-IS9-retries-on-a-hot-key-slow-other-keys.md). The figures below are from before its removal.

A conditional write must see its predecessor, so a key takes one per lock period plus the time from the read to the lock. That is 1 / (6.5 + 0.5 to 5 ms), or 87 to 143 a second; a single simulated key took 85 and 136.
On Zipf keys, everything commits up to about 500 tx/s. Beyond it the excess of the hottest key's transactions must fail, whatever the server does.

The collapse came from their retries. Each doomed attempt locked five other keys for a round trip or more, until those were saturated too.

| Simulated; *cold* has none of the 300 hottest keys | Committed of 1,000 tx/s | Cold p99, ms | Committed of 2,000 tx/s | Cold p99, ms |
|---|---|---|---|---|
| Before | 548; 498; 609 | 760; 689; 200 | 822; 726; 767 | Failed; failed; 1,464 |
| The owner spaces failure replies, with the two changes above | 878; 888; 894 | 22; 19; 17 | 1,166; 1,006; 1,271 | 162; 216; 96 |
| **And refuses an outdated condition without its lock** | 898; 903; 921 | 14; 16; 27 | 1,390; 1,303; 1,408 | 90; 119; 37 |

The two changes above alone gave 630 of 1,000 in one run. Unloaded, the cold p99 is 13 ms, so cold transactions still suffer at four times the limit.
In the lab, without the last row, three alternating runs at 1,000 tx/s committed 296; 282; 283 before and 530; 465; 486 after, with 14 and 0.9 conflicts per commit.
That generator drops all arrivals while 256 are in flight, which hot transactions fill.

| Replies per lock period | Unlimited | 4 | 2 | 1 | 0.5 |
|---|---|---|---|---|---|
| Commits a second of one key, 200 offered, two seeds | 85; 136 | 88; 143 | **83; 131** | 67; 108 | 62; 89 |
| Conflicts a second | 15,700; 9,200 | 630; 600 | **320; 310** | 160; 160 | 110; 120 |

The coordinator waits before it stores the failure, or a hedge would fetch the stored outcome after 300 ms. A delay of at most 250 ms committed 849 of 2,000 tx/s instead of 1,243.
Busy replies were not built: a closed loop of over 40 clients would get errors where it got conflicts.

**Cost.** A waiting reply keeps its connection. With the benchmark's 128 connections a node, the lookups of that same client had a p99 of 470 to 520 ms, against 57 before.
With the library's default of 512 it was 47 to 56 ms, against 63 to 94. A delayed reply lists at most three conflicts, and an early refusal one.

## Safety

| Change | Argument | Beside 0.3.0 |
|---|---|---|
| Choice of the log | Any log may coordinate any transaction, by forwarding (L14) or as a partner (P1 to P4). | An old coordinator reports no contention, so its entry nodes keep the partner. |
| Reads (H1) | A writer that locks after the read arrived commits after that moment, so the read may precede it. The read enters the holders before it, and so sees none of its writes. Adds never follow, which keeps C8. | Local to the owner. |
| Delay | The transaction holds nothing while it waits. The failure was true during the call, and is stored under the name's lock and the vote's tenure as before (C6, L2). | An old coordinator ignores the delay. |
| Early refusal (H2) | A key's writes are applied in version order (L8), so no undecided write restores a lower version other than 0. The reply's record comes from an ordinary read. | It uses the existing `omits_conflict_values`. |

2,700 seeds passed, 1,700 of them with all changes, and so did the audit's `hot-keys`, `random-pipeline` and `library`. A lab with two nodes of 0.3.0 and two with the first three changes passed the history checker.
Seed 9 finds the planted bug of H1. **300 seeds find neither of H2's,** probably because their conditions come from reads, which wait for the decision. `UndecidedHolderTest` finds both.

## What stands in the way of 2.5 times PostgreSQL

Nothing was changed for uniform keys. Run at once on the same cores, 0.3.0 took 815; 763; 687 us a transaction, and a build with the first three changes 820; 733; 704.

Four saturated nodes took 462 us at 5,700 tx/s, with files in memory and without the compiler's profile. The event loops had 84% of it. Twinstore and its static libraries had 51%, the kernel 27%, libc 11% and OpenSSL 9%.
`send` with its callees took 10%, `memmove` 6%, and no function of Twinstore 1%. So no local change gains much; it takes fewer messages per commit, or [another design](sequencer.md).
On one shared device, [its stalls](commit-stalls.md) end the search before the CPUs do.
