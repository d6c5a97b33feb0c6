# A recovered add changed a sum that had been read, and kept its version

Model-written. Found by reading, in the independent promise check of 61338ab, and shown in the simulator.

**Sequence.** Three members of a commit log sync add A, which is not acknowledged. A later add B commits through another log. All disks but the fourth member fail,
and a `Get` returns B's sum before the map has `first_absent_version`. That disk fails too, the others return, and recovery commits A. The sum grows, and keeps B's version,
so a commit that is conditional on the earlier read overwrites A.

**Cause.** L17 let a `Get` pass while a log may lack records, on the argument that an unacknowledged write may take effect after a read. That holds only for writes that change the version.

**First fix, undone.** Withholding every answer until that revision is one line. It also stopped reads of text while the controllers lack a quorum, which two fault tests require to work.

**Fix.** The log's reply says that it may lack records, and the owner then withholds only replies with an integer.

**Tests.** `L17RecoveredAddDoesNotLandBelowAVersionThatWasRead`, `L17SumIsReadOnceTheMapHasTheEndOfEveryCommitLog`, and a planted bug.
