Model-written.

# One rolled-back etcd member ended failover

- **Found** by a model that tested earlier suspicions: three members resumed at an older revision, and the loss of a site then had no failover.
- **Cause:** a supervisor trusted its member's log for as long as the supervisor ran, even if the data was exchanged while etcd was stopped.
- **Fix:** the trust ends if the log is behind an index that the member had applied, if its directory is another inode, or if it changes between the decision to start and the start. The index alone is not enough: it is polled, and an idle cluster may have only one entry after the image.
- **Test:** `RestartTest.MemberRolledBackUnderItsRunningControllerIsNotTrusted`.
- **Cost:** one more read of the log at each start. Files that are overwritten in place go unnoticed if they lack only entries of the member's last 250 ms.
