# U6: a small volume counted as full after the upgrade from 0.1.0

Model-written. A model that tested the operator's tools found it: `operations/upgrade-false-volumes-full`.

**Cause.** The shared blob files were attributed to volumes by their share of the tables.

**Fix.** The migration first adds up each volume's blob references. Moved values are subtracted, and a volume is measured again after its deletions are compacted.

**Test.** `BlobsCountOnlyForTheirOwnVolumes` fails without the fix. The reproduction and its control pass.

**Cost.** One read of the tables at each start, until the migration ends. Meanwhile a volume's size omits its blobs.

**Since files per volume.** That measurement is gone. No blob counts for another volume, but a volume's size omits its blobs until they are migrated: `SizeOfAVolumeIsExpectedToOmitItsBlobsBeforeTheirMigration`.
