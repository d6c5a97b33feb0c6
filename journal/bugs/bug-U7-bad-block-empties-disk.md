# U7: one damaged byte emptied a disk that was over 44% full

Model-written. A model that tested earlier suspicions showed it: `known/bad_block_empties_disk`.

**Cause.** The repair copied all readable volumes or none.

**Fix.** Without room for all, it deletes each volume's old files once its copy is durable. A marker makes the next open resume the move.
It keeps level 0, and each table that a read of another volume opens.

**Failed attempt.** A quarantine that an operator moved back was ignored for a volume whose rebuild had only begun. Such a rebuild is now replaced.

**Rejected.** Hard links would save only large values.

**Tests.** `DamagedFullDiskTest`, also with power losses; `OperatorSalvagesQuarantineThatDidNotFitTwice`. `OnlyTheDamagedVolumeIsLost` fails without the fix. The reproduction and its control pass.

**Cost.** The quarantine then lacks the copied volumes. A volume that is larger than the free space stays only there, and so do most volumes in the blob files of format 2.

**Expected failure.** `DamagedFullDiskTest.VolumeLargerThanTheFreeSpaceIsExpectedToStayInTheQuarantine`.
