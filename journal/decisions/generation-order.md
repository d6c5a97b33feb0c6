# The order of generations

Model-written.

## Problem

`controller recover` runs without a quorum, so nothing agrees on its generation. Two of them [forked the map](../bugs/bug-LD4-concurrent-recoveries-fork-map.md).
The controllers may not reach each other, so the nodes, which hold the data, have to arbitrate.

## Options

| Option | Verdict |
|---|---|
| Add the controller's id to the clock's second. | Not built. The loser is fenced only after it has been heard, and may commit until then on disks that the winner does not wait for. |
| Nodes promise before the controller commits to the recovery. | Not built. A recovery that is then abandoned must release the promises, and one that has crashed cannot. A timeout would make safety depend on timing. |
| Every recovery waits for every disk's inventory. | Safe, because applying the map is the promise. It would end service without `declare-lost` when only an evicted disk group is missing. |
| Nodes promise after the generation is on the controller's disk, and before its map is final. | Chosen. A node that gives no promise is treated like an absent one, so nodes of 0.3.0 and a crash during the recovery need no special case. |
| Fence a controller when a node reports a higher generation. | Not built. If the recovering controller is lost, the fenced data may be the only map. The quorum only stops deciding, and can be recovered. |

## Numbers

A generation is `round × 100,000 + controller index × 100`, in the first round above everything that the present controllers, the nodes and the map show. Its first revision is 10^6 times that, as in 0.3.0,
so any two are 10^8 revisions apart, and the round is at least the number of 15 s periods since 2023. Revisions then exceed 2^53, and JSON has them as strings.

## What the clock provided

It orders a recovery after one that no reachable process knows, and no other evidence does. The first design dropped it, which was a [regression](../bugs/bug-LD9-abandoned-recovery-outranks-later.md). It now gives the round a floor. For a wrong clock, these cases have rules:

- **One of the two still waits for the other's disks.** The higher one wins, and finds the other's writes in the inventories.
- **Both have declared disks lost.** Both may have served, and an arbitrary order could replace the live history with the abandoned one. The map lists its generations, and a node refuses an unrelated one that
  lacks its fences and has others. Status reports `MAP_CONFLICT`. A promise [does not lift that refusal](../bugs/bug-LD12-promise-disables-fork-check.md).
- **The state files were deleted.** A disk's outline raises its node's generation, so the controllers ask for another recovery.

## Limits

- A controller repeats a number only if it loses its state, and no process that heard the number is reachable.
- A node writes its promise in the background, like its map revision. A power loss within that write forgets it.
