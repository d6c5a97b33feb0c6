# Alternating runs after 0.3.0

Model-written. Each comparison alternated two release builds on an otherwise idle virtual machine with 32 cores. Semicolons separate the runs in their order. The machines differ between the tables.

## What the fixes of lost data cost

`SYSTEMS=twinstore bench/compare defaults --confirm-s 10 --warm-up-s 15 --step-s 4 --start-rate 15000`

| | 2a4a9488 | e47858ed |
|---|---|---|
| Highest rate, tx/s | 9,532; 11,704; 14,977 | 9,443; 17,391; 14,091 |
| CPU per transaction at 9,500; 17,300 tx/s, us | 1,150; 752 | 1,180; 755 |

No cost is measurable.

## Hot keys and the restore

The commands are those of [performance.md](../../docs/performance.md). The restore had 8 nodes with their files in memory, and 556 MB in 362,000 records; a dry run then found every record equal.

| | e47858ed | a1b5367d |
|---|---|---|
| Zipf 0.9, highest rate, tx/s | 795; 878; 878 | 3,943; 3,960; 3,725 |
| Uniform keys at 2,000 tx/s: median commit, ms | 6.41; 6.41; 6.88 | 6.29; 6.35; 6.35 |
| Their p99 of read and commit, ms | 13.7; 13.7; 17.9 | 13.5; 16.2; 13.7 |
| Zipf 0.9 with conditions, committed of 1,000 tx/s | 490; 504; 491 | 988; 983; 981 |
| Restore, s | 16.3; 15.1; 16.0 | 11.3; 12.5; 11.0 |

The gain with conditions came from a pacing that [was removed again](../bugs/bug-OT13-paced-failures-pass-for-a-backlog.md). With it, 48 machines committed 831 of 1,000 tx/s.

## The rebuild with 12 nodes

c983ed5a's window still tolerated a queue of twice the jitter. The seed was 7. The drill fails in all six runs, since its limit for p99 is 1.25x.

| | e47858ed | c983ed5a |
|---|---|---|
| Counter p99 during it, ms | 28.5; 24.6; 23.9 | 19.9; 19.4; 19.0 |
| Against healthy | 2.15; 1.83; 1.89 | 1.53; 1.56; 1.52 |
| Seconds | 30.4; 30.6; 30.7 | 30.0; 29.9; 30.0 |
| Spare capacity used, % | 89.8; 89.2; 89.0 | 90.9; 91.0; 90.9 |

## The result against 0.3.0

The highest rate has the first table's command, on a machine whose disk was faster. PostgreSQL was not run, so no new ratio follows.

| | 2a4a9488 | f3540e78 |
|---|---|---|
| Highest rate, tx/s | 28,106; 30,554; 27,966 | 30,413; 28,556; 27,490 |
| Its CPU per transaction, us | 498; 475; 503 | 470; 512; 513 |
| Zipf 0.9 with conditions, committed of 1,000 tx/s | 516; 509; 519 | 533; 519; 528 |
| Its conflicts per commit | 18; 18; 18 | 21; 21; 21 |
| Zipf 0.9, highest rate, one run | | 4,074 |
| The rebuild with 12 nodes, one run with seed 21 | | 29.3 s; p99 of 17.9 ms, or 1.63x |

So without the pacing, the early refusal of outdated conditions gains about 2% here.

## Aligned log frames, lasting snapshots and the transfers' window

The first table's command with a start rate of 18,000, and then the rebuild with seed 33. The host stole CPU time in the third pair: 254 and 449 s, against under 14 s. 8ac522a5 lacks the later changes of admission, and neither build has a renewed profile.

| | 79dd4b22 | 8ac522a5 |
|---|---|---|
| Highest rate, tx/s | 7,174; 14,793; 6,807 | 11,452; 13,829; 6,179 |
| CPU per transaction at 15,800 tx/s, us, second pair | 788 | 783 |
| Device bytes per transaction there, kB | 26.6 | 26.6 |
| Rebuild, s | 29.7; 29.6; 31.4 | 29.7; 29.7; 33.1 |
| Its p99 against healthy | 1.53; 1.37; 1.49 | 1.49; 1.42; 3.08 |

No cost is measurable, but the highest rate varied by a factor of two within each version, so only a large one would show.

## The overload drills

The builds ran side by side on separate CPUs of one machine, without link-time optimization. Figures are goodput as a share of each run's own capacity. Every run misses some limit of its drill.

| Drill | 2a4a9488 | 79dd4b22 | 73ad4cbc |
|---|---|---|---|
| `surge --scenario cpu` at 2x, % | 92; 70 | 81 | 88; 79 |
| The same at 5x | 85; 52 | 63 | 66; 78 |
| `retry-storm --scenario disk`: the surge | 108 | 71 | 58; 71 |
| Its storm | 51 | 50 | 54; 55 |
| Its flooding office, tx/s | 275 | 319 | 10; 18 |
| `retry-storm --scenario cpu`: the surge; the storm | 31; 15 | | 25; 37 |
| Other offices' successes beside its flood | 46 | | 56 |

The surge on slow disks may have become worse before 79dd4b22, but 2a4a9488 ran once. The flooding office [is worse off](../bugs/bug-IS11-flood-verdict-demotes-counters.md). `overload` and `sick-site` were not compared.
