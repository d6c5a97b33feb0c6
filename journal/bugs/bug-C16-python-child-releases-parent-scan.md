# A forked Python child released its parent's scan

Model-written. Found by a model that tested the clients.

**How it showed.** The parent's scan failed with `aborted` after a child called `sys.exit()`.

**Cause.** The child closed its copy of the generator, which released the snapshot.

**Fix.** Only the process that fetched the page releases it.

**Tests.** `test_forked_child_does_not_release_the_scan_of_its_parent`.

**Cost.** None.
