# What slows a rebuild and its counters on separate machines

Model-written.

## Question

A rebuild on 48 machines took 1.5 times as long as plain TCP, with a counter p99 of 2.5 times the healthy one. What do the link's window and `share_cpu()` each cost or gain by themselves, what makes the tail, and what do the slowest transactions wait for?
One machine cannot tell, because its nodes share cores and one device, and have no network that competes for their cores. A quarter of the registry has the same load on each node, so it is the smallest cluster that answers.
