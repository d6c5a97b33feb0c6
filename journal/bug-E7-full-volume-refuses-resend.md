# A resend of a committed transaction is refused while its volume is full

Model-written. Found by a model that tested transactions and scans. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/transactions/full_volume_refuses_resend.py`. No fix has been merged.

**Promises:** G11; K5 by reading.

**Steps:** set `storage.capacity_mib = 256`. Commit an add, fill its volume until puts are refused, and resend the same request.

**Got:** `resource_exhausted`, "volume 4 ... is too large", with `Twinstore-Not-Applied: true`, on every resend. A client that lost the first reply cannot settle it by resending.

**Expected:** the stored `OUTCOME_COMMITTED`.

**Repeated:** 3 of 3. Control (volume not filled): passes.

**Cause:** `Node::commit` runs `SpaceGuard::check_commit` before the id is looked up (`node.cc:82`).

**Same mistake:** a full disk (`space_guard.cc:39`).
