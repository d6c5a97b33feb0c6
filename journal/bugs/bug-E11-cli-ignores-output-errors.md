# Commands exited with 0 without their output

Model-written. Found by a model that tested the clients.

**How it showed.** `get` and `scan` to a full disk exited with 0, or aborted.

**Cause.** Nothing flushed and checked standard output, or caught the exception of `fmt::print`. A closed standard descriptor was reused for a file.

**Fix.** Every command checks its output. One that only reads records exits with 1, and any other with 3. Closed standard descriptors are reserved.

**Tests.** `test_lost_output_is_an_error`.

**Cost.** None.
