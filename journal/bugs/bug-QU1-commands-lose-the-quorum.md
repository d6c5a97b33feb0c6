Model-written.

# Accepted commands lost the quorum (QU1 to QU4)

**Found** by a model-written tester, with the scripts in the table. **Cause:** each command had its own check, of the final controllers or of those that run, and the steps in between only had to keep a quorum.
**Fix:** `judge_vote_change()` judges every step, and a command is accepted if such steps reach its result. [The decision](../decisions/judging-votes.md) has the rules and the exhaustive check.

| Id | Script | How it showed | Now |
|---|---|---|---|
| QU1 | `site_loss_during_controller_move` | During a move, North had three of six votes, and its loss stopped both sites. | With one witness no order is safe, so the move of a running site controller is refused. A stopped one leaves before its successor joins. |
| QU2 | `drain_keeps_pin_on_drained_site` | The pinned site was drained and shut down. | Drain and pin of one site refuse each other. |
| QU2 | `pending_move_and_drain_remove_witness` | A successor that had not started counted as a missing witness, and the pin then deleted the running one. | The drain's pin looks at the actual voters. A moved controller stays until its successor runs. |
| QU3 | `pin_counts_stopped_etcd_member` | A pin counted a controller whose etcd could not start. | Only members that vote count. |
| QU4 | `recovered_cluster_refuses_controller_move` | After a recovery, every addition was refused for having fewer than three voters. | No step may lose anything, so growth from few voters is allowed. |

Two leads were confirmed by reading and fixed with them. Under a pin, `controller recover` in the cut-off site is refused if a witness relays a live quorum. An added controller that has not started no longer gives the other site a second vote.

**Tests:** `VoteCheckTest`, `InterruptedChangeTest`, and `tests/api/test_controller_changes.py`.
**Cost:** with one witness, moving a site's controller takes one more step. After an unpin without a witness, three controllers vote instead of four.
