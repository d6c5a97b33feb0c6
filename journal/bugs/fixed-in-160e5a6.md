# Fixes between 0.2.0 and build 160e5a6

The complete list, in the order of the fixes. The changelog summarizes it.

- `controller recover` never reuses a revision or epoch, and changes nothing unless it has a recent enough map. Volumes whose surviving copies have all restarted wait for the other site or `disk declare-lost`.
- A resumed snapshot keeps a copy's old records until it has the writes that it missed. Intact disks count again after any number of starts on empty mount points, and a disk that was declared lost stays out although its manifest is damaged.
- `backup undo` reverts each record exactly or lists it, also after concurrent, wider, repeated or interrupted runs and after restores. It lists sequences as `changed`, and refuses a job that began before a gap in the backup.
- A continuous backup stays exact after its newest segments are lost, and feed tokens of a history that a rollback discarded expire. `list`, `restore` and retention pass over a base that lost a chunk.
- A commit with megabytes of results no longer stops the cluster, blocks a takeover or makes a backup unrestorable.
- A delayed duplicate of a refused commit, or a delayed batch of a replaced restore, no longer applies. After a restore, a resend of a transaction that the cluster had lost gets `failed_precondition`.
- A restart after many failovers or link cuts no longer stops quiet volumes, and feed tokens no longer expire after 128 epochs.
- A `Scan` with `outcomeKeyspace` cannot disclose other records or crash nodes.
- Rebuilds, moves and drains place a copy only where it fits. Without room a volume keeps taking writes, and status shows `COPIES_LACK_ROOM`.
- Forked Python processes no longer read each other's replies. TypeScript resends a request as it was at the call, and replaces an empty helper id.
- `backup follow` waits while its location is unmounted, never replaces another or a newer catalog, and starts a new base after objects were lost. `verify` reports gaps.
- A transaction that was acknowledged for two sites stays in both, whatever its size.
- `accept-loss` keeps undelivered adds, its stated period covers totals that may be wrong, and rebuilt copies hold the salvaged records.
- A resend around a restore is neither applied twice nor confirmed without its writes. Clock skew, earlier restores and a long duration no longer fail a restore.
- Versions follow the median of the nodes' clocks, so wrong clocks on up to half of the nodes no longer damage retention or `restore --at`.
- Queues on a hot record, large batches and a hung disk no longer stall a node's event loop. Large batches no longer turn off the counters' overload limit.
- A helper's rerun finds its earlier rounds in any keyspace, and the error of an unknown outcome holds the id for the rerun.
- A client's error names earlier refusals, and a busy read stays busy when its retry runs out of time.
- Python leaves silent nodes, and its errors can leave a process pool. TypeScript leaves slow nodes, and keeps a leading U+FEFF.
- A feed that cannot read a volume is never `isCaughtUp`, and fails with `unavailable` if it has nothing else.
- `isFailoverReady` is false after a rollback of etcd, and during a cut between the witness and a site.
- The webhook posts escalations, keeps undelivered critical findings and notices expired certificates. A failing first base and a damaged RocksDB `MANIFEST` are reported.
- Audit calls and status polling no longer stop repair or failover, and concurrent exports leave audit events.
- Around `keyspace add`, a scan holds whole transactions and keeps its snapshot, no node denies committed records, and a feed's `completeVersion` is true.
- A scan that holds a commit also holds those acknowledged before it began, although the nodes' wall clocks differ.
- A scan keeps its snapshot while older scans run, while another partition is read, and for a resend of its last page. Unused partitions block no paged scan, and reports share no old snapshot.
- A copy that a scrub has outvoted neither serves nor is copied while another is in sync, and a link cut no longer clears `REPLICA_MISMATCH`.
- An add fails only on the committed value, and only if every condition holds. `resendMayChangeConditions` must be set in both requests, and a conflict never satisfies its condition.
- A resend gets its stored outcome on a full volume, keeps its durability after a site failure, and finds an outcome of 0.1.0 through any mutated key. A token with prefixes uses a transaction id only for requests within them.
- A first base that makes no progress gives `BACKUP_BEHIND` across restarts, and a second follower no longer stops the first. Retention frees a full directory, and spares a running restore.
- A rebuild yields a full link while counters are slow or refused. Large writes and queued reads no longer get a healthy disk evicted, nor a queue on the link a site.
- Counters are not refused for a pause of up to 2 s, another office's storm of commits, an oversized token, TLS key updates, stalled report uploads or a hung read log.
- Batch work is not starved by adds to its record, or refused for an unavailable volume that it does not use. Resends of large reads no longer keep the link full.
- JSON integers are exact or refused. Commands fail when their output is lost, and `changes` syncs its output before its token.
- `import` checks the token's prefixes and repeated fields first, writes only a repeated key's last row, skips a busy record's row, and exits with 3 on a signal.
- The transaction helpers validate their reads before they pass on an error. TypeScript honours partition tokens, and refuses lone surrogates. `BlockingClient` rethrows a function's exception, and fails calls in a forked child.
- etcd data that was restored under a running controller is not trusted, and a controller whose disk is too slow for an election counts as not voting. A controller with a full disk keeps its data.
- A link cut is won by a site that can write. A partial cut evicts no volume's last copies, and one node no longer keeps the other site out. A path that drops large packets, or whose leases arrive expired, counts as cut.
- The quorum returns during a link cut after controllers restart, and after a refused certificate. `certificate renew` works after a node's removal. Processes start and reconnect without DNS.
- One client's short timeouts no longer lower health while other commits succeed, and a slow node in a busy site is named. Events record total outages, the loss of the serving site (`WINNER_DOWN`) and failures without a quorum (`COUNTERS_FAILED`).
- The dashboard names the right lost site, calls no present disk missing, and gives no repair time from a tiny sample.
- With one failure domain left, `Get` works on volumes whose owner failed, and so do scans of several pages.
- A restore's work files are encrypted, a backup's directory is private, and the backup unit writes no core dumps.
- A helper's rerun applies once after its first rounds have expired and after several restores, and never confirms a reverted commit.
- Python and TypeScript survive a dead name server and an unreachable address, and Python is safe to fork during a handshake or a scan. A scan, `export` and a backup fail over in a link cut, and a transfer in progress is not hedged.
- A busy node keeps the connection of a large refused request, and the C++ client refuses as busy what waits too long for a connection.
- A feed passes changes that take over 1 s to fetch.
- A rebuild progresses however slowly its source reads. An unreadable `cells/IDENTITY` no longer aborts a node. Outcomes of ascending transaction ids expire.
- `controller recover` keeps writes that only the other site holds, also on rebuilt copies. The period that `accept-loss` states covers commits that were logged out of version order.
- A copy that a scrub has outvoted neither serves nor is copied, also as the last copy in sync: the volume recovers on another disk, or waits.
- A condition on a version from the change feed cannot overwrite concurrent adds.
- A backup or undo knows every restore, also while a node or site is isolated. `undo --after` works at the end of a gap, and a finished rerun of a restore ends its hold on retention.
- A signal ends `restore` and `undo` with exit code 3, and `changes` after a whole line. `put --file -` and `commit -` read standard input from its current offset.
- A scan omits no earlier commit after most wall clocks jump by over 10 ms.
- Backups and partitioned scans work with one failure domain left, unless a write is pending. `backup create` starts again if its snapshot is lost.
- Compactions fit into a full disk's free space, deleted records return their space beside many outcomes, and volume sizes are right after an upgrade from 0.1.0.
- A bad block no longer empties a disk. A log-only member keeps only its own volume's log, and a returning disk catches up from it.
- A site's readiness includes the throughput of its disks. A link round trip near 300 ms no longer evicts and readmits nodes repeatedly.
- Clients do not retry a busy request just before its deadline. Stalled uploads and volumes no longer keep other requests refused, and without counters reports do not yield to compactions.
- A helper's rerun gets `already_exists` if its id has committed, also when its function then fails. It names no unrelated commit, raises no error from outdated cached records, and applies once after a restore of one keyspace.
- `GetTransaction` returns the caller's own outcome if several tokens used one id, and offices that share an id do not refuse each other.
- TypeScript calls no longer take 40 ms extra. The clients' feed followers lengthen their timeout on a slow link.
- A restore does not import restores that a rollback discarded. Backups include a new keyspace's outcomes, and fail over from an isolated node or site.
- Nodes do not repeat large messages that are still in transit, which could stop commits on a slow link for over a minute. A refused commit with a short timeout is reported as not applied.
- An outvoted copy does not count as healthy, and no correct copy is deleted in its favour. It is scrubbed at once after its rebuild.
- A disk over 94% full at once gives up a redundant copy that waits for space. Writes to a nearly full disk wait for the deletion of obsolete tables.
- After `controller recover`, returning nodes restore the nodes, disks, keyspaces, token changes and restores that the recovered map lacks.
- A cluster that restores backups from before and after another cluster's rollback refuses the resend of a discarded commit, instead of confirming it. After two restores from another cluster, a resend that is over 24 hours old may be refused too.
- A helper's rerun never commits a round that an earlier run skipped, also with 0.2.0's clients. It gets `failed_precondition` if a commit under its id may be another transaction's.
- Simultaneous restores into another cluster neither confirm a discarded commit nor refuse valid resends. Backups with two executions of one id restore, and a paused, replaced restore is always refused.
- `restore --priority report` no longer misses the last second's commits. Retention keeps the moment of a restore into another cluster, and a repository's copy has its own status.
- `controller recover` also learns from returning disks, counts replaced disks and current copies, and keeps fences, scrub verdicts and an admin token. It exits with 1 if it fails.
- With one failure domain left, backups have exact versions, `GetTransaction` works, and reads continue after a restart.
- An unreachable outvoted copy answers no scan. Commands prefer a confirmed status to an isolated node's.
- A feed from an isolated site is never `isCaughtUp`.
- A lagging node no longer refuses a new token, and clock steps no longer stretch the timeouts of maps, scans and feeds.
- An interrupted `commit`, `put` or `delete` prints its id and exits with 3. `changes --until-now` and `undo` fail when the feed stalls, and `changes` locks its token file.
- `import` and `backup restore` work on a slow link. `import` detects a modified file, and a command's default priority stays within its token's limit.
- Large values no longer stall a node until it is evicted: processes use no huge pages, and reads copy such a value one at a time.
- A removed volume returns its space also during reads. A nearly full disk compacts at the writers' CPU priority.
- A scan waits for the only copy with its snapshot, and a burst of scans gets pages or prompt busy replies. Replies are not repeated behind one connection's backlog.
- A backup taken during a restore from another cluster neither confirms discarded commits nor gets valid resends refused.
- `token list` needs a controller quorum, instead of printing an isolated site's outdated list. Administrative changes fail over from an isolated node.
- A damaged segment fails only the moments that need it. `backup verify` and `history` continue when retention deletes a base. A mistaken start of 0.2.0 expires no feed token.
- A helper's rerun does not apply twice after the upgrade from 0.2.0 or a partial restore, report another helper's commit, or hide its commit behind its function's error. `GetTransaction` prefers the token that mutated its key.
- After restores by 0.2.0, a discarded commit of two keyspaces is not confirmed. Simultaneous restores of one backup keep valid resends after a rollback.
- `backup follow` starts although its newest segments are damaged, and renames them to `damaged-*`. Retention spares a running undo and a restore that is just beginning. A copy at another S3 endpoint has its own status.
- `controller recover` keeps the fence of a site that was declared lost, and the periods that `accept-loss` stated. `accept-loss` commits no record that a snapshot omitted.
- `token list` is never outdated, and the metrics of a few isolated nodes report unknown health.
- Repeated replies through many nodes no longer keep a link full, and counters' large reads do not queue behind reports.
- Queued scans evict no newer snapshot. Scans survive a failover from an isolated site, and a scrub without a controller quorum.
- Running Python and TypeScript clients and long-running commands learn added nodes.
- `changes --until-now` and `backup undo` fail on an unavailable volume under load too. Feed pages have `hasUnavailableVolume`.
- Clients discard dead idle connections together, and an export survives a dead connection. The C++ client resolves all names in advance, and tries a name's next address after 250 ms. Forked children keep resolved addresses.
- A C++ call with an internal priority fails instead of aborting the process. Client URLs have no brackets around an IPv4 address.
- Resends repeat the first reply's durability after failures in both sites. Each commit takes one more sync.
- After a blackout, commits get versions above that of a last copy's snapshot.
- After a rollback or `controller recover`, a continuous backup mixes no two histories, and resumes without a lost keyspace. Feed and page tokens with such a keyspace get `aborted`.
- Retention authenticates a base before it deletes its predecessor. `backup follow` survives a lost S3 reply that a failed read follows.
- A repeated `controller recover` neither discards acknowledged commits nor waits for disks that a current copy replaces. It applies no commit that an earlier scan omitted.
- A former member that returns while its volume has no working copy keeps its data, and `accept-loss` uses it.
- `keyspace add` creates its volumes at once, also during a site outage, or is refused.
- A disk whose reads or flushes hang is evicted, even if its log writes complete. Queued reads of expired requests are dropped, and overlapping reads do not starve a record's writes.
- Clients fail over promptly when many known nodes are removed or blocked by a firewall.
- If every node crashes and one site restarts at once, the controller does not fail over to the site that is still down.
- A read error on a disk that receives a copy no longer drops records from that copy or aborts the node. The repair after a bad block no longer fills a nearly full disk.
- A helper's rerun with a wider token gets `failed_precondition` instead of applying again when it mutates an additional key. So does a `GetTransaction` that would have to choose between the outcomes of two other tokens.
- Python and TypeScript clients find a working node in their first call although most of their URLs are silent.
- A continuous backup offers no moment whose list of restores may be from after a rollback. `backup follow` starts a new base at once if 0.2.0 wrote the newest one, and starts in a full directory whose newest segment is damaged.
- A restore continues from an earlier base after a damaged chunk. A moved or copied backup does not take another backup's status.
- Valid resends are not refused after restoring two of the cluster's own backups from before a rollback, or a moment during 0.2.0's restore of one backup.
- A returning disk keeps its old copy of a volume until a current member confirms that it works, also after a blackout. `volume accept-loss` waits for a disk that has reported such a copy, and counts every working full copy in its evidence.
- After `controller recover`, a site that was declared lost is fenced again even if nodes of the other site restart during the wait.
- After an upgrade from 0.2.0, resends keep `TWO_SITES` for the commits that the first site to start knows to be in both sites.
- The transaction helpers treat invalid or forbidden mutations as a failure of the function: they start again after inconsistent reads, and a rerun reports an earlier commit.
- In a link cut, a change feed fails over from the losing site at once.
- An empty path argument, such as `--token-file ''`, is a usage error. So is a path that starts with `--`; write `./--NAME`.
- The installed C++ library can be linked into a shared library.
- A disk whose reads are far slower than its peers' is evicted, even if its writes are fast. Background work on a busy CPU does not block the lab's modelled hard disks.
- Status says how many failed counter requests had a short timeout.
- A nearly full disk frees overwritten large values within seconds.
- During uploads, a disk's log exceeds its retention by about half as much.
- `backup undo` refuses a prefix that selects a restore's writes, after which resends applied twice. Revert a restore with another restore.
- A disk that has left a volume deletes its copy only after a current member's disk has shown that it still works, so `accept-loss` can use that copy if the members hang.
- While a volume has no working in-sync member, `disk replace`, `disk remove` and `node remove` refuse a disk that may hold a former copy of it. `declare-lost` lists such a copy, and `accept-loss` waits for it also after a start on an empty mount point.
- After `controller recover`, a site that was declared lost is fenced again even if the other site stops just as the wait ends.
- A compaction no longer fails a disk with `ENOSPC` if the free space fell shortly before it started.
- A transient read fault during a disk's repair no longer leaves an intact volume in the quarantine.
- A bit flip in one read while a disk opens no longer discards its latest flushed cells unnoticed.
- `backup history` names a gap in the saved changes and exits with 1, instead of omitting changes silently.
- `backup undo` also refuses the writes of a restore that 0.2.0 ran or whose id was chosen through the API, and `--after` selects a later job whose ids start with `restore-`.
- `backup follow` frees a full directory also after a damaged chunk of the newest base, or when no inode is free.
- `backup undo` and `backup history --after` continue from an earlier base after a damaged chunk, as a restore does.
- The confirmation code of `twinstore controller replace`, `recover` and `confirm-restart` no longer expires when a controller merely catches up with the others after the first start, a recovery or the loss of its disk.
- An option without a value, as in `--start= --dry-run`, is refused instead of consuming the next argument.
- An isolated node answers `releaseSnapshot` with `unavailable`, so that the client releases the snapshot at the other site.
- A helper's rerun with a wider or narrower token gets `failed_precondition` instead of applying again, if both runs use a common keyspace. That includes the helpers of 0.2.0.
- Concurrent first calls of a Python or TypeScript client no longer exhaust the retry budget when most URLs are silent.
- A scan or backup no longer keeps the deleted large values of other volumes, or of replaced copies, which could fill the disks of a returning site.
- Heavy writes no longer fail a healthy disk with "Writes have been stopped".
- A disk is repaired even if a data block of a table returns other wrong bytes in each read.
- An admin command or `backup restore` no longer exits with 3 when the controllers change their leader during it: the controller determines whether the change was applied, and the command resends it if not.
- `disk list` and `replicaCount` include the copies that stopped volumes may need, so a drain no longer looks finished while volumes wait for the disk.
- The rerun of 0.2.0's transaction helper no longer applies again if another token's request fails under the same id at that moment.
- A Python or TypeScript call that reuses a connection to a paused node now finds a node that answers, also if other URLs are silent.
- `backup follow` no longer deletes the only usable base when a segment that the next base needs is damaged or missing.
- In a full directory, `backup follow` keeps the moment of an unfinished restore into its own cluster.
- A lost backup object no longer changes which transactions `backup undo` reverts. It reverts the selection, or refuses and names the gap.
- 0.2.0's helper no longer reports another office's commit under the same id as that of its own earlier run.
- After its token is widened, 0.2.0's helper no longer applies again if another request fails under its id during the rerun.
- A site that has just been cut off marks its status as unconfirmed, instead of reporting that all counters are stopped.
- If several tokens committed a round under one id, a rerun's error names the version that the caller's token committed.
- The transaction helpers of 0.2.0 no longer report `unknown` in every rerun after a restore reverted another token's commit with the same id.
