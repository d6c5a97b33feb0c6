# `register_vehicle.py` said "Nothing was saved." about a saved registration

Model-written. Found by a model that tested the clients.

**How it showed.** A rerun without a network denied the first run's commit.

**Cause.** The example took one run's refusal for the transaction's outcome.

**Fix.** Its message speaks only for that run, and always advises a rerun.

**Tests.** The test of the example in `test_clients.py`.

**Cost.** None.
