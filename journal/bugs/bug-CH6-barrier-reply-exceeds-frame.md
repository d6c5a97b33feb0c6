# CH6: after a split, a barrier reply could exceed the frame limit

Model-written. A model-written review found it by reading (its D2). A tester did not reach it on a lab with 38 MB of backlog. It shows in the simulator, with the limits scaled from MiB to KiB.

**Cause.** A commit log's unreleased records fit one message. A split gives each record to both volumes, and both join one barrier request, so the reply doubled. The transport dropped it at every resend, and neither volume opened again.
The simulated network had no frame limit.

**Fix.** A reply holds whole volumes up to the log's budget, and lists the omitted ones, which the owner asks for in a new round. The lowest volume always fits. A request of 0.3.0 lacks `accepts_omissions`, and is answered as before.
The simulated network drops what the real one does.

**Rejected.** One round for each volume of a split tree needs no new field, but multiplies the messages of every failover. Several replies to one call would be taken for the whole answer by 0.3.0.

**Test.** `SmallFrameSplitTest`.

**Cost.** One more round trip for the omitted volumes.
