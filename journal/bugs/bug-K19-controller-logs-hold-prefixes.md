# K19: the controllers' logs held key prefixes

Model-written. Found by a model that checked the promises.

**Symptom.** The prefix of a token, an export or a restore can be one customer, and was in the active controller's log.

**Cause.** The controller logs the message of each event that it commits.

**Fix.** The rule that hides a message from a monitor token now applies to the log too. Such a line has the event's code and the token's name. A new administrative action is hidden until its code is listed as keyless.

**Cost.** The details of these actions, and of an operator's changes of the controllers, are only in `twinstore events`, which keeps a bounded history. Existing logs keep their prefixes.

**Not changed.** A node logs the key of a damaged value, which the operator needs for the repair.

**Test.** `MapWriterTest.LogsNoMessageThatMayNameAKey`.
