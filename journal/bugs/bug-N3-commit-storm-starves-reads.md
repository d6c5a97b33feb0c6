# One office's storm of commits got the other offices' reads refused (A24, B14)

Model-written. Found by a model that tested the core under load.

**How it showed.** On disks of 3 MB/s, 57% of the other offices' Gets were refused, against 6% of the storm's attempts.

**Cause.** Any office's commits could fill twice the limit, which was also the ceiling for the reads of small offices.

**Fix.** Against an office's request, no other office counts with more requests than it would have itself. The largest office sees the whole count, as before.

**Tests.** `StormOfCommitsLeavesRoomForTheReadsOfOtherOffices` and `ManyOfficesTogetherStayWithinTheLimit`.

**Cost.** A request above the limit takes one pass over the offices with requests in progress.
