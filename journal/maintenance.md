# Backup, hardware changes and guided recovery

## Restore by comparison

A restore has to resume and must not mix with existing records. A progress file would resume it, but the backup may be read-only,
and the file says nothing about what others wrote meanwhile. Restore therefore merges the backup with a scan of the cluster. Equal records are
an earlier run's, and any other is a conflict, so one mechanism gives both. The cost is reading the backup twice. No alternative was built.

`create` reached 210 MB/s at best on a device that writes 720 MB/s (docs/backup.md). Chunks are written on another thread, so the limit is the
scan, which has one page in flight. Several cursors on one snapshot need a Scan request that names a snapshot and a new range; that was not built.

## Ids and removal

Disk ids followed the order of the topology file, so a disk added to the third node would have renumbered all later ones. The controller now assigns
ids, and `[[additions]]` records them. It is called before any file is written, and accepts a repeated request, so an interrupted command needs no undo.

Removed rows stay as tombstones that only `get_node()` and `get_disk()` return. Erasing them would make a late message with a removed disk's id abort a node.

## Restarting a node

A drain copies the node's whole data, and a plain restart is a failover. `suspend` reuses the condition of a slow disk, which the planner already evicts and
replaces with log-only members.

The first version failed no transaction, but in four of six restarts a few transactions took over 1 s (`drill maintenance`, 1,000 tx/s, longest gap
1,067 ms). That is the orphan timeout: the suspended node still coordinated transactions when it stopped. It now refuses record calls, and the same
drill's longest gap was 96 ms with seed 1.

## Accepting a loss

Restarting a volume empty is simplest, but the likely case is a site lost while the other was still catching up. That copy holds almost everything, then a gap,
then recent entries. Ordinary recovery picks the highest last entry and waits for the gap for ever. So the map names one disk and an epoch, and that
disk ends the history at its first gap. The rule applies only while no sealed copy has an entry of that epoch or later. Otherwise a second failure could
truncate writes that were acknowledged after the operator's decision.

The test of `declare-lost` after a blackout found a planner defect. The restarted site's disks reported "not open" while the dead site's were still up in the map,
so every volume moved to the dead site and looked lost. A configuration now needs an in-sync copy that both reports and is up.
