# LD7: destructive commands acted on old or missing evidence

Model-written. Known as the limits of P40 and P43; reproduced on real processes by a model-written tester.

**Symptoms.** `disk replace` fenced a volume's last copy within the suspicion timeout after the other three had lost power. `accept-loss` said "no disk has a full copy" while a former member was down,
restarted the volume empty, and that node deleted its copy when it returned.

**Cause.** The commands used the failure detector's view, in which a disk works until it is proved dead. `accept-loss` waited only for former members that had reported since the members failed.

**Fix.** `replace`, `remove`, `declare-lost` and `accept-loss`, and their dry runs, pass an `EvidenceBarrier`; see [destructive-commands.md](../decisions/destructive-commands.md).
`accept-loss` is refused while any disk is neither in service nor declared lost, and names them all. Its evidence names the disks whose earlier data is unmounted.
`declare-lost` names each waiting volume of which the disk may have held a former copy. A node deletes any unlisted copy only after a member has answered, and its disk has worked, since the node learned of the decision.

**Also fixed.** `declare-lost NAME` selected only the node if a split machine had the same name; it now selects the machine unless another of its nodes works.

**Wrong guesses.** Concurrent `replace` commands seemed to count each other's fenced disks. A check against that was removed when its test passed without it: the failure detector ignores their reports already.
The time at which a report arrives seemed enough, but a report that waits in a queue outlives its sender. `kPowerLossBehindDelayedReports` covers that.

**Cost.** Each such command commits one empty map revision, and takes about 0.3 s longer; at most 1.5 s and two heartbeat intervals. Before `accept-loss`, unrelated dead disks must be declared lost too. A moved copy's space returns up to 1 s later.

**Tests.** `UndetectedFailureTest`, `DestructiveCommandTest`, `ConcurrentReplacementsLeaveTwoFailureDomains` and `RepeatedCommandTest` (planted bugs `fence_on_earlier_evidence` and `accept_loss_beside_an_absent_disk`), and in `tests/regression/`,
`replace_fences_last_copy.py` and `accept_loss_ignores_absent_former_member.py`. The simulator's `declare_lost()` now reviews the evidence again if its code is refused, as the message advises;
`SecondRecoveryNeedsNoEvidenceFromTheConfigsOfTheFirst` had relied on a confirmation within a millisecond.
