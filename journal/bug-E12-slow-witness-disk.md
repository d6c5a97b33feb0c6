# Slow witness disk

Model-written. Found by a model that tested failover. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/failover/slow_witness_disk.py`. No fix has been merged.

**F1, M8; intermittent.** With a slow disk at the witness, status reports readiness, and a site loss may elect no leader.

Steps: delay each sync of the witness's etcd by 1.2 s (strace). Leadership moves into a site. Status alternates between `CONTROLLERS_DOWN` and `HEALTH_OK` with `isFailoverReady`. At such a moment, kill the leader's site.

Got: `NO_CONTROLLER_QUORUM` and no commit for the 35 to 40 s observed.
Expected: commits within 30 s, or readiness stays false.

Repeats: 2 of 6 (1 of 3 at 1.2 s, 1 of 3 at 1.8 s); the others resumed in 4 to 9 s. Control (1 ms): 6 of 6 site losses resumed within 2.1 s.

Likely cause: a vote must be synced within the election timeout of 500 to 1,000 ms (`etcd_command.cc:60`). `MapWriter::is_voting` (`map_writer.cc:23`) rests on a read, which needs no sync.
