# How an undo learns of the latest overwrites

Model-written.

## Problem

`backup undo` plans from the feed, which is about 0.1 s behind. A version condition covers that time, except for a record to which others keep adding, and for an absent one. [E3](../bugs/bug-E3-undo.md) has the damage.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Always send the version, and retry | A ledger with over about ten adds a second is never reverted. An absent record stays unprotected. |
| Repair the record after the commit | Readers have seen the wrong value by then. |
| Store a second version in each integer's cell, and keep deleted keys | A new disk format, which protects only after `upgrade finalize`, and costs every write. |
| Block the keys, as a restore does | An undo must run while the counters work. |
| Have the owner read its log since the feed's version, while it holds the locks | Exact and without state, but it holds a ledger's lock across disk reads. |
| The owner remembers its recent overwrites in memory | Chosen. |

## The rule

A commit with `undo_feed_version` fails for each key that has no condition on a nonzero version, unless the owner *knows* that nothing has overwritten the key since. Not knowing is a conflict, and the undo plans that key again in its next pass.

An owner begins to record at the first such request, and knows nothing from before its latest commit then. So a failover or a split needs no hand-over. It keeps 7,000 hashes, starts again when they are full, and stops 10 minutes after the last request.

## Costs and limits

- Without an undo, a commit pays one branch. During one, a volume pays a hash per written key, and about 140 KB.
- The first batch in a busy volume can fail, which adds a pass.
- By calculation, a volume with over about 20,000 overwrites a second forgets faster than the feed arrives. Its hot and absent records then wait until that load ends. That was not run.
- A node of 0.3.0 ignores the field, and its command sends none. The undo then lists the damage as `needs_check`, as before.
