# F28: a source that is starved of CPU stalls the end of a rebuild

Open. Model-written, from [one run on separate machines](../measurements/where-the-time-goes.md#5786da36).

**Symptom:** the rebuild of an empty site had moved 99% of 110 GB after 134 s, and was unfinished when the observation ended at 208 s. Three sources had data waiting for the link throughout,
and mostly sent under 1 MB/s, against 50 for the others. A fourth fell to that rate midway. The hypervisor withheld 21 to 41% of these machines, and their round trip across the link was 12 ms instead of 5.

**Probable cause:** a source's own stalls delay all of its round trips in an interval, which `LinkWindow` takes for a queue, so its window stays near the minimum. Targets took most of their copies from other sources, but some fetches stayed.
The windows were not recorded, and it was not reproduced: the pacer's model draws independent pauses for each interval. Whether the rebuild would have ended, and when, is not known.

**Untested remedies:** `control.resync_pacing=fixed-rate` does not use that window. A fix could subtract the delay that the node also sees inside its site, or move a fetch away from a source that makes little progress.
