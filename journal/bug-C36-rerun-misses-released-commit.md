# C36: a rerun misses a commit of 0.2.0 in another keyspace

Model-written. 0.2.0 stored no outcome in a keyspace that it only read. A rerun that neither reads nor mutates a keyspace of that commit applies twice, as on 0.2.0. It has no test, because CI has no programs of 0.2.0.

The model that fixed C27 found it by reading. Open, and not attempted.
