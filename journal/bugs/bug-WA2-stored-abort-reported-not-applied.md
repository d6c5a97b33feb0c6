# WA2: a stored abort is answered with `Twinstore-Not-Applied`

Model-written. Found by a model-written tester of 0.3.0.

**Symptom.** A `GetTransaction` with `abortIfAbsent` got `unavailable` with the header, although it had aborted the name for good.

**Cause.** The router resent the abort after its commit log changed owner. The resend failed its condition on the first send's write, the call read the name again, and that read was refused.
Three layers each remembered "an earlier send may have applied" in a flag of their own: the router, the stager and `CommitCall`. `LookupCall` had none, and neither had `PutOutcomes`, which commits in several steps.

**Fix.** One flag for the whole request, `RequestTrace::may_have_applied`. The router sets it for every commit and every send without a result, and `make_reply_error()` turns any later refusal into `unknown`. The three flags are deleted.
A stored failure, or a commit that is not the request's, clears the flag, because it is the answer to every send.

Since refusals keep their code until the reply, a commit whose first send went unanswered is now planned again after a split (one cause of OT1). An abort does the same, which it never did.

**Wrong guess.** At first only `already_exists` cleared the flag. The refusal of an id that another office has committed then became `unknown`, which three existing tests caught.

**Test.** `CommitLogAttempt.L5StoredAbortIsNotReportedAsNotApplied`. **Cost.** None.
