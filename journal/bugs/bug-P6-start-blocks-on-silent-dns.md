Model-written.

# A start waited for silent name servers, and ignored SIGTERM

- **Found** by a model that tested the operator's tools: a node exited 39 s after SIGTERM.
- **Cause:** a listener waited for the lookup of a name that the file `hosts` held. SIGTERM was handled by the event loop, which had not started.
- **Fix:** a cached name waits 500 ms, and for the whole lookup only if none of its addresses can be bound. Until the loop runs, SIGTERM and SIGINT exit at once, whatever blocks the start.
- **Test:** `tests/api/test_name_resolution.py`.
- **Cost:** with slow name servers, a restart misses an address that was added to its name while the process was down.
