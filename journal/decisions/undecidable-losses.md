# Which open losses no design can decide

Model-written, by reasoning. A case is undecidable if two runs look the same to every working process, and need different answers. Each row also names the part that is not undecidable.

| Id | The two runs | What could still be done |
|---|---|---|
| K1 | North hears nothing from South. South may be destroyed, and North must then acknowledge writes within 30 s. Or South is only cut off, and North is destroyed before the link returns. No byte of those writes can have left North. | Only refusing writes during an outage prevents it, which the requirements exclude. The volumes already wait for an operator instead of serving older data. |
| K2 | A blackout precedes write W. Or it follows W, and every reachable copy of W returns with its image from before W. The reachable disks are the same, byte for byte, and the first run must serve. | Evidence outside those disks. The controllers' write counters are up to 5 s old; exact ones would put etcd on the commit path. Waiting for the other site would end failover after a blackout. The case of one machine is [fixed](../bugs/bug-LD6-rollback-of-one-machine.md). |
| K3 | The follower stopped at moment T. Or it continued, and the store shows its state of T. A restore after the loss of the cluster and the follower has only the store. | A second store, or an operator who knows the time: `restore --at` never takes an older moment instead. A marker that listings omit is [now found](../bugs/bug-K3-listing-omits-marker.md). Hidden segments can still leave moments unlisted, which gives no wrong record. |
| K6 | A client wrote X. Or it wrote Y, and the receiving node's memory turned that into X before any checksum. | A checksum from the client, which changes the API. If only one copy was altered, a read of a majority would decide it, at three times the reads and a round trip across the link. Scrubs omit outcomes, which is decidable and open. |
| B46 | A record was deleted, and the delete committed. Or 0.2.0 scanned its absence, and the cluster then discarded the delete. Neither base has the record, and the segment with the delete may have expired. The same holds for a base that 0.2.0 resumed after lost segments. | Refusing every such base, which is done: both kinds lack `is_history_checked`, and need `--accept-unchecked-base`. |
| LD9 | Each site recovered alone and declared the other lost. South was first and North's clock is behind; or North was first and both clocks are right. No message passed between them, so the stored states are the same. | The order is undecidable, but [a site that restarts now waits](../bugs/bug-LD9-abandoned-recovery-outranks-later.md) while it hears the other. |

[E3](../bugs/bug-E3-undo.md) is fixed, and [K4](log-block-rewrite.md) is prevented.
