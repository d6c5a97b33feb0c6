# The new commit path against 160e5a6 and PostgreSQL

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
  160e5a6 did the same. The servers used 12 of their 20 cores at that rate. We suspect flushes and compactions on the one device that all 24 disk directories share, but did not measure it.
- **This machine was slower than earlier ones,** on which 160e5a6 passed 13,300 to 14,200 tx/s in steps of 6 s, and 12,500 for 60 s.
- **PostgreSQL's realistic figure is no basis for a ratio.** It used 2 cores, and failed on stalls of 50 to 400 ms at any higher rate, probably the checkpoint's writes to the shared device.
  On another machine it passed 5,000 tx/s for 30 s on 8 cores, with a p99 of 19 ms. The case needs a device for each copy, or PostgreSQL's writeback tuned.
- **The generator and the link cost 540 us a transaction here** at 13,500 tx/s, against 126 us at 15,000 when confined to three cores of another machine. Spread over twelve cores they wake more often, and batch less.
  At that cost they fill their cores at 22,000 tx/s, so they may have limited the highest steps. That they sustain 40,000 tx/s is not shown. Sharing the cores was not compared with separate ones.
