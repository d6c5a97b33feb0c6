# The site gap and the idle loop

**Problem.** The loss of a site stopped service for 0.6 to 0.97 s on 48 machines, against a goal of 0.5 s. An idle event loop there was 11% busy. Both follow from the heartbeat interval and the lease.

## Timeline

`SIGSTOP` of North with the commit log, before the changes below: 12 nodes, 4,095 volumes, 1,000 tx/s, on a shared machine at a load average of 68. Times are from temporary log lines, in ms after the fault command returned, in two runs.

| Step | Ends at |
|---|---|
| Clients resend to South (from their timers; not logged) | 250 to 290 |
| Site timeout and the controller's tick | 290; 307 |
| Planning | 299; 316 |
| etcd commit, with compression | 317; 349 |
| Map received by the last node | 336; 373 |
| Map decoded and applied | 364; 431 |
| Former owners' leases expire, in parallel | by 400 |
| Commit logs serve, which needs no lease | 422; 482 |
| Volumes' epochs have started | 438; 490 |
| Barrier passed | 451; 509 |
| Longest gap of a volume | 562; 606 |

The lease wait already overlapped detection and the commit, but the epoch start followed it, at the next 20 ms tick.

## Changes

Each alone, in simulated time, as the mean of the eight seeds of `SiteGapTest` with 10 ms syncs. The simulator charges no CPU time, so it shows little of the third.

| Change | First write after the failure |
|---|---|
| None | 418 ms |
| Start the epoch during the lease wait | 407 ms |
| A timer at the lease's expiry | 417 ms |
| Plan during the second half of the site timeout, commit at its end, and start no routine revision meanwhile | 419 ms; the decision comes 3 ms earlier |
| All three | 402 ms |

Planning 4,096 volumes took 9 to 28 ms in the lab, and now precedes the timeout. Nodes also decode the update on an arena: parsing and freeing it was 8% of a second's samples around a failover. That gain was not measured.

An early epoch start is safe only if every member was a member of each earlier configuration. Recovery needs no evidence from before the highest entry that it finds, so a new member, which granted the former owner nothing, could otherwise serve
during that owner's lease. The first test of this passed with the wait removed, because the lease had ended before the decision. It now cuts the reports first.

Alternating runs with 12 nodes, 1,020 volumes and 2,000 tx/s, at a load average of 40 to 65. The second column is the same build with the three changes off.

| `0ede9cc` | Commit log | With the changes |
|---|---|---|
| 0.70; 0.49; 0.44 s | 0.44; 0.41; 0.44 s | 0.49; 0.41; 0.42 s |

**The lab shows no gain beyond its noise.** There the map arrives at about 0.3 s and the lease sets the gap. The changes matter where the map arrives later and syncs are slower, which was not measured.
At a load average over 100 an earlier build with the commit log took 1.4 to 3.9 s at 2,000 tx/s, because South could not work off the backlog; `0ede9cc` took 0.69 s in one run. That was not repeated on the final build.

Not built:

- *A site timeout of 250 ms.* One retransmission timeout plus one heartbeat interval is 254 ms.
- *A lease of 300 ms.* Reads would wait whenever a member pauses for 170 ms, and a node with 100 ms of delay each way could hold no lease.
- *Send the prepared revision to the nodes in advance.* It would save about 4 ms of decoding, since the rows must still be copied at the commit.

## Idle cost

A profile of 48 idle nodes with 4,095 volumes, each loop 5 to 9% busy. Wall and CPU times varied by half with the machine's load, so these are shares of the loop's samples, in two alternating runs.

| | Before | After |
|---|---|---|
| Sending, receiving and waiting for heartbeats and reports | 75; 80% | 87; 86% |
| Ticks and reports of copies | 11.7; 8.4% | 1.2; 1.7% |

In-sync members, and owners without an event for a second, now get every tenth tick. That removes about 9% of the idle cost. Relative to the standby controllers of the same run, a node's CPU time fell from 1.04 and 1.10 to 1.00 in both runs.

The rest is 1,880 heartbeats a second, and it stays:

- *Half as many heartbeats.* A holder survives a pause of 0.9 leases minus two intervals, and a failover waits one lease. With the two ends alternating at 100 ms, one of the two worsens by 50 ms. Counting the lease from the grant's sending only moves the cost between them.
- *Heartbeats only between nodes that share a volume.* With 4,096 volumes nearly all pairs do, and admission needs every node's load.
- *All nodes send at the same wall-clock instant.* Built and measured: wake-ups fell from 998 and 613 to 379 and 442 a second, and the loop from 7.9 and 6.3% to 5.3 and 5.6%. Not kept: it saves 1 to 2% of a core, and
  repair pacing and slow-node detection would then measure round trips inside a burst.
- *Fewer reports to standby controllers.* All reports are a tenth of a node's messages, and the standbys relay them.
- *A cheaper status.* The active controller's loop is 7 to 11% busy, and status about a tenth of that.

## `drill site-failover` on 1e07f7d (moved from the manual on 2027-01-08)

Measured on commit `1e07f7d` at 2,000 counter transactions and 2,000 lookups a second, with 8 nodes on one machine of 8 AMD EPYC virtual cores and 1% steal.
The data scale is 1/300,000, the compression 6,000 and the link 200 Mb/s. Each scenario ran once, and all 14 passed.

```sh
twinstore-lab drill site-failover --disk-mode modelled --data-mb 100 --phase-duration 5 --link-rtt-ms 4 --log-retention-mib 128 --copies-per-site 1
```

| Scenario | Longest gap, 1 copy per site | 2 copies | Full redundancy, 1 copy | 2 copies |
|---|---|---|---|---|
| `kill` | 0.57 s | 0.48 s | 14 s | 25 s |
| `power-loss` | 0.59 s | 0.51 s | 15 s | 24 s |
| `disk-failure` | 0.55 s | 0.58 s | 13 s | 24 s |
| `link-cut` | 0.72 s | 0.68 s | 13 s | 20 s |
| `empty-disks` | 0.53 s | 0.61 s | 20 s | 55 s |
| `group-loss` | 0.48 s | 0.46 s | 14 s | 34 s |
| `paused-owner` | 0.50 s | 0.51 s | 14 s | 25 s |

[scale.md](../../docs/scale.md) measures the full topology on separate machines. On one machine, `--full-topology` needs 32 cores at this load. It fails the gap and success bounds
if the machine loses a tenth of its CPU to other tenants, or when `--cpus` leaves the load generator no cores of its own.
