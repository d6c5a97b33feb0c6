# CH7: one controller that misses the active one blocks status and every change

Model-written. Found by a model-written tester, with a packet filter between two controllers.

**Symptom.** Every node of both sites reported `NO_CONTROLLER_QUORUM`, and no administrative change worked, although four controllers had a quorum.

**Cause.** A node kept the controller that had answered last. One that knew no active controller still answered status, marked unconfirmed, and issued tickets for changes.

**Fix.** An unconfirmed answer is only a fallback: the node asks all other controllers, and uses it after 300 ms. Only the active controller issues tickets, so the node goes on to the next.

**Cost.** Without a quorum, status takes 0.3 s longer. A change that waits over 2 s for an election is refused as not applied, and the client repeats it.

**Test.** `AdminForwardingTest`.
