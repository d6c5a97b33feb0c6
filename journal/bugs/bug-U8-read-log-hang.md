Model-written.

# A hung read log left requests unanswered

| | |
|---|---|
| Found by | A model that tested tokens and input limits. |
| Symptom | With `audit.read_log` on a file that blocks, a `Get` and a commit of 100 KB got no reply, and waiting replies took 1.7 GB. |
| Cause | The append had no deadline, and ran on the thread that converts counters' large messages. A waiting reply reserved no memory. |
| Fix | The append has its own thread, which a stop does not wait for. A reply fails at its deadline, or once the append has taken 1 s, and reserves its memory while it waits. |
| Tests | `HungReadLogFailsReadsByTheirDeadlines`, which gets no reply without the timeout, and `HungBlockingWorkDelaysNeitherWorkersNorDestruction`. The reservation has no test. |
| Cost | A node whose appends take over 1 s serves no reads. |
