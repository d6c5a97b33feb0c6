# A healed simulated disk kept its old usage

Model-written. Found by simulator seeds 348 and 478, after placement began to count bytes.

**How it showed.** "Redundancy was not restored": volumes stayed at three of four copies after all faults had ended.

**Cause.** The controller keeps a disk's last measurement until the next. The simulated store sent none while its usage was 0, so a disk that had been 88% full never had room again. The real store reports every measurement.

**Fix.** The simulated store always reports its usage. No check, limit or seed changed.

**Tests.** Both seeds failed before, pass now with their filling disks, and are in `failed_seeds.txt`. Seeds 1 to 3,000 pass.

**A second bug.** With that change `LargeVolumeStaysOnItsFullDisks` failed. Placement preferred a volume's size in the last usage report to its newer size as a large volume, and moved it to a disk without room. It now takes the larger, and the unchanged test passes.

**Cost.** None.
