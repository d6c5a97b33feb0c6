# S39: one inverted bit in a table's properties block aborted the node

Model-written. Found by a model that tested the repair of disks. 0.2.0 has it too.

**Shown.** With the highest bit of that block's last byte inverted, 9 of 9 starts failed an assertion of RocksDB, which names no file. The node's other disks stayed down with it.
4 of about 3,400 random damages in the last 3,000 bytes of tables had this effect. The next lower bit was repaired at once.

**Cause.** `ReadTablePropertiesHelper` in RocksDB's `table/meta_blocks.cc` parses the block first, and verifies its checksum afterwards, because an ingestion may have
rewritten a field of it. That bit announces a hash index, whose size then fails an assertion. Debian's build has assertions.

| Option | Verdict |
|---|---|
| Verify every table's whole-file checksum before an open | Reads the whole disk at each start, and misses tables that are opened on demand. |
| Read and verify the block when a table is opened | One more read for each open, which is a seek on a hard disk. RocksDB's own read could still return other bytes. |
| Verify the block within RocksDB's own reads | Chosen: `TablePropertiesVerifier`. It needs no read, and examines exactly the bytes that RocksDB parses. |

**Test.** `TableTailDamageTest` inverts each bit of a table's last 256 bytes, with a small and a large properties block. It aborted without the fix.
Only tables of earlier formats still have a large block, so that case is now in `OldCellsTest`.
The lab script of this bug found 3 aborts in 3 starts before the fix; afterwards none, and the disk was repaired.

**Second fix.** That table was uncompressed. In a compressed one, an inverted bit of the footer's version failed an assertion in the decompression. The verifier now checks the version.
