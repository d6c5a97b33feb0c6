# S11: `status` and `alert` accepted the answer of an isolated node

Model-written. Noted by a model as a remainder of earlier fixes, and shown in the simulator.

**Symptom.** While North was cut from South and the witness, a client whose home is North got North's unconfirmed status, although it could reach South, which served.

**Cause.** A node that reaches no controller answers from its own map, and the client took the first successful reply.

**Fix.** After a reply to `GetStatus` or `ListEvents` with `isMapUnconfirmed`, every command asks all nodes. It uses a confirmed reply, or else the status that covers the most nodes. Later administrative calls and statistics go to the confirming node first.

**Test.** `ServiceStatusTest.ClientDoesNotAcceptTheStatusOfAnIsolatedSite`.

**Cost.** Without a quorum, such a call takes 1.5 s longer, also beyond `--timeout`, and sends one request to each node. The API and the dashboard still show the view of the node that is asked.
