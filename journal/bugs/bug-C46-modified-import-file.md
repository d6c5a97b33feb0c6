# `import` did not notice that its file had changed

Model-written. Found by a model that tested the clients, from reading.

**How it showed.** A file that was truncated between the passes was imported with a shortened value, and the command exited with 0.

**Cause.** Each pass opened the path again, and nothing compared them.

**Fix.** The command compares the inode, size and modification time with those before the first pass. A difference gives exit code 1 before the writing pass, and 3 after it.

**Tests.** `test_import_detects_a_file_that_changes_between_its_passes`.

**Cost.** Moving or touching the file during an import is also an error.
