# IS2: large reads across the link suspend a healthy site

Model-written. Found by a model-written tester of 0.3.0.

**Symptom.** On a 200 Mb/s link, one office's Gets or scans of 500 KB photos, or two reports' Gets of 10 MB of keys, suspended South about twice in 25 s. A fifth to a half of other offices' requests failed.

**Cause.** Nothing bounded the bytes of reads on the link, which is one FIFO queue. Many of them also shared the data lane with mirroring, whose backlog the controller takes for a slow link.

**Fix.** Every request or reply of a read with 8 KiB or more passes `LinkScheduler`: Gets, scans, feeds and snapshot pages. See [the decision](../decisions/paced-reads.md). The controller is unchanged, because paced traffic leaves no backlog that it could misjudge.

**Cost.** While reads fill the link, each crossing waits about 30 ms more. On a fast link, see the decision's figures.

**Remains.**
- Messages to a node of 0.3.0 are not paced, so the bug lasts until both ends are upgraded.
- A busy reply to a counter's read pauses batch work for a second, as every such reply does, although the link may be its only cause.
- Only the first page of a counter's scan of one volume is refused at the link; the admission windows slow the others.
- With the nodes' CPUs starved by other programs, one run also refused 41 of 2,444 small reads.

**Tests.** `LinkReadTest.*`. Without pacing, its four load tests fail.
