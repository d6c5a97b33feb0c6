# B55: after an undo of a restore, a resend applied twice

Model-written. Found by a model that tested the operator's tools.

**Cause.** The undo reverted the restore's writes, but the restore history still counted the earlier transactions as reverted.

**Fix.** An undo whose prefix selects a write with a generated restore id is refused before it writes.

**Test.** `test_undo_refuses_the_writes_of_a_restore`.

**Cost.** A job whose ids start with `restore-` may need a longer prefix or `--after`.

**Remainder, from reading.** Restores of 0.2.0 and those with an id chosen through the API are not recognized.
