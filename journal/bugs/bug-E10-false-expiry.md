# E10: a deposed owner expired a valid feed token

Model-written. A model that audited the feed saw "another history" just after a pause.

**Cause.** The node still thought itself the owner, and assumed that it had applied all of its epoch that any reader had seen. Its successor had committed its last entries.

**Fix.** It compares the token with the entries that it created, and judges a later epoch's token only under its leases.

**Test.** `DeposedOwnerAcceptsATokenAtAnEntryThatItsSuccessorCommitted`.

**Cost.** None.
