# P12: the merge revoked the last admin token

Model-written. Found by a model that tested controller recovery.

**Symptom.** One of two admin tokens is revoked in the lost revisions, and the other after `controller recover`. A returning node's outline left no admin token.

**Cause.** `merge_tokens` lacked the check of `token revoke`.

**Fix.** If no admin token without an expiry would remain, the valid ones stay. `LOST_CHANGES_RECOVERED` names them, and the tokens that the merge revokes.

**Cost.** The operator has to repeat that revocation, after creating another admin token.

**Test.** `OutlinePlanner.KeepsTheLastAdminToken`.
