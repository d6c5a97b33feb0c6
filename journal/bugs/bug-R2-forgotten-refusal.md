# A refused commit could still apply

Model-written. Found by a model that read the code.

**Symptom.** A node without a commit log forwards commits, and repeats the message. If a duplicate arrived over 60 s after the refusal, as after a pause of the receiver, it ran.
The client had been told that nothing was applied.

**Cause.** `ForwardedCommitServer` forgot a call's result after 60 s, and took an unknown call for a new one.

**Fix.** It keeps the highest forgotten call id of each sending process, and answers any unknown call up to that id with an unknown outcome.

**Test.** `CommitLogAttempt.L14ForwardedCommitThatWasRefusedIsNotRunAgain` delivers a duplicate after 70 s; without the fix, the add applies. It was not reproduced on real processes.

**Cost.** One map entry for each process that has forwarded to the log's present owner.
