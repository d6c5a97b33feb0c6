# When an etcd member may vote after a restart

## Problem

Raft assumes that a member never forgets what it synced. A disk restored from an image breaks that, and the
member cannot tell: its data is consistent, only old. C10 gives the two constraints: a witness restart during
a site outage must not need an operator, and a restored witness must not give North a second quorum.

## Options

1. **Detect the rollback, and restart the member if there is none.** Not built. It needs a record, outside
   the disk, of everything the member acknowledged, votes included. etcd 3.4 also cannot run a voter that
   does not vote, and it serves no client request, not even its status, until it has reached a quorum.
2. **Replace every restarted member while a quorum lives.** Chosen. Killed, emptied and rolled-back members
   take one path, so ordinary restarts exercise it. From the controller's start to a verified voter took 584,
   631, 635, 1,425 and 1,503 ms (five runs, one machine, load average about 14, about 3 MB of updates). The
   cost is four voters for that time. etcd's `--strict-reconfig-check` refuses a learner while any voter is
   down, so it is off. During a silent link cut a replacement took 32 s in one run: a joining etcd asks every
   member for its version in turn, and waits for a timeout on each that it cannot reach.

Without a quorum the supervisors exchange statuses, and `decide_start` applies the rules. A stopped member's
log position comes from reading etcd's write-ahead log.

## "Four of five" is not enough by itself

Both cases were found on paper, and both are tests on real members now.

- An entry is on A, B and E. A is rolled back, and E is absent. If A, B, C and D all start, then A, C and D
  can elect a leader without the entry. So exactly three start, the latest logs first: a leader needs all
  three votes. The other member is then replaced.
- South wins a link cut, and the witness is rolled back. All five are present, four never restarted, and
  North plus the witness is a quorum. So a member waits if a quorum of the running members would be behind
  another running member. The cost: an honest witness that was down during the last commits before a cut
  also waits if one site missed them, until the link heals or an operator confirms.

## What the tests found

- **A removal outlived its quorum.** North was down, and the witness restarted. South's leader still counted
  a read from the last second as a quorum, and proposed the witness's removal. The proposal waited in its
  log, and committed with the resumed witness's own vote. That left two live members of four, permanently.
  Now every membership step follows a linearizable read made after the member was seen stopped. A third
  member can still fail between that read and the commit; the quorum then needs that member back.
- **`--force-new-cluster` diverged.** After a forced recovery the survivor served map revision 1, and the
  learner that joined it served revision 0. Our reading of etcd's source: it truncates the log at the last
  commit index on disk, the database can be ahead of that, and the learner replays the log. Now the forced
  member runs only so that its map can be read, and the map seeds a new cluster. The new cluster id also
  makes etcd refuse the old members.
- **`--client-cert-allowed-hostname` disables the JSON gateway.** The gateway dials its own member without
  verifying the chain, and the name check then finds no chain. Only the peer port checks the name.

## Four voters do not survive a site

The first replacement removed the member, added a learner and promoted it. For those 0.6 to 1.5 s, or 32 s during a link
cut, the cluster had four voters. The loss of a site then left two, no learner can be promoted without a quorum, and the old
identity was gone.

- *Add the learner first, and remove the old member last.* Not built. etcd refuses a second member with the same peer URL, so
  the old one would need a dummy URL and could no longer resume. Six voters also need four votes.
- *Chosen: add the replacement as a voter, in the removal's completion.* Four and five voters have the same quorum, so this
  costs nothing, and an empty member with a new identity may vote. etcd's `raft.go` grants a vote without consulting the
  member's own configuration. `QuorumSurvivesSiteLossBeforeAReplacementHasCaughtUp` kills a site as soon as the new process
  exists. A member that enlarges the quorum, after a forced recovery, is still a learner first.

The empty voter would vote for any log, so the start policy counts it as a member that is behind. One commit still separates the
removal from the addition: etcd's API has no joint change of membership.

That window of 10 to 40 ms is still open. Every single step from five voters leads to four or six, and neither survives the loss of a site while one member is stopped. Two ways to close it were not built:

- *A temporary second member at the witness,* added before the removal and removed after the addition. Every configuration then survives a site, but it needs a second etcd process and address there.
- *An automatic forced recovery by the two survivors of four.* The other two cannot commit either, but they can again as soon as one survivor reaches them. Both survivors would first have to fence
  themselves durably, and a mistake forks the map.

## A hung member

A stopped or deadlocked etcd left its controller without a vote until an operator noticed. The supervisor now kills it after 15 s.
It counts its own ticks, so a pause of the whole machine does not count, and it spares a member that only lacks a quorum.

## First start

A marker file from `init` would come back with a redeployed directory. The nodes are the only independent
evidence, so the first start waits until a majority of them report that they have never had a map.

## A removed member blocked the resumption

The audit found a cluster that stayed without a quorum although all five controllers ran. The witness had failed just as a South member's removal committed. That member
had the latest log of the three stopped ones, so it alone resumed, and etcd made it exit each time. The fallback, which lets all members resume after 10 s, did not apply, because
three that are behind could elect a stale leader. Now a stalled member that is behind yields to the next, and counts as a voter until its process has stopped.


## Crashes no longer change the membership

Replacing every restarted member had three costs, and all were seen. Two interrupted replacements left three members with data, which needed
`confirm-restart` (2 of 30 runs of the audit's `random-controllers`). The window between removal and addition remained. And in seed 73 a
removal committed as the quorum failed; the removed member had the latest log, so it never yielded, and not even `confirm-restart` helped.

Option 1 above was rejected because it needs a record of all that the member acknowledged. That was wrong: it is enough to make the member's
memory irrelevant, and to check the one thing that the leader remembers. Each line was checked against etcd 3.4.23.

| What a rolled-back member forgot | Why it does no harm |
|---|---|
| Entries that it helped to commit | The leader commits a barrier after it has seen the member stopped, so three of the other four hold them. |
| Its term and vote | The supervisor appends a hard state to the log, with the leader's term and a vote for it. Otherwise a paused former leader could count the member's acknowledgement. A candidate of a later term began before the barrier, and lacks it. |
| Entries that the current leader counts as matched | `sendHeartbeat` sends `min(Match, committed)`, and `handleHeartbeat` commits that index without comparing terms: a shorter log panics, and a divergent one commits wrong entries. The leader's `Match` is in `/debug/vars`. A member below it is replaced. Followers acknowledge only after their sync, so a crash never puts one there. |
| That the membership grew | An image from just after a forced recovery would elect itself. The supervisors share the commit index of the last enlargement, and an earlier log is replaced. |

The first version removed a member as soon as its status failed these checks. A model-written review found that a status can predate a restart, after which `Match`
exceeds it. The leader now only refuses that attempt, and replaces a member that then asks for it.

One assumption is new: an acknowledgement does not stay in flight while its sender is stopped, restored and started, and the barrier commits.

A member that lost its data still passes through four voters. That window adds nothing now, because a site that fails just before the removal also leaves two members with data.

- *Do not replace a member with data while another is empty.* Not built. It fixes only the first cost, and a lost empty member would block all restarts.
- *Transfer the leadership before each restart,* which resets `Match` and needs no `/debug/vars`. Not built: it would move the active controller
  whenever a site returns, and during a link cut could choose a target that cannot win.

A removed or damaged member can still have the latest log. Once its etcd has exited by itself, it counts as absent if the other four hold data.

These are runs of `audit/run.py --scenario random-controllers --copies-per-site 1 --link-rtt-ms 20 --offices 2 --hot-writers 1`, six at a time on one 8-core VM, with under 1% steal and a load average near 110.

| Commit | Runs | Quorum did not return | Other failures |
|---|---|---|---|
| 2e84e63, before | 48 | 1 | 0 |
| The first version; 3ef8e32 | 18; 26, both stopped early to free the machine | 0 | 0 |
| b5c46df | 18 | 0 | 1: a read got no reply in 5 s, while requests to every node took 2 to 5 s |
| e950602 | 36 | 0 | 0 |

At the earlier rate, 98 runs without a failure are only moderate evidence. `InterruptedRestartsOfTwoMembersNeedNoConfirmation` is deterministic, and waits for a confirmation if every member is replaced.
The logs of the 12 runs that were sampled show 139 restarts and no removal.

## Three members cannot vouch for a restarted one

Two rules let three members resume: the map recorded the absent site as down, or the witness had not restarted. Both lost revisions that a rolled-back member had committed
with the two absent ones, which `RolledBackWitnessDoesNotResumeWithTheFormerWinner` and `RolledBackMemberDoesNotResumeWithAWitnessThatMissedItsCommits` show on real members.

| Option | Verdict |
|---|---|
| The other two remember the member's last log position. | Not built. It misses an image from the moment at which they lost contact, and a clean shutdown is a likely moment for an image. |
| Ask the nodes for their revisions. | Not built. The nodes that applied the lost revisions may be in the absent site. |
| Detect a restore from inodes and the boot id. | Not built. A copy in place and a block-level restore keep the inodes. |
| Remove a lost site's members from etcd, so that two of three are a quorum. | Not built. It would restore the automatic restart, but the census needs a membership that shrinks, and the loss of the surviving site just after the other's return would leave no quorum. |
| Wait for a fourth member or an operator, unless no controller process restarted. | Chosen. |

The cost: during a site's outage a restarted controller stops failover and repair until it is confirmed, and so does a blackout from which only one site returns.
This gives up the first of C10's two constraints for the second.

## The invariant that decides a vote

A member's log is *trusted* if a quorum has verified it since its controller started. Such a member has lost nothing, so Raft tolerates its vote.

> A member whose log is not trusted starts only if, for each entry that it lacks and that may be committed, no quorum can form among the voters that may lack the entry and may run.

Those voters are the running and selected members, the absent and joining ones, and every trusted one, even a stopped one. Any other member applies the same check when it starts.
The check runs before the start because a started member keeps running for 10 s after its rule has ceased to hold. A confirmation declares that no reachable member was rolled back, so it waives the check for all of them.

A model-written review of the earlier code traced the first two faults below, and restating the rule showed the third. Each test failed before the change.

| Fault | Test |
|---|---|
| A rolled-back member did not count a stopped, lagging member with a trusted log. That member then resumed with a bare trusted quorum that did not include the first, and one rollback forked the map. | `RolledBackMemberDoesNotResumeBesideAStoppedLaggingMemberWithATrustedLog` |
| A confirmation did not apply to a voter that had missed the latest voter record, so two of four voters ran. | `ConfirmationResumesALeavingVoterThatMissedItsAnnouncement` |
| Only the latest entry was checked. With seven voters, an earlier entry can have more holders among the reachable members, which leaves more absent ones that may lack it. | `UntrustedMemberIsCheckedForEachEntryThatItLacks` |

- *Make the trusted member wait instead.* Not built. With a site down, three trusted members of which two lag would need an operator after a crash of their etcd processes.
- *Let a second lagging member replace one that cannot run while the witness is absent.* Not built. The witness may have been rolled back, have resumed beside North and have become unreachable since.
  It and both South members would be a quorum without the entry. The wait is known issue U11.

In the model, 1,500 blackout seeds and 2,500 fault seeds from 10,700,000 forked no map. Of the 2,000 without a rollback, 8 needed a confirmation, and 7 before the change.
The new one is fault seed 10,701,018: two voters are adding a third, which lags and is trusted, so the lagging one of the two waits. That wait is conservative, because the third cannot resume without seeing both.
Earlier seeds had not found the fork, so they are evidence of availability more than of safety.

## The rules and limits in detail

This describes release 0.3.0. It stood in `docs/controllers.md`, which keeps only what an operator acts on.

A restarted member may have an empty disk, or one restored from an old image.

**While a quorum is alive**, the others first commit an entry without the member, so that nothing depends on what it remembers. Then:

| The member | Result |
|---|---|
| Holds every entry that it acknowledged to the current leader, as after any crash | It restarts on its own data, in the leader's term. The membership does not change. |
| Is empty, lacks such an entry, missed a change of the voters, or its etcd exits by itself on free ports and with 64 MB of free space | The quorum removes it and adds an empty member. This takes a few seconds, or about 30 if some members cannot be reached. The old data stays in `etcd.retired` in the data directory until the next replacement. |

If a site fails before the member has started, the rules below apply. If the member was to be replaced, there is no quorum until that site returns or you run `controller recover`.
When you restart controllers in turn, wait until each is a `follower` again.

**With no quorum**, members resume on their own data if one of these holds:

- One more than a quorum (four of five, or five of seven) are reachable, directly or through a witness, and hold data.
- A quorum holds data, and only their etcd processes restarted, not their controllers. Data that was restored meanwhile counts as a restart.
- A quorum holds data, and you confirm the restart.

Only enough members for a quorum resume, those with the latest logs first, in a Raft term that no reachable member has seen. That quorum then starts the
others. If they form no quorum in 10 s, more resume, or one that is behind yields to the next. A member also waits if its vote could elect a leader that lacks entries of a running member, as [the invariant](#the-invariant-that-decides-a-vote) states.

While a controller gets or gives up its vote, the rules must hold both with and without it. They tolerate one rolled-back member.
If more are rolled back, nodes refuse the older map, and status reports [`MAP_CONFLICT`](../../docs/runbooks.md).

| Limit | Value |
|---|---|
| One map update, compressed | 8 MiB; 4,096 volumes take about 130 KB |
| etcd heartbeat, election timeout | 50 ms, 500 to 1,000 ms |
| Controllers | 7, and 1,000 in the cluster's lifetime |
| etcd history | Discarded whenever the map is compacted, and after 10 minutes |
| etcd database | Defragmented when it has 32 MiB and more than half is free, and after a `NOSPACE` alarm |
| Hung member | Killed after 15 s in which it answered nothing, or served no read while the others had a quorum |
| Slow disk | A member whose syncs keep taking over 500 ms votes too late, so status counts it as not voting |
| `etcd.log` | Rotated at 8 MiB; one older file is kept |
