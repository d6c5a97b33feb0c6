# How the clients name a transaction

Model-written.

## Problem

A failed condition used up its id, so the helpers committed round N under `ID.N`. A lookup of `ID` then found nothing, and a plain resend charged the fee again. Each of the three clients also
cached the records of its last 1,024 ids, so that a rerun could repeat its request. With outcome keys and attempt numbers in the node, the helpers keep one id, and the caches are gone.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| A rerun of `balance + 2` | It reads its own write and gets `already_exists`, which now always means "committed". | Keeping the cache: it gave one answer in the same process and another after a restart, so applications had to handle both anyway. |
| The outcome key of a `commit` with the caller's id | None: the id commits once in each keyspace. | The first mutated key: a rerun that picks another plate would get another name, and commit twice. |
| The outcome key in that call's error | `KEYSPACE/` of the first mutation. | None: a caller would guess a mutated key, abort a name that the request never had, and believe that nothing was charged. |
| The helper's default, if the token may only read the first key | `permission_denied`, which names `outcomeKey`. | Falling back to a mutated key, for the same reason as above. |
| A helper that meets an abort | The error `aborted`. | A result: callers do not inspect the helper's result, because it has always been a commit. |
| A function that fails in a rerun | One `GetTransaction` after the read, then the validation of the records. | A commit without mutations that also finds outcomes, which was a special case in the node. |

## Check

Six Python threads and four TypeScript loops ran helpers and plain commits for 100 s with timeouts of 15 to 400 ms, while sites and nodes were paused, killed and lost power. Reruns changed their
mutations, their keyspace and, in Python, their token; 40% of the unknown outcomes were settled by an abort. Of 28,277 transactions, 19,517 were reported as committed. Exactly those were applied, each once,
and the shared counters had the same sum. Python alone saw 543 aborts that returned a commit, 547 that won, and 574 `already_exists`. One run.

One wrong guess in a test: a rerun that read another, absent key computed the same `0 - 2`, and rightly got the original commit instead of `already_exists`.
