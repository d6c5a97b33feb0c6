Model-written.

# A full backup directory was never freed

| | |
|---|---|
| Found by | A model that read the code. |
| Symptom | `follow` with a shorter `--retention-days` deleted nothing while the directory was full. |
| Cause | Expiry ran only after a segment was written, and began with a write of the catalog. |
| Fix | After an I/O error on a segment, the follower deletes the objects that no retained moment needs, and then writes the catalog. |
| Test | `test_shorter_retention_frees_a_full_directory`. |
| Cost | `verify` fails between that deletion and the next successful write of the catalog. |
