Model-written.

# A follower replaced a catalog that it had not read

| | |
|---|---|
| Found by | A model that tested backups. |
| Symptom | A follower that returned from an outage erased the bases of its substitute (`returning_follower_drops_bases`). |
| Cause | The catalog was read once, and replaced unconditionally. |
| Fix | A replacement names the bytes that it expects: under a lock in a directory, and with `If-Match` in S3. After a failure the follower reloads the catalog. |
| Test | `DoesNotReplaceACatalogThatItHasNotRead`. Without the fix the outdated write succeeds. |
| Rerun | The script and its control pass. |
| Cost | An S3 store must accept `If-Match` on `PUT`. Only SeaweedFS was run. |
| Remains | Where a directory's lock does not span machines, two followers on different machines are kept apart only by the comparison, and by the collision of their segments. |
