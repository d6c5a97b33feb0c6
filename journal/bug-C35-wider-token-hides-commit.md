# C35: a wider token hides its commit

Model-written. If the first token could write only one keyspace, and the helper reads no key in it, the wider token's round does not query that keyspace and still hides the commit. A query of every writable keyspace would make each failed function wait for the other site. It was not attempted. The known issue is `known/wider_token_hides_commit`.

The model that fixed C34 found it. Open.
