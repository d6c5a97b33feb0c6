# Roles for monitoring and backup, and audit records of what was asked

Model-written.

## Roles

The lowest role that could scrape `/metrics` could export every record, so the Prometheus server held a token for all personal data. `backup follow` needed an admin token only for `ReportBackup`.
The cause was the model: roles were totally ordered, and a method's role followed from its name (`Get*`, `List*`), with a second list for prefixes and a third check for `/metrics`.

| Option | Why not |
|---|---|
| A role below `reader` | Fits monitoring. Backup needs one admin method and fewer reads than a reader, so it fits nowhere in that order. |
| Permissions per token | Operators would have to know which methods a follower calls, and a new release could break their lists. |
| One table from operation to a set of roles | Chosen. An operation that it lacks is for admins only. |

The table is in `src/node/access_policy.cc`. `tests/api/test_roles.py` takes the methods from the proto files and the expected answers from the manual, and calls each method with each role on a real cluster,
so neither a new method nor the manual can drift.

Refusing the record API was not enough. Events name keys: an export's prefix can be one customer, and so can a restore's or a token's. The dashboard needs the events, so a monitor gets the messages of automatic decisions and
of a list of action codes, and only the code, time and token of the rest. A new action is hidden until it is added to that list. `ListRestores` holds prefixes and key hashes, and is refused.

A backup token reads everything, as it must. Readers keep `ListTokens`, which they do not need, because released tokens must keep working.

## The read log

It logged replies that held records. But "no holds" and "no such name" are answers about a person, and a commit whose condition holds has tested a record. A line now has the request's range or
transaction, and is written whether or not anything was found.

Logging the request before it runs would cover failed calls too, and refuse a commit cleanly when the log is broken. But pages and stored outcomes are known only afterwards, so that needs two lines and two waits for them.
One line after the work keeps one mechanism. The cost is that a commit with conditions now waits for the append, and gets `unknown` from a node whose log is broken; its resend to another node returns the outcome.

## Audit events

| Event | Was | Is |
|---|---|---|
| `RESTORE_STARTED` | "Replacing" for the default mode, which cannot replace | One wording for each of the three modes |
| `TOKEN_CREATED` | The role only, so an office's token and one for all keys looked alike | Also priority, office, prefixes and expiry |
| `KEYSPACE_ADDED` | No home site | With it |

The other events of the controller state their whole request. Exports, imports and undos describe themselves through `AuditTransfer`, so those events are the client's word; the read log is the node's.
