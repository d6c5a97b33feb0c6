# C52: `changes --until-now` waits on a stalled feed under load

Model-written. A model that tested the fix of C44 found it.

**Symptom.** With one volume unavailable and another taking writes, the command outlasts its timeout without a message.

**Cause.** Each page has a new token and is not caught up, so `BlockingClient::follow_changes` takes it for a backlog. A page does not say that a volume was unread.

**Fix.** Such a page has `has_unavailable_volume`, and its time counts as a stall. A working copy whose reply is late does not set it.

**Tests.** `FollowerFailsWhenOneVolumeIsUnavailableAndAnotherTakesWrites` and `PageWithChangesReportsAnUnavailableVolume`.

**Cost.** One more field in the API. During such an outage the command may fail before it has printed the other volumes' backlog.
