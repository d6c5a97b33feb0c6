# OT17: the repair of damaged values floods the link

Model-written. Found by a model-written tester. The fix of LD1 introduced it, and no release has it.

**Symptom.** While one disk repaired 400 values, the median commit rose from 7 to 109 ms on a link of 40 Mb/s, although the same site had an intact copy.

**Cause.** Every copy was asked at once, and answered outside the link's scheduler. The local reply ended the fetch and started the next, so the remote copies sent at the site's speed.

**Fix.** The other site is asked only when the copies of this one lack the value, or are silent for 0.5 s. Its replies are paced at batch priority, and one in flight is not sent again.
Repairing 10 MB now sends under 60 kB across the link, against 21 MB.

**Cost.** A value that only the other site has comes one local read later.

**Test.** `tests/regression/damaged_values_are_repaired_in_site.py`.
