# Where the time goes, on 48 machines

## Question

With one node per machine, which resource limits counter latency, the highest rate, a site's failover and its rebuild: the nodes' own computing, sending, the disks, or waiting for each other?
One machine cannot tell, because 48 nodes share its cores, its loopback and its one disk, and none of them is slower than the others. The brief's full size is 48 nodes, so no smaller cluster answers it.
