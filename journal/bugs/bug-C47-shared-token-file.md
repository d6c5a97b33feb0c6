# Overlapping runs of `changes` shared one token file

Model-written. Found by a model that tested the clients, from reading.

**How it showed.** A second run accepted a token file that was in use, so both would print the same changes.

**Cause.** The file had no lock.

**Fix.** A run holds an advisory lock on `FILE.lock`, and a second one exits with 1.

**Tests.** `test_changes_refuses_a_token_file_that_is_in_use`.

**Cost.** An empty file stays beside the token file.
