# S38: deletions free no space if one table exceeds the free space

Model-written. Found by a model that tested the fixes of S29 to S31. Fixed.

**Shown.** A disk's capacity drops until 6 MiB are free, and its tables have 11 MiB each. After 44% of the records are deleted, puts are still refused 60 s later. At 80% full the space returns in 10 s.

**Cause, by reading.** The limiter compares a compaction's input with the free space, although its output would fit.

**Why it stays.** A compaction that is admitted on an estimate of its output can fail the disk (S29). Tables have at most about 32 MiB, so it needs a nearly full or very small disk.

**Fix.** A compaction now [takes its space append by append](../decisions/volume-files.md#compactions), and is abandoned without harm. The script passed, and `DeletionsFreeATableThatIsLargerThanTheFreeSpace` replaced it.
