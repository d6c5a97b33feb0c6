Model-written.

# The feed gave one version several values

| | |
|---|---|
| Found by | A model that tested the clients. |
| Symptom | A put that was conditional on a feed record's version overwrote acknowledged adds: 24,000 acknowledged, 20,900 stored. |
| Cause | An add that is logged after one with a higher timestamp keeps the record's version. `Get` waits for undecided adds, but the feed published each intermediate sum. |
| Failed attempt | Lowering the version by the number of adds in progress. If one of them aborted, the feed's last version differed from the stored one for good, which `ChangeFeedTest` noticed. Logging adds in timestamp order was rejected, because it can deadlock across volumes. |
| Fix | `ChangeReplyBuilder` reads ahead to the key's next change or a closed timestamp. A superseded value shows its version minus 1. An add that was alone on its key is marked in the log, and needs no such wait. |
| Tests | `ChangeFeedTest` requires a lower version for each superseded value. 34 of its 40 cases fail without the fix. |
| Cost | Two bytes per logged add. If a concurrent add aborts, the volume's feed pauses until the next closed timestamp, for about 2 s. |
