Model-written.

# One oversized page token stalled a node

| | |
|---|---|
| Found by | A model that tested tokens and input limits. |
| Symptom | A scan with 6 MB of unknown fields in its `pageToken` stopped the event loop for 0.8 s, and the disks were evicted. A feed token did the same. |
| Cause | Tokens of any length were parsed on the event loop. |
| Fix | A token longer than any that the node can issue is refused before it is parsed. A feed token that could belong to keyspaces unknown to the node gets `unavailable`. |
| Tests | `PositionTokenTest`. Both cases accept the padded token without the fix. |
| Cost | None. |
