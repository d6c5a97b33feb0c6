# `twinstore changes` synced its token, but never its output

Model-written. Found by a model that tested the clients.

**How it showed.** `strace` showed no sync of the output file, so a power loss could leave a gap. An empty token file started a new feed.

**Cause.** The command only flushed standard output, and took an empty token for none.

**Fix.** It syncs the output before it saves the token, and refuses an empty token file. `export` syncs the directory of its output.

**Tests.** `test_changes_saves_no_token_unless_its_output_is_synced` and `test_changes_refuses_an_empty_token_file`. No power loss was injected, and the directory's sync has no test.

**Cost.** One sync per page.
