Model-written.

# `certificate renew` failed after a node's removal

- **Found** by a model that tested the operator's tools: it renewed nothing once the removed node's directory was deleted.
- **Cause:** it renewed every name in the topology, which keeps removed nodes.
- **Fix:** without names, it skips a node that has no directory, and names it on stderr. `certificate revoke` no longer claims to have written a key to such a directory.
- **Test:** `ClusterDirectory.RenewalOfAllSkipsANodeWhoseDirectoryWasDeleted`.
- **Cost:** none.
