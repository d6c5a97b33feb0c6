# An exception in the C++ `build_mutations` aborts the application

Model-written. Found by a model that tested the clients. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/applications/cpp-callback-exception-aborts.py`. No fix has been merged.

**Promise:** none exactly; a crash. This confirms a lead.

**Steps:** an application built with `find_package` calls `run_transaction` inside `try`. Its function calls `std::stoi` on an absent record's text. Set `TWINSTORE_PREFIX` to an installed client; the fallback, `cmake --install build/release`, was not run.

**Expected:** the caller gets the exception or an error.

**Got:** SIGABRT.

**Repeats:** 3 of 3. Control (no exception): exit 0.

**Cause:** `src/client/transaction.cc:62` runs the function on the thread of `blocking_client.cc:24`, where nothing catches.
