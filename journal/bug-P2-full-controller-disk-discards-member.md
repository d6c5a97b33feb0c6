# Full controller disk discards member

Model-written. Found by a model that tested the operator's tools. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/deployment/full-controller-disk-discards-member.py`. No fix has been merged.

**F20** ("the quorum returns once four controllers run"), **F19**. `controllers.md` says "after crashes alone", and allows the wait if two members have lost their data; here the controllers discarded it themselves.

Steps: the data directories of `north-c1` and `south-c1` fill up. The witness restarts. The space is freed, and all five controllers run.

Got: both abort in a loop while full, and end with log index 0. There is no quorum 60 s after the last fault; the witness asks for `confirm-restart`.
Expected: the members keep their logs, and the quorum returns.

Repeated: the lasting loss of the quorum 1 of 1. The abort loop with a discarded log 3 of 3; without the witness's restart, health returned once space was freed (2 of 2). Control (both are killed instead) passes, 1 of 1.

Cause: etcd exits on ENOSPC, and `handle_member_exit` (`supervisor.cc`) takes that for damage. `replace_member` retires the data before `store_state`, which aborts (`supervisor.cc:366`). The leader then removes and adds the member about once a second.
