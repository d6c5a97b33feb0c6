# A rebuild filled its site, and both sites refused writes

Model-written.

**Found by** models that tested failover, storage and operations: `rebuild_fills_site`, `survivor_fills_itself`, `outage_outlasts_site_loss`,
`rebuild-fills-disks-and-stops-writes`, `rebuild-overflow-fails-whole-site` and `drain-without-room`.

**Cause.** The controller knew only the sizes of large volumes, and ignored the copies that it had already assigned. No node stopped a copy, and partial copies
stayed until the volume reached the target that they prevented.

**Fix.**
- Disks report each volume's size once a second. `SpaceLedger` adds the unfinished copies to a disk's usage. Rebuilds, second domains, moves and the drain check use it.
- First copies in a site go before second ones. A second domain without room takes only the log. Status shows `COPIES_LACK_ROOM`.
- A node fetches a chunk only if the rest of its snapshot fits below 93%. The controller removes stopped copies, and deletes them once two disk groups are in sync.
- While its site has lost disks, a disk above 90% drops second copies, so that later growth does not stop writes.

**Failed attempts.** With placement alone, real disks that were planned to 85% ended at 91 to 94%, so new copies are also given up above 90%. The cause of that
difference was not found. After a restart of the survivor, volumes without a measurement counted as empty; they now count as their disk's mean.
A dropped second copy rejoined at once, until it was marked as out of space.

**Tests.** `RebuildSpaceTest` runs on simulated disks of a finite size; random seeds do not use those. `DrainIsRefusedUnlessAllItsCopiesFitTogether` covers drains.
The tests were not run on the unfixed code; two of them exposed the last two failed attempts. All six reproductions pass.

**Cost.** Redundancy stays reduced where a copy would end above 85%. Reports and the map have new fields. A log-only member does not trim its log, so a survivor without
room still fills at the rate of its writes.
