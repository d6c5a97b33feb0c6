# Lost disk registers again

Model-written. Found by a model that tested the operator's tools. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/deployment/lost-disk-registers-again.py`. No fix has been merged.

**O12** ("Data declared lost is never registered again").

Steps: `north-01` loses power and is declared lost. One bit of the first disk's `manifest` is inverted, and the node starts.

Got: `north-01-d01` is up and gets a copy. `north-01-d02`, whose manifest is intact, stays failed as "declared lost". No wrong record was looked for.
Expected: both stay failed.

Repeated: 1 of 1, so not yet repeated. `--control` has not been run; the second disk is a control within the run.

Cause, by reading: a damaged manifest gives an empty UUID (`identity_files.cc:33`), which `DiskIdentityCheck` does not find among the fenced ones. `write_manifest` (`disk_recovery.cc`) then assigns a new UUID.

By reading, the node then deletes the volumes that the map no longer lists there (`VolumeHost::apply_volume`). `disk replace` (O8) has the same gap, also if it runs while a damaged disk is being reopened under a new UUID.
