# U6: deleted records kept their space beside many outcomes

Model-written. A model that tested storage found it: `storage/deleted-records-keep-space`.

**Cause.** Deletions were compared with an estimate of all cells, from the mean size of the tables' entries. Outcomes, and other volumes' small records, inflated it.

**Fix.** Each table counts its records by generation. The reclaimer measures and compacts only the records.

**Test.** `ReclaimerFreesDeletedRecordsBesideManySmallCells` fails without the fix. The reproduction and its control pass.

**Cost.** One table property. A range with a table of 0.2.0 keeps the estimate, over the records' keys only.
