# S36: a block with other wrong bytes in each read kept its disk failed

Model-written. Found by a model that tested the fix of S30, with a preloaded `pread`. Fixed.

**Shown.** The disk was never repaired, so its intact volumes were not served. With ordinary damage in another table, it also took a new UUID every second; S30's fix caused that.

**Cause.** `confirm_data_loss` needs two equal messages, and a table's messages contain the computed checksum.

**Fix.** The comparison ignores the checksums in RocksDB's message, so it compares the file and the block. An open verifies blocks before whole files.
Two different whole-file checksums still count as transient, because two independent bit flips in one large table would look the same.

**Failed attempt.** Ignoring only the computed checksum did not cover a whole sector, which includes a stored one. A model that tested the fix showed that.

**The other files.** The log, the MANIFEST, `CURRENT` and the envelopes are read twice, and reads that differed always counted as transient. `DiskFile::read_twice` now examines the block that differs.
If 16 further reads all differ while another file returns the same bytes between them, the block is unreadable, as after a medium error. Faults that hit all reads with one probability pass that with a probability of about 4^-15 at most.
`UnstableSectorTest` fails without this for all five kinds of block, and `UnstableDeviceTest` is its control. It was not run on a cluster.
A sector with few distinct contents needs no such rule: two reads sometimes agree, and the checksums then decide. The first version compared whole files, and failed `StoreModelTest`, in which a MANIFEST grows while it is read.

**Test.** `UnstableBlockTest`, seen failing. Both variants of the finder's script now finish the repair within 2 s, with one new UUID.

**Cost.** Two consecutive transient faults in one block count as damage. The quarantine keeps its data.
