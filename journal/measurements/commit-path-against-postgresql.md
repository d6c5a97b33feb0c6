# The commit path against PostgreSQL and 160e5a6

## 82cccc86, on one disk and in memory

82cccc86, which has [the flushes in turn and the recorded profile](../decisions/commit-stalls.md), and PostgreSQL 18.6 ran alternately three times, PostgreSQL first, on one virtual machine with 32 AMD EPYC cores and one virtual disk.
Each run measured the disk and then memory. Cells list the three runs in order, and none was discarded. No answer was wrong.

```sh
SYSTEMS=twinstore bench/compare defaults --confirm-s 20     # and memory; and SYSTEMS=postgresql
```

The method differs from the comparison below in two ways. **The warm-up on the disk grew from 5 to 20 s for both systems**; in memory it is 5 s. PostgreSQL had the driver's default of 192 connections, not 256.

**The host was overloaded in four of the six runs.** Only Twinstore's first run and PostgreSQL's second, which followed it directly and are in bold, had under one core of steal in every step.

| Both cases of a run | Twinstore | PostgreSQL |
|---|---|---|
| Time that the virtual CPUs waited for the host's, s | **3.6**; 264; 138 | 537; **1.4**; 353 |

| On the disk | Twinstore | PostgreSQL |
|---|---|---|
| Highest tx/s with p99 under 50 ms for 20 s | **14,119**; 1,302; 9,502 | 7,147; **16,079**; 6,400 |
| p50 there, ms | **21**; 11; 20 | 13; **7.5**; 15 |
| p99 there, ms | **28**; 23; 42 | 37; **13**; 46 |
| CPU per transaction there, us | **886**; 4,010; 1,151 | 1,049; **716**; 1,061 |
| The generator's and the link's, us | **522**; 1,575; 618 | 308; **222**; 312 |
| Device KB per transaction | **30.3**; 71.7; 30.5 | 14.5; **14.2**; 14.9 |
| Steal there, cores | **0.02**; 1.0; 1.5 | 6.5; **0.01**; 7.4 |
| Failed confirmations | **2**; 0; 10 | 0; **0**; 10 |
| Highest passing step of 5 s, tx/s | **16,141**; 1,282; 18,705 | 7,165; **16,083**; 12,568 |
| CPU per transaction there, us | **785**; 4,658; 702 | 1,070; **720**; 797 |
| Steal there, cores | **0.07**; 5.4; 0.02 | 8.3; **0.01**; 0.01 |

| In `/dev/shm`, without real syncs for either system | Twinstore | PostgreSQL |
|---|---|---|
| Highest tx/s with p99 under 50 ms for 20 s | **27,976**; 15,486; 19,029 | 11,880; **17,812**; 11,818 |
| p50 there, ms | **29**; 20; 23 | 5.3; **7.0**; 5.5 |
| p99 there, ms | **43**; 25; 44 | 7.2; **43**; 38 |
| CPU per transaction there, us | **504**; 756; 669 | 800; **644**; 845 |
| The generator's and the link's, us | **314**; 480; 409 | 277; **201**; 275 |
| Steal there, cores | **0.01**; 0.01; 0.8 | 0.02; **0.01**; 1.3 |
| Failed confirmations | **1**; 0; 0 | 0; **0**; 0 |
| Highest passing step of 5 s, tx/s | **29,986**; 15,491; 19,025 | 11,911; **17,807**; 11,813 |
| CPU per transaction there, us | **466**; 772; 673 | 874; **659**; 859 |
| Steal there, cores | **0.01**; 0.03; 0.3 | 3.8; **0.01**; 0.05 |

| Twinstore against PostgreSQL | Gate | Target | Disk: undisturbed; medians | Memory: undisturbed; medians |
|---|---|---|---|---|
| Ratio of the rates | 1.8 | 2.5 | **0.88**; 1.33 | 1.57; 1.60 |
| Twinstore's CPU per transaction, us | 600 | 400 | **886**; 1,151 | 504; 669 |

**The gate and the target are missed.** The gate applies to the disk. In memory the rate misses it too, and the CPU meets it in one run of three.

- **The manual states 0.9, not the medians' 1.3.** Both medians on the disk are runs with steal, so their ratio measures the host. The undisturbed ratio has one run on each side, and no range.
- **No gain on the disk is shown.** 14,119 tx/s at 886 us is within the search's 7% of bb15d4e's quiet run below, 13,496 at 907 us, on another machine and with a shorter warm-up.
- **The device halves Twinstore's rate, and takes a tenth of PostgreSQL's,** in the undisturbed runs. Twinstore wrote 430 MB/s there and used 12.5 of its 20 cores; PostgreSQL wrote 230 MB/s.
- **In memory, latency rises gradually with the rate:** p99 was 51 ms at 30,000 tx/s, 65 at 33,200 and 82 at 36,700. At the confirmed rate the twelve nodes used 14 cores, and the generator and the link 9 of their 12.
- **The search never raises a bound that steal has lowered.** That is why three runs in memory confirmed a low rate with under one core of steal. On the disk, Twinstore's second run failed 12,500 tx/s twice with under one core,
  at 53 and 55 ms, and then every rate down to 1,344 with 6 to 11. Its third passed 18,705 for 5 s and failed that confirmation without steal, and nine more with 1 to 8 cores.
- **Twinstore may tolerate steal worse.** With 6 to 8 cores withheld, PostgreSQL passed 6,400 to 7,200 tx/s, and Twinstore failed at 1,344 to 8,333. These are different minutes, not a controlled comparison.

## bb15d4e against 160e5a6

160e5a6 and bb15d4e, which has the partner commit but no ThinLTO, ran alternately three times on one virtual machine with 32 AMD EPYC cores and one virtual disk. PostgreSQL 18.6 ran between them, with 256 connections in the plain case.
All used bb15d4e's generator. Cells list the three runs in order. No answer was wrong.

```sh
SYSTEMS=twinstore bench/compare defaults --confirm-s 20 --bin BUILD --generator-bin NEW_BUILD     # and postgresql; and realistic, without --confirm-s
```

| Plain case | 160e5a6 | bb15d4e | PostgreSQL |
|---|---|---|---|
| Highest tx/s with p99 under 50 ms for 20 s | 10,781; 7,025; 8,801 | 7,339; 13,496; 12,234 | 12,947; 13,817; 13,498 |
| Highest passing step of 5 s | 13,194; 10,457; 13,169 | 7,323; 21,707; 16,032 | 13,880; 13,898; 13,402 |
| CPU per transaction at the confirmed rate, us | 1,305; 1,691; 1,444 | 1,496; 907; 998 | 854; 857; 838 |
| p50 there, ms | 30; 23; 25 | 22; 21; 22 | 7.4; 8.2; 7.4 |
| Steal there, cores | 0.3; 0.06; 0.03 | **3.0**; 0.02; 0.6 | 0.08; 0.4; 0.06 |

| Realistic case | 160e5a6 | bb15d4e | PostgreSQL |
|---|---|---|---|
| Highest tx/s with p99 under 50 ms for 60 s | 4,580; 4,013; 4,399 | 5,712; 5,291; no time for a third | 576; 779; 699 |
| CPU per transaction and its lookup, us | 3,092; 3,265; 3,109 | 2,191; 2,282 | 2,742; 2,717; 2,827 |
| p50, ms | 30; 28; 29 | 25; 23 | 10; 14; 14 |

**The gate of 1.8 times PostgreSQL is missed:** the medians give 0.9, against 0.65 for 160e5a6 on this machine. The ranges of the two builds overlap, through the run with 3 cores of steal.

- **Stalls, not CPU, set the confirmed rates.** In its second run bb15d4e passed 21,707 tx/s for 5 s. It then failed seven confirmations, down to 14,450 tx/s, each with a p99 of 99 ms or more, and passed 13,505 with 29 ms.
  160e5a6 did the same. The servers used 12 of their 20 cores at that rate. We suspected flushes and compactions on the one device that all 24 disk directories share. [The device was the cause](../decisions/commit-stalls.md), but the flushes were not.
- **This machine was slower than earlier ones,** on which 160e5a6 passed 13,300 to 14,200 tx/s in steps of 6 s, and 12,500 for 60 s.
- **PostgreSQL's realistic figure is no basis for a ratio.** It used 2 cores, and failed on stalls of 50 to 400 ms at any higher rate, probably the checkpoint's writes to the shared device.
  On another machine it passed 5,000 tx/s for 30 s on 8 cores, with a p99 of 19 ms. The case needs a device for each copy, or PostgreSQL's writeback tuned.
- **The generator and the link cost 540 us a transaction here** at 13,500 tx/s, against 126 us at 15,000 when confined to three cores of another machine. Spread over twelve cores they wake more often, and batch less.
  At that cost they fill their cores at 22,000 tx/s, so they may have limited the highest steps. That they sustain 40,000 tx/s is not shown. Sharing the cores was not compared with separate ones.
