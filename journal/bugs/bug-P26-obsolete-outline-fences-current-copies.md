# P26: an obsolete outline fences current copies

Model-written. A model that tested controller recovery found it.

**Symptom.** Lost revisions had declared two of South's nodes lost. South recovered, declared North lost, and took writes.
North's nodes returned during a second recovery, their outline fenced South's disks, and `accept-loss` lost 7 of 24 acknowledged records.
Such an outline also registered data that had been declared lost.

**Cause.** Each recovery merged any older outline, also one from before a recovery that had finished without it.

**Fix.** An outline is ignored if a disk was declared lost in a later recovery that awaits no disk any more.

**Cost.** None.

**Test.** `OutlinePlanner.IgnoresAnOutlineThatPrecedesAFinishedRecovery`, which failed without the fix. Both of the finder's scripts and their controls pass.

**Failed attempt.** The first fix used only each disk's latest declaration. A model that tested it repeated `declare-lost` in the second recovery, and lost 9 of 36 records.
