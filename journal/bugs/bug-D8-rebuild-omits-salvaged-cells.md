# D8: copies rebuilt after a salvage lacked records

Model-written. A model that tested storage found it: `storage/rebuild-after-salvage-omits-records`.

**Cause.** The salvage copied an unfinished snapshot's cells without raising the state's highest version. Later snapshots omit cells above that version, and no log entry writes them.

**Fix.** The header records the highest copied version, and the salvage's last checkpoint raises the state to it. Raising it earlier would hide the first write after the gap, which ends the lost period.

**Test.** `RebuiltCopiesHaveTheCellsOfAnUnfinishedSnapshot`.

**Cost.** One more header field.
