# Random seeds choose their mechanisms independently

Model-written.

**Problem.** The losses of 0.3.0 were all in code that no random seed ran. No seed read a feed, salvaged a volume, forced a recovery, added a keyspace or altered a cell.
The other mechanisms followed remainders of the seed, so some never met: three witnesses and changes of controllers, or expiring outcomes and the history checker.

**Decision.** From seed 20,000,000, `sim/mechanisms.cc` draws each mechanism from a sequence of its own. Lower seeds replay with the same digests, which keeps `failed_seeds.txt` meaningful.

| Mechanism | What makes it checkable | Rejected |
|---|---|---|
| Feeds | The commit logs' records on the simulated disks are the expected changes, so restores and undos count too. | The clients' acknowledgements, which omit unknown outcomes. |
| Salvage | The disks' invariants end with the acceptance. The history checker then reads only the keys that the manual still promises: those without a write in the stated period, or with a later one. | Ignoring all violations afterwards, as the scripted tests do. That also hides a hang. |
| Forced recovery | A recovery reaches some nodes, takes the latest map that they report, asks for their promises, and stores its map up to 1 s later. Meanwhile the former quorum and any other recovery go on. That is more than an operator may do, and the generations claim to survive it. | Running the etcd supervisor, which `ConcurrentRecoveryTest` covers without nodes. |
| New keyspaces | Transfers between new and old accounts, so a scan that omits the keyspace does not balance. | Using them in the main workload, for which a refusal is a violation. A recovery may lose a keyspace. |
| An altered cell | It has a key outside the history. Reads must be right once every wrong copy is outvoted, and the runbook must end the mismatch. | Altering the workload's keys, whose wrong values are allowed until the scrub. |

**What the first 9,000 seeds found.**

| Find | Kind |
|---|---|
| [CH9](../bugs/bug-CH9-partial-copies-stop-the-controller.md), [LD14](../bugs/bug-LD14-second-recovery-reuses-epochs.md) | Bugs of forced recoveries |
| With two wrong copies of four, the runbook's "replace the wrong copy" never ends, because each is rebuilt from the other. | The runbook now stops both first. |
| After a forced recovery, a lost keyspace without writes, or one destroyed or rolled-back disk group, can need `accept-loss` although nothing was lost. | As designed: an empty or missing copy is no evidence. The seeds then check the salvage. |
| Outcome cells are in the logs and not in feeds. Volume ids return after a recovery. A trimmed log expires every slow feed. Removed witnesses cannot fail as well. A salvage may revive a record of unknown outcome that the lost site had superseded. | Errors of the new checks |

**Still missing.** A restore of all keys cannot run beside the history checker. A recovery never loses an added node, because the simulator has already started its process. Random disks have no sizes, and no values are damaged.
