# The drills of partial and second failures, on new seeds

Model-written. The code is 64bc1843 with the [changes for shared CPUs](../decisions/shared-cpu-overload.md), without LTO. Each scenario ran once with its defaults, on eight CPUs of a machine that other work loaded. Seeds are 10,300,401 to 10,300,423. **Every history was valid.**

```sh
twinstore-lab drill DRILL --scenario SCENARIO --seed SEED
```

| Gate | Scenarios | Result |
|---|---|---|
| 99.9% succeed from 10 s after a site turns sick, and status names the cause | `sick-site`: latencies of 70, 120, 220 and 1,000 ms; throughputs of 150, 70 and 10%; 25, 75 and 100% of the disks failed; link rates of 130, 90, 60, 25, 3 and 0% | All 16 pass. Seven other levels were not run. |
| With one site down, no volume stops for over 5 s | `second-failure`: `outage-node`, `outage-group` | Pass: gaps of 0.54 and 0.43 s |
| The same for a controller | `controller-loss`: `witness-then-site`, `site-then-witness` | Gaps of 0.96 and 3.27 s. **The second fails its 99%,** with 92.5%. Its 2,000 tx/s already failed 8% before the first fault, beside a build. |
| After the loss of four disks, failures are at most 3% plus twice the share that needs a lost volume | `second-failure`: `log-disks`, `log-disks-hung`, `volume-disks` | Pass: 0, 0 and 3.3% fail, where 0, 0 and 4.4% need one |

A first attempt gave each drill four CPUs, and **three of six scenarios failed**: `outage-node` (97.6%), `outage-group` (90.5%, and a gap of 9.75 s) and `link-130` (99.6%).
Their medians before any fault were 67 to 1,156 ms, and the generator fell behind, so the series was restarted on eight CPUs with other seeds.
