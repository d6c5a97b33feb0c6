# Lessons: testing and measuring

Model-written, from the linked entries.

1. **Seeds find only what the workload does.** None had found any of about 38 bugs with transaction ids, because the workload had no helpers, prefixes or restores. With them, the third such seed failed on the old code.
   [Source](../decisions/exactly-once-model.md#on-the-old-code)
2. **Remove each rule, and see a test fail.** Random seeds caught 17 of 24 planted bugs, and were weak on leases. One scripted test passed without its grant check, because its own put blocked the stale read.
   [Source](../bugs/simulator-bugs.md#planted-bugs)
3. **A simulated part must know no more than the real one.** The simulated store measured a stall from the moment of the hang, which no process can know. That hid an overstated copy count.
   [Source](../bugs/simulator-bugs.md#final-campaigns)
4. **Have every changed check reviewed independently.** One model-written review found all three relaxed checks weaker, and one had hidden a product bug. Another found nine weakened tests.
   [First](../bugs/simulator-bugs.md#review-of-the-three-relaxed-checks), [second](../measurements/changed-tests-since-8590064.md#weakened)
5. **A script that passes on every result checks nothing.** In 22 of 23, the bug, its absence, a timeout and a failed set-up all passed. [Source](../decisions/deterministic-tests.md#changes)
6. **Suspect the load generator.** A drill completed 17% of its transactions while the cluster was idle. Earlier, spikes of 269 to 842 ms came from the history's rehashing under a mutex.
   [Collapse](../decisions/generator-collapse.md#the-cause), [spikes](../decisions/resync-pacing.md#where-the-tail-came-from)
7. **CPU time at a fixed rate hides a saving.** It was 478 against 479 us, because the event loops spent the gain on smaller batches. A profile-guided build saved 2 to 5% at a fixed rate, and raised the highest rate by about a sixth.
   [First](../decisions/commit-path-work.md#wrong-guesses), [second](../decisions/commit-stalls.md#changes)
8. **Log every stage of a stall before changing anything.** Flushes and congestion control both fitted the stalls, and changing them did nothing. The long writes were inside `pwrite()` on all 12 nodes at once: 24 directories shared one device.
   [Source](../decisions/commit-stalls.md#finding-the-cause)
9. **Alternate the builds.** One run suggested that a cache had removed the failures on hard disks. Alternating runs showed that stolen CPU time decides. A core's speed also changed by a factor of 1.7 within seconds, without steal.
   [Runs](../decisions/storage-throughput.md#hard-disks), [cores](../decisions/admission-control.md#drill-results-of-1e07f7d-moved-from-the-manual-on-2027-01-08)
10. **Check a ratio's baseline.** A rebuild passed its bound at 0.87x because the healthy phase, right after the preload, was slow. Against the phase after the rebuild it was 1.53x. [Source](../decisions/resync-pacing.md#what-moves-p99)
