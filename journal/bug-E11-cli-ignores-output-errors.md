# `get` and `scan` exit 0 without their output, or abort, on a full disk

Model-written. Found by a model that tested the clients. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/clients/cli-ignores-output-errors.py`. No fix has been merged.

**Promise:** K14.

**Steps:** `twinstore get KEY --raw > /dev/full`, and the same with `scan`.

**Expected:** exit 1 and a message.

**Got:** a 2 KB value or a short scan exits 0 with nothing written. A 100 KB value or 1,000 records ends with SIGABRT, from an uncaught `std::system_error`.

**Repeats:** 2 of 2. Control (`/dev/null`): exit 0.

**Cause:** `src/cli/command.cc:26-41` neither flushes and checks standard output nor catches the exception of `fmt::print` (`record_commands.cc:30,52`, `client_command.cc:82`).
