# History checker

## Problem

Drills and the simulator need a verdict on strict serializability from client histories of a million transactions. A
false alarm is as costly as a miss, because a fault test may not be loosened to pass.

## Options

1. **Search for a serial order.** Exponential in the number of concurrent calls, and a failover leaves thousands with
   unknown outcomes. Not built.
2. **Sort by commit timestamp and replay.** Linear, but wrong here: timestamps on disjoint keys do not follow real time,
   and plain adds may share or invert timestamps. Not built.
3. **Dependency graph from versions.** Chosen. Replies carry versions, so each record's write order is known and nothing
   is searched. The versions are not trusted: a wrong one contradicts a value or real time.

## Design

- Each record's writes are sorted by version. A put, a delete, a returning add, a conditional write or a read cuts the
  sequence; the plain adds between two cuts stay unordered. Junction vertices keep the edge count linear, for those
  groups and for real-time order.
- Each key of a `Get` is its own event, because a `Get` is not atomic.
- "Absent" has no version, so such a read is placed between the earliest and the latest delete that real time allows.
- An unknown transaction counts as committed only when it is the sole explanation of an observed version. Its other
  writes are then checked, which is how partial commits are found. Otherwise it adds no edges.
- Stale reads and wrong sums are found per record first. That gives two-line counterexamples, and keeps them out of the
  graph, where one would merge much of the history into a single component.

## Evidence

`tests/check` plants each kind of anomaly in a short history. For soundness it checks 3,000 random histories of a
sequential model whose timestamps are as loose as the API allows, with up to 39% unknown outcomes and repeated values.

The first run of that test raised an alarm at seed 12. The model had answered a resent conditions-only commit with the
earlier outcome. The server stores no outcome for those and validates again, so the model was corrected, not the checker.

## Speed

The history has one million commits of up to six keys and 1.5 million `Get` calls, over 500,000 keys
(`check_test --gtest_also_run_disabled_tests --gtest_filter='*Million*'`). Each figure is one run on one core of a shared,
busy 32-vCPU machine.

| Version | Check time |
|---|---|
| Boost's in-place graph construction; a binary search per event for real-time edges | 54.5 s |
| Boost's multi-pass construction; one sort and one sweep for real-time edges | 20.1 s |

A profile of the first version's whole test put 32% of the samples in the in-place construction and 13% in the real-time
edges. The two changes were timed only together.

## Speed in 0.1.0 (moved from the manual on 2027-01-08)

A million transactions with 1.5 million reads took about 20 s on one core of an AMD EPYC virtual machine.
