# B52: a refused undo stops expiry for 30 days

Model-written. Found by a model that tested the fixes of continuous backup.

**Shown.** `backup undo` with a reader token reverted nothing and left its marker.

**Cause.** The marker stayed once a commit had been sent, whatever its answer.

**Fix.** It stays only after a commit, or an error whose outcome is unknown.

**Same mistake.** The rerun of an interrupted undo of a mistyped prefix removed only its own marker. If the whole backup has no write of the job, it now removes the earlier ones too.
In a full directory, the follower deleted objects without checking for markers created while it verified the replacing base. `expire_in_full_location` checks again. A command that starts during that deletion can still fail, because the catalog is stored afterwards.

**Cost.** One more listing in a full directory.

**Test.** `test_refused_undo_leaves_no_marker`, `test_undo_of_no_transaction_removes_the_marker_of_an_interrupted_run` and `RepositoryTest.ExpiryInAFullLocationHonoursAMarkerThatAppearedAfterTheDecision`.
