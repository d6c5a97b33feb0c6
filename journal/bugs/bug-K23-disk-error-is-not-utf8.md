# K23: invalid UTF-8 in a disk's error made the node's report unparsable

Model-written. Found by reading, in the code audit. Fixed.

**Cause.** The error is a protobuf `string`, and can quote the name of a file or text from RocksDB.

**Fix.** `DiskSet::fail_disk`, through which every error of a disk passes, escapes a message that is not UTF-8.

**Test.** `tests/regression/disk_error_has_invalid_utf8.py` puts an entry with such a name into a disk's log directory. On 0.3.0, both disks of that node then showed "its node does not report".
