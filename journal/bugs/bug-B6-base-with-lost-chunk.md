Model-written.

# A base that had lost a chunk hid an intact one

| | |
|---|---|
| Found by | A model that tested backup, restore and upgrade. |
| Symptom | `backup list` showed moments that `restore` refused, although the previous base and all segments were intact. Retention could delete that intact base. |
| Cause | Timelines and retention looked at segments only. |
| Fix | They list each base's chunks. A restore prefers an intact base, `list` starts a period at one, and only one replaces earlier bases. A damaged base is still used if no other has the moment, since it may restore some prefixes. |
| Tests | `BaseThatLostAChunkIsNeitherPreferredNorListed`, `BaseThatLostAChunkReplacesNoEarlierOne`. |
| Cost | One listing per base in `list`, `restore`, `history`, `undo` and `verify`. Expiry waits for the follower's next check. |
