# Performance of 0.3.0: every run

[docs/performance.md](../../docs/performance.md) has the commands and the results. This file has the summary line of every run; none was discarded or repeated for its result. No run reported a wrong answer.
Three fresh virtual machines with 32 AMD EPYC cores ran the default build (ThinLTO and the recorded profile) of one commit each. A script ran a list of jobs in order of importance, until a deadline.
**No run is of the last commit:** after 578c06ea, `src/` changed in the start policy of etcd members. Only the third machine ran the release's compiler profile.

## Findings

- **Against PostgreSQL nothing changed since 82cccc86:** 0.90 on the disk, and 1.57 in memory. The three rounds on the disk give 0.90, 1.13 and 1.12; the manual states the lower ratio of the medians. The gate of 1.8 is missed. The gate of 600 us is met only in memory.
- **The gain over 160e5a6 is now outside the noise:** 13,100 to 18,100 tx/s against 8,200 to 11,600, at 0.6 times the CPU. It is the sum of all changes. In steps of 5 s the two are closer: 14,600; 25,400; 13,200 against 14,900; 14,900; 11,600.
- **`baseline` (3ce6d93) runs with the present generator.** Both of its runs had steal, and there was no time for a third.
- **Zipf keys gave 878 tx/s in the one quiet run, against 1,780 to 1,970 for release 0.2.0** on another machine, while PostgreSQL's figure stayed at about 600. The ratio fell from 3 to 1.5. The versions did not run alternately, so this may be a regression or the noise of a p99 over 3 s. It was not investigated.
- **Other figures are also below [the earlier ones](performance-before-0.3.md),** on other machines and without an alternating run: photos (85 against 121 MB/s put, with almost no steal), a follower's base (57 against 160 to 390 MB/s), a restore's CPU time, and the example application.
- **Steal can remove nearly all of the rate that meets the limit on p99.** With 5 of 20 cores withheld, the ledger case passed 46 tx/s instead of 21,600.
- **The rebuild drill failed its two promises about speed in all four runs,** two of which had no steal. The rebuild took only 17 s, so its start and end may explain the small miss of the link's share.
- The second machine's host was overloaded throughout. Running jobs side by side may have added to that.

## Format

A line has the job's index and name, its seconds, `~` and the steal on its cores, a nonzero exit code, and its results.

| Job | Results |
|---|---|
| `def`, `mem`, `lat`, `latency`, `zipf`, `ledger` | tx/s, p50, p99, commit p50, commit p99, CPU us of the servers, of the generator and of the link, device KB, and the whole machine's steal in that step. Then each step: warm-up, search, repeat or confirmation, thousands of tx/s, p99, `e` if it ended early, and steal from 0.5 cores. |
| Drills | Figures by their initials (`lsgs` is `longest_service_gap_s`), p50/p99 of phases with `!` failed/scheduled, `f` failed/scheduled of the whole run, and the evidence of promises. |
| `photos` | MB/s, p99 and write amplification, of put and get in turn |
| `restore` | Import, backup and restore: MB/s, CPU s/GB of the nodes and of the command, bytes per byte and copy |
| `functions`, `stock` | tx/s, p50, p90, p99, reruns and failures, in the order of the manual's rows |
| `reports` | Twinstore's ms, PostgreSQL's, the number of workers, and the ms with them |
| `cores` | The highest committed rate and the highest within the limit, for 1 core and for 8 |
| `continuous` | MB/s of the copy, the base and the restore; p50, p99 and cores alone and followed; median and longest lag |
| `tracing` | Writes, reads, us a request, us a report |

## 578c06ea, one job at a time on 32 cores

The virtual CPUs waited 451 s for the host's, in 1,555 s. There was no time for 160e5a6 in memory, nor for further runs of `baseline` and the contended keys.

```text
0 def-twin 80s~0.0 14529 20.8 30.3 16 24.8 833 283 229 27.4 0.0119 | w12.5:75 s12.5:45 s18.8:55e r18.8:78e s15.3:60e r15.3:55e s13.8:37 s14.6:28 c14.5:30
1 def-post 102s~0.0 16078 7.45 18.1 7.01 13.9 732 184 44.6 14.4 0.011 | w12.5:inf s12.5:10 s18.8:66e r18.8:80e s15.3:17 s16.9:87e r16.9:73e s16.1:28 c16.1:18
2 def-160e 103s~0.5 8151 28.5 46.9 23.2 37.7 1583 345 324 34.7 1.75 | w9.0:178 s9.0:50 r9.0:34 s13.5:44 s20.2:80e r20.2:69e s16.5:58e r16.5:56e s14.9:50 s15.7:53e r15.7:64e c15.0:71e c14.0:156e c13.1:169e c12.2:104e c11.4:74e c10.7:57e c10.0:73e~6 c9.3:80e~7 c8.7:75e~6 c8.1:47~2
3 def-base 83s~1.9 5715 24.8 47.9 18.1 35.9 2508 350 506 43.5 0.635 | w9.0:164~4 s9.0:70e~2 r9.0:61e~3 s6.0:56e~3 r6.0:63e~5 s4.0:46~4 s4.9:40~2 s5.4:43~2 s5.7:53e~3 r5.7:46~2 c5.7:48~1
4 mem-twin 72s~0.4 25323 30.3 46 22.9 34.1 573 221 112 0.000679 0.534 | w20.0:103 s20.0:32 s30.0:73e r30.0:66e s24.5:42 s27.1:54e~1 r27.1:50~1 s28.5:51e r28.5:60e~1 c27.1:53e~1 c25.3:46~1
5 mem-post 65s~0.1 16079 6.48 19.2 5.98 14.5 717 173 55.8 0.00104 0.0493 | w12.5:inf s12.5:9 s18.8:97e r18.8:94e s15.3:21 s16.9:70e r16.9:67e s16.1:35 c16.1:19
6 def-twin 96s~0.1 18144 23.4 42.9 18.2 37 747 263 181 29 0.0105 | w12.5:37~1 s12.5:63e r12.5:44 s18.8:48 s28.1:infe r28.1:58e s23.0:35 s25.4:38 s26.7:infe r26.7:115e c25.4:201e c23.8:79e c22.2:81e c20.8:60e c19.4:67e c18.1:43
7 def-post 88s~0.0 16078 7.75 33.5 7.3 22 740 188 40 14.2 0.0357 | w12.5:inf s12.5:10 s18.8:71e r18.8:84e s15.3:24 s16.9:72e r16.9:60e s16.1:20 c16.1:34
8 def-160e 87s~0.0 9265 25.1 34.8 20.1 28.8 1391 314 319 33.7 0.0154 | w9.0:41 s9.0:34 s13.5:49 s20.2:284e s16.5:63e r16.5:56e s14.9:48 s15.7:56e r15.7:53e c14.9:100e c13.9:80e c13.0:116e c12.1:69e c11.3:86e c10.6:80e c9.9:191e c9.3:35
9 mem-twin 57s~0.0 28474 30.9 44.6 23.2 33.5 502 209 98.9 0.000604 0.00548 | w20.0:96 s20.0:30 s30.0:73e r30.0:63e s24.5:36 s27.1:40 s28.5:44 c28.5:45
10 mem-post 69s~0.0 16645 5.98 16.3 5.52 12.1 668 162 57.8 0.000812 0.0149 | w12.5:inf s12.5:8 s18.8:64e r18.8:68e s15.3:8 s16.9:10 s17.8:35 c17.8:71e c16.6:16
11 zipf-twin 30s~0.0 878 11.2 44.6 6.54 34.1 4237 421 1230 66 0.0064
12 zipf-post 29s~0.0 600 6.23 35.5 5.81 34.8 1918 267 472 56.9 0
13 def-twin 75s~0.3 13133 21.2 31.2 16.5 24.1 911 297 243 28.1 0.623 | w12.5:29 s12.5:27 s18.8:59e r18.8:80e s15.3:143e r15.3:57e s13.8:101e s13.2:47~1 c13.1:31~1
14 def-post 93s~0.4 11770 7.67 37 7.16 26.1 860 207 57.3 14.9 0.797 | w12.5:inf s12.5:12 s18.8:100e r18.8:108e s15.3:75e r15.3:86e s13.8:56e~1 r13.8:78e~2 s13.2:75e~2 r13.2:66e~3 c12.6:74e~2 c11.7:37~1
15 def-160e 76s~0.3 11601 29.4 46.5 23.6 37.7 1176 304 254 30.4 0.252 | w9.0:45~1 s9.0:46 s13.5:60e r13.5:81e s11.0:41 s12.2:60e r12.2:63e s11.6:47 c11.6:46
16 mem-twin 77s~0.2 25279 28.5 43.3 21.6 32.5 558 218 117 0.000672 0.29 | w20.0:112 s20.0:30 s30.0:52e r30.0:68e s24.5:35 s27.1:43 s28.5:56e~1 r28.5:51e c27.1:54e c25.3:43
17 mem-post 67s~0.1 14529 6.1 11.3 5.58 10.2 773 175 66.1 0.0011 0.143 | w12.5:inf s12.5:11 s18.8:84e r18.8:80e s15.3:57e r15.3:76e s13.8:9 s14.6:10 c14.5:11
18 ledger-twin 30s~0.2 21642 29.1 46.5 22.5 34.5 648 234 142 43.3 0.218
19 ledger-post 33s~0.0 135 10.3 37 9.94 35.5 2723 594 619 99.3 0
20 def-base 98s~0.8 4942 21.6 42.1 15.7 31.5 2834 342 586 44.4 0.306 | w9.0:147~3 s9.0:63e~1 r9.0:63e~2 s6.0:49~1 s7.3:59e~1 r7.3:60e s6.6:54e r6.6:51e s6.3:58e r6.3:56e c6.0:63e c5.6:61e c5.3:87e c4.9:42
22 latency-twin 19s~0.0 1992 10.7 13.4 6.23 8.56 2924 329 890 81.3 0.00773
23 latency-post 24s~0.0 1992 6.41 7.67 5.98 7.16 1438 245 319 29.9 0.00331
```

## 21600c71, jobs side by side

The virtual CPUs waited 2,853 s for the host's, in 879 s. `lat`, `zipf` and `ledger` had 20 cores. One transaction of `link-25` failed outside the three phases shown.

```text
1 lat-twin 22s~4.8 1972 29.7 91.4 21.6 68.5 3417 410 568 41.7 9.02
0 gap1 43s~1.6 lsgs=0.512 ttfrs=6.23 heal 45.5/187 fail 31.8/570 outa 9.46/31.8 rebu 8.47/33.5 f0/65349 [0.51 s, on volume north/40 in phase failov]
2 lat-post 30s~1.2 1972 13.7 33.1 12.4 29.7 1613 309 172 20.6 5.11
4 lat-twin 19s~6.3 1971 62.6 113 45.5 86.1 3281 431 477 32.7 12.4
3 gap2 42s~2.4 lsgs=0.44 ttfrs=8.56 heal 16.8/60.2 fail 29.7/403 outa 44.2/96.1 rebu 103/506 f0/69313 [0.44 s, on volume north/4 in phase failove]
5 lat-post 26s~0.2 1972 6.48 17.3 6.04 15.7 1505 229 282 28.8 0.856
7 lat-twin 21s~4.9 1971 50.8 104 37 77.9 3332 435 503 44.2 11.5
6 gap3 38s~1.5 lsgs=0.925 ttfrs=6.48 heal 5.26/12.1 fail 5.05/354 outa 2.98/6.23 rebu 69.2/197 f0/65628 [0.92 s, on volume state/22 in phase south-]
8 lat-post 29s~2.1 1972 14.6 33.5 13.1 31.2 1669 313 183 23 5.15
47 tracing 5s~0.0 0,1,0.65,294; 6,2,1.09,268; 8,8,1.57,82; 500,0,4.82,182
9 rebuild1 69s~0.5 rc1 rpr=3.33 rrm=793 rscp=83.4 rlm=1561 ttfrs=16.7 heal 6.41/11.9 rebu 11.3/39.6 rest 7.83/16 f0/41666 FAIL[in phase rebuild, resy:793.3 of 950.7 Mb/s, beside 49.3 Mb/] FAIL[counter p99 in phase r:39.6 ms against 11.9 ms]
10 photos 62s~0.1 90.6,13.1,4.43; 696,2.21,0.00154; 78.8,16.3,4.43; 627,2.52,0.000872; 84.5,14.6,4.43; 631,2.44,0.00112
14 moves11 72s~0.0 pmlgm=39.9 pmmgm=14 pslgm=22.1 psmgm=11.1 f0/31507
18 together 30s~0.0 lsgs=0.638 f0/41230
11 rebuild2 62s~0.0 rc1 rpr=2.13 rrm=804 rscp=84.7 rlm=1551 ttfrs=16.4 heal 6.48/12.4 rebu 9.55/26.3 rest 6.67/13 f0/40791 FAIL[in phase rebuild, resy:804.1 of 949.9 Mb/s, beside 50.1 Mb/] FAIL[counter p99 in phase r:26.3 ms against 12.4 ms]
15 latency-70ms 33s~0.7 ttfrs=0.0525 faul 128/224 sick 136/231 rebu 23.2/62.6 f0/17289 [SITE_SLOW]
13 rebuild3 66s~2.1 rc1 rpr=8.93 rrm=644 rscp=67.7 rlm=1552 ttfrs=20.5 heal 14.1/34.5 rebu 37.7/122 rest 6.61/13.7 f0/45346 FAIL[in phase rebuild, resy:643.8 of 951.5 Mb/s, beside 48.5 Mb/] FAIL[counter p99 in phase r:122.0 ms against 13.7 ms]
12 restore-text 87s~1.5 26,110.3,60.1,1.10; 209,24.6,1.3,0.08; 28,156.9,2.0,1.17
16 latency-1000ms 54s~1.1 ttfrs=16.7 faul 32.2/2693!5/5680 sick 2.59/13.4 rebu 15.2/88.7 f5/26861 [S_STORAGE, COMMIT_LOGS_DEGR]
20 slow-network 34s~1.6 bpr=0.951 base 20.3/59 bypa 11.7/56.1 f0/8646 [2.09 s]
17 link-25 55s~1.0 ttfrs=18.9 faul 33.1/inf!402/5657 sick 10.8/48.3 rebu 7.16/62.6 f403/28050 [S_LINK, COMMIT_LOGS_DEGRADE]
24 reports1 21s~0.5 87,53,8,25; 77,44,8,25; 74,47,8,31; 77,49,8,30; 105,54,8,42
21 slow-event-loop 35s~1.0 bpr=0.192 base 18.4/63.9 bypa 6.23/12.2 f0/8612 [2.35 s]
19 functions 59s~2.1 474,18.8,28.8,47.2,0.000,0; 444,39.8,58.2,86.4,0.000,0; 286,21.7,43.0,200.4,0.172,0; 442,18.9,25.1,78.1,0.067,0; 475,6.3,7.1,10.1,0.000,0; 470,14.3,15.0,16.8,0.000,0; 477,9.9,25.8,76.4,0.080,0; 490,14.8,15.9,37.8,0.025,0; 482,7.1,18.7,34.6,0.000,0; 426,43.1,57.8,83.3,0.000,0; 213,29.9,61.4,375.7,0.192,0; 219,38.5,55.4,155.8,0.064,0
26 stock 19s~3.1 39,295.7,1171.2,2227.5,5.860,0; 571,32.5,46.6,90.1,0.002,0; 685,27.5,41.1,73.8,0.000,0
44 throughput-70 49s~1.3 ttfrs=12.7 faul 30.9/inf!70/5671 sick 17.3/62.6 rebu 23.9/104 f70/24607 [S_STORAGE, COMMIT_LOGS_DEGR]
33 throughput-10 54s~1.2 ttfrs=16.8 faul 32.8/inf!399/5665 sick 16.8/65.8 rebu 16.2/106 f399/26917 [S_STORAGE, COMMIT_LOGS_DEGR]
25 example 54s~2.7 110; 93; 258
22 zipf-twin 30s~3.3 241 21.4 45.5 14.2 30.6 14827 858 2877 299 8.17
34 witness-then-site 41s~1.6 lsgs=0.744 f0/58472
23 zipf-post 32s~0.3 439 6.23 19.9 5.81 19.5 2011 273 493 52.7 0
27 restore-images 40s~0.7 69,49.1,12.8,1.04; 349,13.7,1.3,0.25; 50,77.4,1.4,1.06
35 reports4 66s~0.4 528,218,8,91; 493,184,8,78; 477,188,8,83; 482,179,8,90; 439,172,8,75
28 cores 47s~0.0 7183,4898; 21499,0
29 cores 52s~0.0 7261,6016; 25112,21074
30 cores 61s~0.6 8618,4898; 25208,17452
42 site-then-witness 36s~3.6 lsgs=0.815 f0/49856
31 ledger-twin 48s~5.3 45.7 19.5 42.5 12.9 32.2 40073 1533 8394 396 6.48
43 witness-and-link 30s~2.5 lsgs=0.809 f0/40636
32 ledger-post 33s~0.8 48 11.2 31.2 10.2 30.6 4097 1181 1111 140 2.72
52 slow-network 32s~1.2 rc1 bpr=1.85 base 10.3/25.1 bypa 11.4/46.5 f0/8698 [2.29 s] FAIL[counter p99 is back wi:46.5 ms, against 25.1 ms when health]
46 splits 29s~1.2 idm=4410 lsgs=0.209 pdm=4519 sds=3.52 slm=14 slgm=209 slm=14.7 f0/6067
45 link-90 57s~1.2 ttfrs=18.8 faul 49.3/1791!5/5658 sick 5.98/30 rebu 12/61.4 f5/27982 [S_LINK, COMMIT_LOGS_DEGRADE]
53 slow-event-loop 35s~1.6 bpr=0.545 base 12.5/34.8 bypa 8.31/19 f0/8579 [2.41 s]
36 continuous 76s~1.7 1700,57,46; 9.6,32.2,2.61,8.5,36.6,2.72,2.6,3.8
54 restarts 57s~1.8 lsgs=0.619 f0/93912
```

## 1a87ede7, a trial of the script on a quiet host

This commit precedes the last changes to admission and batching, so the manual omits these runs. They have the only latencies of the old versions: a median commit of 6.5 ms, against 12.1 for 160e5a6 and 12.4 for `baseline`.
The virtual CPUs waited 2 s for the host's, in 159 s. `lat` had 20 cores, and no `--quick`.

```text
61 lat-base 16s~0.0 1972 17.2 24.1 12.4 18.2 4905 316 918 63.9 0.0452
60 lat-160e 19s~0.0 1972 16.7 23.2 12.1 17.5 4058 322 803 66.6 0.0584
0 gap1 40s~0.0 lsgs=0.569 ttfrs=6.37 heal 7.67/63.2 fail 4.35/379 outa 2.59/5.64 rebu 11.9/96.1 f0/64787 [0.57 s, on volume south/23 in phase south-]
1 lat-twin 20s~0.0 1972 11.1 15.2 6.54 10.4 3243 324 755 52 0.0309
2 lat-post 45s~0.0 1972 6.48 8.31 6.1 7.67 1453 212 288 29.5 0.011
9 rebuild1 62s~0.0 rc1 rpr=1.82 rrm=793 rscp=83.4 rlm=1559 ttfrs=16.7 heal 6.35/11.5 rebu 9.09/21 rest 6.81/13.3 f0/41679 FAIL[in phase rebuild, resy:793.5 of 951.2 Mb/s, beside 48.8 Mb/] FAIL[counter p99 in phase r:21.0 ms against 11.5 ms]
22 reports1 21s~0.0 77,51,8,25; 56,45,8,26; 54,45,8,25; 55,42,8,26; 57,49,8,27
23 example 29s~0.0 277; 286; 234
19 moves11 59s~0.0 rc-15 ended at the deadline
```
