# The commit log on one machine

The commit log was to give 2.5 times PostgreSQL's rate with default settings. It gives about 1.0. [docs/performance.md](../../docs/performance.md) has the method.
All runs used a 32-core virtual machine whose host stole between 0 and 17 cores. "Steal" is in cores, and latencies are p50 / p99 in ms.
The 60 s steps were a bisection with one step for each fresh cluster, alternating with PostgreSQL, so each rate ran once. `0ede9cc` had no 60 s step.

## Uniform keys, default settings

| Build | Step | Latency | CPU, us | Steal |
|---|---|---|---|---|
| `7106247` | 11,200; 12,522; 14,000 for 60 s | 23 / 32; 23 / 33; 29 / 118 | 1,167; 1,064; 994 | 0.1; 0; 1.3 |
| PostgreSQL | The same | 7.3 / 10; 7.3 / 9.9; 7.2 / 58 | 794; 757; 790 | 0 |
| `9c1c2aa` | 13,000 for 4 s | 25 / 38; 25 / 36; 25 / 39 | 1,018 | Under 0.4 |
| | 16,000 | 31 / 60; 30 / 93; 29 / 46 | 890 | Under 0.4 |
| | 19,000 | 7% dropped; 36 / 98; 3% dropped | 785 to 825 | Under 0.3 |
| `df93b7b`, the data lane on its own thread | 13,000 | 31 / 48; 34 / 58; 30 / 55 | 1,170 to 1,215 | 1.6; 2.4; 0.2 |
| | 16,000 | 49 / 144; 51 / 127; 37 / 103 | 980 to 1,006 | 2.8; 1.9; 0.8 |
| `0ede9cc` | 15,000 for 15 s | 65 / 155 | 884 | 7.7 |
| `a472998` | The same | 4% dropped | 879 | 9.4 |

`0ede9cc` had earlier reached 18,800 to 21,400 tx/s in 6 s steps, in a separate run. The only side-by-side search was void: steal of 7 to 17 cores left
9,400 tx/s for it and under 600 for `a472998`. The commit log therefore shows no gain here, and may be a loss.

## Profile

`c1601e2` at 15,000 tx/s under 4 cores of steal, in percent of the nodes' CPU:

- Event loops 75: `send` 20 (9 of it waking the receiver), libraries without symbols such as TLS 12, peer message handlers 13, HTTP and the API 5, `memmove` 2.5, timers 1.5, `epoll_ctl` 1.4.
- Other threads 25: compaction 6, memtable writes 6, log writes 5, flushes 3.

At 20,000 tx/s the 12 loops used 11.5 cores, and about 6 of the 20 cores were idle. At 2,000 tx/s they used 5, and at 100 tx/s one; controllers and etcd used 0.6 to 0.9 throughout.
Storage was the expected cost, and is the smaller part.

## Against 0ede9cc

| Case | `0ede9cc` | With the commit log | Build |
|---|---|---|---|
| Zipf, tx/s | 1,012; 1,045; 1,197 (steal 0.1 to 1.2) | 1,779; 1,779; 1,973 (under 0.4) | `35d069a` |
| Ledger, tx/s | 8,284; 14,000; 11,383 (steal 2.6 to 5) | 14,084; 15,874; under 4,900 (2.7; 1.2; 8) | `35d069a` |
| Two copies, tx/s | Not run | 11,243; 15,519; 5,117 (steal 4.3; 3.3; 5.2), against PostgreSQL's 17,036; 15,104; 11,478 (0.9; 1.0; 5.8) | `35d069a` |
| Photo puts, MB/s | 201; 205; 214; and 154 under steal | 118; 131; 120; and 113 on `fb9e0bd` | `7106247` |
| Device bytes per photo byte | 5.7 | 12.8 to 13.5 | `7106247` |
| Hard disks at 1,000 tx/s | 60 / 357; 55 / 268; 53 / 178; none failed | Half failed, in three runs of three | `fb9e0bd`, `7106247` |
| Hard disks at 2,000 tx/s | 63 / 107; 58 / 97; 59 / 99; none failed | p50 59 to 60; 2.0, 3.9 and 4.5% failed | The same |
| Median and worst planned move, ms; one run | 9; 12 | 11; 27 | `fb9e0bd` |

Several searches hit a time limit; their figure is the highest rate that had passed. Most photo and hard-disk runs of the two builds were in separate sessions, without steal.
Two more log copies would explain 7.7 device bytes per photo byte; the rest is unexplained. The hard disks' failures follow the preload, which suggests a backlog of lazily written
entries or of compaction; that was not checked. A first search with conditional writes gave Twinstore 18 tx/s, and PostgreSQL's retries collapsed at 62 tx/s.
