# IS4: one overloaded key gets other commits refused

Open. Model-written. Found by a model-written tester of 0.3.0.

**Symptom.** Beside 400 adds a second to one sequence number, which serves about 200, up to 58% of the commits of other keyspaces were refused.

**Cause.** A request leaves its window once three later ones in a row have overtaken it. The key's own successes interrupted that run, and the window kept the key's latency near 100 ms, which is too short to be overtaken.

**A fix that works only in the simulator, and was not kept.** A commit that starts behind another for one of its keys takes no room in the window, if the latest three commits of other keys met no backlog. Only its keys' limits then apply to it.
In an overload of the CPUs, disks or link, those other commits are slow too, and nothing changes.

| Attempt | Result in the simulator |
|---|---|
| Omit contended commits from the run of three | The other commits still waited for 190 ms. |
| Release contended commits at their start | 70% of the others were fast. The key's late commits had put a limit on their owner's node, which other volumes share. |
| Count any quick commit that started alone as evidence | `SurgeTest` with one key failed 5 transactions after the surge: the first commit of a burst always starts alone. |
| Count only commits that share no key at their start or end | 800 of 800 other commits take under 50 ms, against 143. The key serves 210 a second, against 213. |

On real processes the script failed in four of four runs with it, and in one of one without. Three CPUs did not suffice: even reads took 40 to 120 ms, and half of the key's commits timed out in both versions.
With the change, one run refused none of the other commits at 20 a second and another refused 38%, against 43% without. It also makes the key's commits wait for 0.5 s instead of being refused at once, which holds more connections.

**Test.** `tests/known_issues/hot_key_refuses_other_commits.py`.
