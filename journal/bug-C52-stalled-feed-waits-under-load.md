# C52: `changes --until-now` waits on a stalled feed under load

Model-written. A model that tested the fix of C44 found it. Open, and not attempted.

**Symptom.** With one volume unavailable and another taking writes, the command outlasts its timeout without a message.

**Cause.** Each page has a new token and is not caught up, so `BlockingClient::follow_changes` takes it for a backlog. A page does not say that a volume was unread.

**Test.** `known/stalled_feed_waits_under_load`, an expected failure.
