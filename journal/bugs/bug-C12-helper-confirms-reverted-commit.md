# A helper's rerun confirmed a commit that a restore had reverted

Model-written. Found by a model that tested the clients.

**How it showed.** After a restore of `north/`, a rerun that wrote other keys got `already_exists`, although none of the earlier writes existed.

**Cause.** The node cannot judge the writes of a request with other keys, and refused the id. The helper then looked the outcome up with a key that it had only read.

**Fix.** A helper gets `already_exists` only if the earlier writes are known to be in effect, and otherwise `failed_precondition`.

**Tests.** `test_helper_rerun_with_other_keys_does_not_confirm_a_reverted_commit`.

**Cost.** After a restore of some keys, a rerun with other keys gets `failed_precondition` even if its commit lay outside that range, because an outcome does not list its keys.
