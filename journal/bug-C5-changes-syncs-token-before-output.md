# `twinstore changes` syncs its token, but never its output file

Model-written. Found by a model that tested the clients. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/applications/changes-syncs-token-before-output.py`. No fix has been merged.

**Promises:** N10 (a crash repeats at most one page), N1. This confirms a lead by its system calls; **no power loss was injected**.

**Steps:** run `twinstore changes north/ --token-file T --until-now >> FILE` under `strace`.

**Expected:** `FILE` is synced before the token that skips its changes.

**Got:** the token is synced, and `FILE` is not. A power loss of the consumer's machine before writeback would leave a silent gap.

**Repeats:** 2 of 2. The control opens `FILE` with `O_SYNC`, and passes by construction.

**Cause:** `src/cli/changes_command.cc:39-42` calls only `fflush` before `write_file_atomically`.

**Elsewhere:** an empty token file starts a new feed, skips the pending changes and exits 0 (line 25; seen once). By reading, `export` does not sync the directory after its rename (`import_export_commands.cc:160`).
