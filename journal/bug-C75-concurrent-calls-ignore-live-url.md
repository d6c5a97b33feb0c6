# C75: concurrent first calls fail although a URL works

Model-written. Found by a model that tested the fixes of C35, N8 and C67.

**Symptom.** 40 of 60 concurrent calls of a new Python or TypeScript client failed.

**Cause.** An attempt at the probed URL needs a token of the retry budget.

**State.** Open, and not attempted.

**Expected failure.** `known/concurrent_calls_ignore_live_url`.
