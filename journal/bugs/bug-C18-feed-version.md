Model-written.

# The feed gave one version several values

| | |
|---|---|
| Found by | A model that tested the clients. |
| Symptom | A put that was conditional on a feed record's version overwrote acknowledged adds: 24,000 acknowledged, 20,900 stored. |
| Cause | An add that is logged after one with a higher timestamp keeps the record's version. `Get` waits for undecided adds, but the feed published each intermediate sum. |
| Failed attempt | Lowering the version by the number of adds in progress. If one of them aborted, the feed's last version differed from the stored one for good, which `ChangeFeedTest` noticed. Logging adds in timestamp order was rejected, because it can deadlock across volumes. A second version waited for the feed's own closed timestamp after an abort. A model that tested it showed that the feed then claimed to be caught up for 2 s, which misled `undo`, and that each page of a backlog read the whole remaining log. |
| Fix | `ChangeReplyBuilder` reads ahead to the key's next change or a closed timestamp. A superseded value shows its version minus 1. An add that was alone on its key is marked in the log, and needs no such wait. After an abort the owner logs a closed timestamp at once, and later commits also bound the lookahead. Entries of 0.2.0 lack these marks, so a backlog from before the upgrade keeps the bug. |
| Tests | `ChangeFeedTest` requires a lower version for each superseded value. 34 of its 40 cases fail without the fix. `AbortedAddTest` fails with the second version. |
| Cost | Two bytes per logged add. If a concurrent add aborts, the owner logs one small command, at most one per tick. |
| Later | [Entries without offsets](../decisions/missing-bounds.md) no longer have the bug. |
