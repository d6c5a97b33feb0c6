# Rebuilding at the link's rate

## Problem

On 48 machines with a 10 Gb/s link, an empty site took 678 s for 81 GB that plain TCP copies in 63 s. [resync-pacing.md](resync-pacing.md) describes the pacers of that
version (`0ede9cc`). They were tuned at 200 Mb/s on one quiet machine.

A quarter of the registry reproduces it: 6 virtual machines a site with 4 cores and 12 disk directories each, 1,024 volumes, 2.5 Gb/s with a 4 ms round trip, and 500 tx/s with as many
lookups. [bench/machines](../bench/machines) has the scripts. Figures here are single runs on that slice unless stated, and the machines' speed varies by up to a factor of 2.

| `0ede9cc` | Result |
|---|---|
| Control: 6 plain TCP streams into synced files | 325 MB/s, so 47 s for 15.3 GB |
| The control at 85% of the link, beside the load | Counter p50 from 25 to 29 ms, p99 from 80 to 92 ms |
| Empty North, 15.3 GB of photos | 276 s. The link carried 146 MB/s at first, and 8 to 38 MB/s in the second half. Estimates ranged from 0 to 7,306 s. |
| A third of North's disks fail | Unfinished after 150 s, at 19 to 87 MB/s |
| 10 s outage | 26 s, of which the last 12 s moved under 1 MB/s for the copies of one node, with the limit `node-load` |
| 40 s link cut | About 4 s |

### Why some repairs never seemed to end

| Symptom | Cause |
|---|---|
| A few volumes keep three copies for 40 s and more after an outage; a rebuild is unfinished minutes after the load | No protocol fault was found. One node's delay stayed above an absolute target of 1 or 2 ms without any repair, so its budget fell to the minimum share and stayed there. Every volume with a copy on that node then waited. On one machine, a scan flood with wiped disks finished 10 s after the load, and 30 s after it with 20% pauses and 2 ms of jitter; 200 s was not reproduced. |
| After a cut and a power loss, no copy caught up for 27 s | Idle connections outlived their peers' processes, so each node lost its first reply to each peer, at 5 s a loss. Peer connections now use TCP keepalive. |
