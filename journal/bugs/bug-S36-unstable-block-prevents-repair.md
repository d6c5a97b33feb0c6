# S36: a block with other wrong bytes in each read kept its disk failed

Model-written. Found by a model that tested the fix of S30, with a preloaded `pread`. Fixed for the blocks of tables.

**Shown.** The disk was never repaired, so its intact volumes were not served. With ordinary damage in another table, it also took a new UUID every second; S30's fix caused that.

**Cause.** `confirm_data_loss` needs two equal messages, and a table's messages contain the computed checksum.

**Fix.** The comparison ignores the checksums in RocksDB's message, so it compares the file and the block. An open verifies blocks before whole files.
Two different whole-file checksums still count as transient, because two independent bit flips in one large table would look the same.

**Failed attempt.** Ignoring only the computed checksum did not cover a whole sector, which includes a stored one. A model that tested the fix showed that.

**Remains.** An unstable sector in a table's footer, a log segment or the MANIFEST still keeps the disk failed; nothing is destroyed. Two reads that differ cannot be told from
a transient fault there without a count of failed opens. Expected failure: `UnstableFooterIsExpectedToPreventTheRepair`.

**Test.** `UnstableBlockTest`, seen failing. Both variants of the finder's script now finish the repair within 2 s, with one new UUID.

**Cost.** Two consecutive transient faults in one block count as damage. The quarantine keeps its data.
