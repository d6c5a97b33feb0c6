# F27: a node that is starved of CPU refuses counters before it is bypassed

Open. Model-written, from [one run on separate machines](../measurements/where-the-time-goes.md#5786da36).

**Symptom:** in a step of 8 s at 2,000 tx/s and 20,000 lookups a second, the hypervisor withheld 56% of one machine. 27 transactions and 292 lookups failed, with `the cluster is overloaded` or the client's throttle for that node.
The other 47 loops were half asleep, and the next step passed at 100,000 lookups a second, with that node bypassed.

**Probable cause:** the node took its own backlog for an overload before the controller had bypassed it, and a client retries a busy reply on the same node.
The benchmark also fails an arrival once 0.25 s of arrivals are in flight, which may be part of the count. It was not reproduced.
