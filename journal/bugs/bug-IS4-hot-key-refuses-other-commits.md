# IS4: one overloaded key gets other commits refused

Model-written. Found by a model-written tester of 0.3.0.

**Symptom.** Beside 400 adds a second to one sequence number, which serves about 200, up to 58% of the commits of other keyspaces were refused.

**Cause.** The counter window inferred from the order of replies whether a commit waited for something of its own. The key's own successes interrupted that evidence, so its lock waits passed for a backlog, and its commits filled the window.

**Fix.** An owner's vote says how long the attempt waited for locks, and the coordinator passes the sum to the entry node.

- The window subtracts that wait from the commit's latency. A backlog of the CPUs, disks or link still shows in the rest.
- A wait over 50 ms marks the commit's keys as contended. Such a key admits only as many commits as keep the wait near 50 ms. The others wait before their start, where they hold neither a slot nor their other keys.
- A late commit with a contended key puts no limit on its owners' nodes.

The key's waiters still count in the counters' baseline. Otherwise batch work that lengthens the lock period could overload the key, and would then never yield.

**What failed.** A hedge waits for the locks of its own first send. Reporting that wait marked keys as contended that were not, so a commit that finds its stored outcome reports none.
An earlier fix inferred more: a commit that started behind another for its key took no slot, if the latest three other commits were fast.

| Attempt | Result in the simulator |
|---|---|
| Omit contended commits from the run of three overtakers | The other commits still waited for 190 ms. |
| Release contended commits at their start | 70% of the others were fast. The key's late commits had put a limit on their owner's node. |
| Count any quick commit that started alone as evidence | `SurgeTest` with one key failed 5 transactions: the first commit of a burst always starts alone. |
| Count only commits that share no key at their start or end | All others were fast, but the script failed four of four runs on three starved CPUs. |

**Result.** In the script, 44, 48 and 0% of the other commits failed before, at its three rates. Afterwards none failed in four runs, and their median was 7 to 12 ms.
In one pair of runs on a loaded machine, the key itself served 146 to 165 a second before, and 122 to 144 after. In the simulator it keeps its full rate.

**Cost.** The key's surplus waits for up to three quarters of its timeout before it is refused, and holds a connection meanwhile. An owner or coordinator of 0.3.0 reports no wait, so the bug lasts until they are upgraded.

**Tests.** `OverloadedKeyTest.IS4AddsDelayNoOtherCommit`. `tests/known_issues/hot_key_refuses_other_commits.py` asserts a latency, and is therefore run by hand.
