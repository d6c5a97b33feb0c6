# U3: a rebuild from hard disks never progressed

Model-written. A model that tested storage found it: `storage/rebuild-livelock-on-hard-disks`.

**Cause.** A chunk took longer to read than the fetch timeout of 5 s. The target dropped the late reply and asked again.

**Fix.** The source sends `STATUS_PENDING` every second while it reads a chunk or entries, unless its disk hangs.

**Test.** `RebuildFinishesAlthoughEachChunkTakesLongerThanTheFetchTimeout`.

**Cost.** A target waits for a slow source's reply, instead of trying another source after 5 s.
