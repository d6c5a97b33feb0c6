# S39: one inverted bit in a table's properties block aborts the node

Model-written. Found by a model that tested the repair of disks. Not fixed, and not attempted. 0.2.0 has it too.

**Shown.** With the highest bit of that block's last byte inverted, 9 of 9 starts failed an assertion of RocksDB, which names no file. The node's other disks stay down with it.
4 of about 3,400 random damages in the last 3,000 bytes of tables had this effect. The next lower bit is repaired at once.

**Cause, not checked against RocksDB's source.** RocksDB 7.8 seems to parse that block before it verifies the checksum, and Debian's build has assertions.

**Why it stays.** A fix must parse the table's footer and verify the block before RocksDB reads it, on the path of every table open.

**Expected failure.** `storage/table_bit_flip_aborts_node`.
