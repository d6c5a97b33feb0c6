# Against PostgreSQL on four machines

## Question

[On one machine](commit-path-against-postgresql.md), all four copies share one device, which halves Twinstore's rate and takes a tenth of PostgreSQL's. What is the ratio when each copy has its own device?
Four copies need four machines, and the generators two more.

## Result

**Incomplete: one run of Twinstore and two of PostgreSQL, instead of three each.** The order was PostgreSQL, Twinstore, PostgreSQL. [docs/scale.md](../../docs/scale.md#against-postgresql) has the setup and the commands; the programs were 5786da36's.
The script gave the witness's machine nothing to do during PostgreSQL's turn, so it started the next witness at once. We infer that this learned of the former cluster, because the new controllers then refused a first start.
The generators waited for that cluster and missed the third round. No time was left to repeat it.

Each cell has the committed rate, and the slower generator's p50 / p99 in ms. No answer was wrong.

| Offered tx/s | Twinstore | PostgreSQL, first | PostgreSQL, second |
|---|---|---|---|
| 1,000 | All; 24 / 44 | All; 11 / 48 | All; 11 / 29 |
| 2,000 | All; 29 / 49 | All; 19 / 41 | All; 11 / 29 |
| 4,000 | All; 53 / 115 | All; 30 / 78 | All; 13 / 70 |
| 6,000 | All; 65 / 128 | 5,850 | All; 20 / 226 |
| 8,000 | All; 84 / 191 | 6,200 | 7,400 |
| 10,000 | All; 97 / 182 | 6,000 | 8,000 |
| 13,000 | 11,300 | 6,200 | 8,000 |
| 16,000 | 15,300 | 6,300 | 8,000 |
| 20,000 | 16,800 | 6,300 | 8,700 |

- **With p99 under 50 ms the ratio is 1.0, so the gate of 1.8 is missed.** The steps double there, so a ratio between 0.5 and 2 could hide in them. The highest committed rates differ by 1.9 to 2.7 times.
- PostgreSQL's primary is its limit: in the first run it used 5.1 of 8 cores, with 1.4 idle and the rest in the tunnels. Its standbys idle. No other pool size was tried.
- Twinstore's owners are on two machines, of which the one examined had 0.9 cores idle at the highest rate. A round trip inside a site takes over 2 ms here, and a commit has more of them than PostgreSQL's.
- The devices were no limit: 140 MB/s each for Twinstore, and 20 for PostgreSQL.

## Discarded attempts

| Attempt | What happened |
|---|---|
| Twinstore with owners in both sites, as a pilot | 15,800 tx/s at most, and a p99 of 105 ms at 4,000. One generator lost a third of its time to the hypervisor, and its machine was replaced. |
| Three base backups at once | One failed, because another's checkpoint had removed its WAL. The primary now keeps 512 MB. |
| Two runs of PostgreSQL that began before `finish-preload` had ended | About 570 tx/s, until its `analyze`. Prewriting the WAL takes 70 s here. |
