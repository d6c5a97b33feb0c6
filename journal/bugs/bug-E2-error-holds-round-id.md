# A rerun with the error's id applied twice

Model-written. Found by a model that tested the clients.

**How it showed.** `clients/python-error-id-applies-twice`: the documented way to settle an unknown outcome charged the fee again.

**Cause.** Python's error held the round's id, `ID.1`, so the rerun committed `ID.1.1`. TypeScript and C++ never revealed a generated id.

**Fix.** The error holds `ID`: in `transaction_id`, through `getTransactionId`, or at the end of the C++ message. The round is then cached, so the rerun repeats its request.

**Tests.** `test_rerun_with_the_id_of_the_error_repeats_the_request`, `UnknownOutcomeOfATransactionNamesItsGeneratedId` and "a rerun with the generated id of an unknown outcome applies once". The new tests failed without the fix. The reproduction and its control each passed once afterwards.

**Cost.** A Python program that passed a helper's `error.transaction_id` to `get_transaction` must rerun the helper instead.
