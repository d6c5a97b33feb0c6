# Renew fails after node remove

Model-written. Found by a model that tested the operator's tools. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/operations/renew-fails-after-node-remove.py`. No fix has been merged.

**X12** (minor). `certificate renew --directory cluster` renews nothing once a removed node's directory is deleted.

Steps: drain and remove `north-03`, delete `cluster/north-03`, and run `certificate renew`.

Got: exit 1, "cannot open .../north-03/key.pem". Expected: the remaining processes are renewed.

Repeated: 2 of 2. Control (directory kept) passes, 1 of 1, and also issues the removed node a new certificate.

Cause: `cluster_directory.cc:234-242` renews every name in the topology, which keeps removed nodes. `revoke_certificates` handles a deleted directory (line 264), but then prints that the directory "has a new key and certificate".
