# A Python error hung a process pool

Model-written. Found by a model that tested the clients.

**How it showed.** `clients/python-error-hangs-process-pool`: `Pool.map` never returned.

**Cause.** `TwinstoreError` could not be unpickled.

**Fix.** It has `__reduce__`.

**Tests.** `test_error_can_leave_a_process_pool`. The new tests failed without the fix. The reproduction and its control each passed once afterwards.

**Cost.** None.
