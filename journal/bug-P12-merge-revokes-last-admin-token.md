# P12: merge revokes last admin token

Model-written. Found by a model that tested controller recovery.

**Open.** No fix has been attempted. Its expected failure is `tests/known_issues/known/merge_revokes_last_admin_token.py`.

Severity: outage of administration (X7), from 1c48920.

There are two admin tokens. One is revoked while South is down. After `controller recover` both are valid, so revoking the other is accepted (an operator may revoke the token that the lost site held). When a North node returns, the merge applies both revocations, and no admin token is left: neither can run `token create`, or any other administrative change.

Cause: src/controller/outline_planner.cc:56-71 (`merge_tokens`) lacks the check of token_changes.cc:105.
Elsewhere (read only): the merge also drops, without naming it, the token that the recovering operator is using, if that was rotated in the lost revisions.
