# `register_vehicle.py` says "Nothing was saved." about a saved registration

Model-written. Found by a model that tested the clients. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/applications/example-denies-saved-registration.py`. No fix has been merged.

**Promises:** K13, K3.

**Steps:** the office's network fails once the commit is applied. The example says "Run the same command again." The clerk does, while the network is still down.

**Expected:** the outcome stays unknown.

**Got:** "Nothing was saved." The fee of 4500 is recorded.

**Repeats:** 2 of 2. Control (the network is back): "vehicle VIN1 has plate 7ABC123".

**Cause:** `clients/python/register_vehicle.py:50` takes one run's refusal for the transaction's outcome. `clients.md` says that "an error speaks only for its own run", and offers this example as the model for reruns.
