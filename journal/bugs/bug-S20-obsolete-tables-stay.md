# S20: a removed volume's space does not return

Model-written. `StoreFaultTest.FullDiskFreesSpaceOfRemovedVolumeAndRestoresReserve` found it: it failed once in CI, and in 2 of 240 further runs.

**Symptom.** A full disk stayed full after a volume was removed, against promise O21. RocksDB's manifest had dropped the tables, but their files remained.

**Cause.** RocksDB searches for obsolete files after a flush, a compaction or an iterator. If a point read or a size estimate is in progress when a compaction ends,
it is the last user of the input tables, and starts no search. A disk that refuses writes has no further flush.

**Fix.** The space reclaimer starts that search whenever table files are not live and no compaction runs.
`EnableFileDeletions` does so when its counter reaches zero (RocksDB's `DBImpl::EnableFileDeletions`).

**Cost.** One listing of the tables per search for garbage. The searches still take at most 2% of the time.

**Test.** `StoreFaultTest.FreesSpaceOfVolumeThatIsRemovedDuringReads`. It takes 7 s; without the fix, four of four runs had not finished after 20 s.
