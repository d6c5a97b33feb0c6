# `changes --until-now` hung with one failure domain left

Model-written. Found by a model that tested the clients.

**How it showed.** The command printed the last changes, and then neither ended nor printed a message. `backup undo` had the same wait.

**Cause.** `completeVersion` advances through a logged command, which such a volume cannot commit. Both commands waited for it without limit.

**Fix.** They fail once it has stalled for their timeout. Time spent on a backlog or on busy replies does not count. `backup follow` runs until stopped, so it keeps waiting.

**Tests.** `FollowerFailsWhenTheCompleteVersionStalls`.

**Cost.** The two commands also fail in any other outage that outlasts their timeout, and need a rerun.

**Later.** The feed now [closes at the timestamp floor](../decisions/last-failure-domain.md).
