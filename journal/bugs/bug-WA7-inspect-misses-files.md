# WA7: `inspect` passed damaged and missing files

Model-written. Found by a model-written tester. Fixed. This is the half of WA7 that concerns disks.

**Shown.** `inspect` exited with 0 although a staged value was zeroed, `log-values/` was deleted, or `cells/catalog-1` was damaged. In the first two cases the node then found that it had lost synced data.

**Cause.** It called two of recovery's three readers. It also could not see the files that recovery replaces without a finding.

**Fix.** `storage/disk_files.cc` lists every kind of file, what verifies it, and whether it is required. `inspect` runs all three readers, and verifies the remaining kinds from that list.
Its `Disk` refuses writes, because the reader of segments marks a suspect file.

**Test.** `InspectionTest` checks that the list matches the files of a real disk. It inverts a bit in each file, truncates it and deletes it, and compares the inspection with the list and with a recovery.

**Cost.** `inspect` also reads the staged values. It exits with 2 for damage that the node would repair silently, such as one copy of the catalog.
