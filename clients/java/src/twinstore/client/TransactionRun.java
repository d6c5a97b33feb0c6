package twinstore.client;

import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import twinstore.v1.CommitRequest;
import twinstore.v1.CommitResponse;
import twinstore.v1.GetTransactionRequest;
import twinstore.v1.Mutation;
import twinstore.v1.Outcome;

/** Runs a transaction's function until its commit succeeds. */
final class TransactionRun {
  private final Client client;
  private final long startNanos = System.nanoTime();
  private final Duration timeout;
  private final boolean isIdGenerated;
  private final boolean isKeyDefault;
  private final String transactionId;
  private String outcomeKey;
  /** A node looks for the commits of an older release's helpers only from attempt 1 on. */
  private int attempt = 1;

  TransactionRun(Client client, Duration timeout, String transactionId, String outcomeKey) {
    this.client = client;
    this.timeout = timeout;
    isIdGenerated = transactionId.isEmpty();
    isKeyDefault = outcomeKey.isEmpty();
    this.transactionId = isIdGenerated ? UUID.randomUUID().toString() : transactionId;
    this.outcomeKey = outcomeKey;
    // A default would depend on the records, and so could differ in a rerun, which would commit again.
    if (isKeyDefault && !isIdGenerated) {
      throw new TwinstoreException(Code.INVALID_ARGUMENT, "a transaction with a transactionId needs an outcomeKey");
    }
  }

  <T, E extends Exception> CommitResult<T> runFunction(TransactionFunction<T, E> function) throws E {
    try {
      for (int runCount = 1;; runCount++) {
        // Only the first run reads copies, so their lag delays a transaction once at most.
        var transaction = new Transaction(this, runCount == 1);
        CommitResult<T> result = runOnce(function, transaction);
        if (result != null) return result;
        // A stale copy is no sign of contention.
        if (!transaction.mayBeStale)
          Dispatcher.sleep(ThreadLocalRandom.current().nextDouble(1 << Math.min(runCount, 7)));
        if (getRemainingTime().isNegative()) {
          throw new TwinstoreException(Code.ABORTED, "a condition failed in each of " + runCount + " attempts");
        }
      }
    } catch (TwinstoreException error) {
      throw error.setName(transactionId, outcomeKey);
    }
  }

  /** Returns null if the function must run again. */
  private <T, E extends Exception> CommitResult<T> runOnce(TransactionFunction<T, E> function, Transaction transaction)
      throws E {
    T value = null;
    try {
      value = function.run(transaction);
    } catch (Exception | AssertionError error) {
      transaction.isFinished = true;
      if (transaction.error == null && !areReadsValid(transaction)) return null;
      if (transaction.error == null) throw error;
    }
    transaction.isFinished = true;
    TwinstoreException error = transaction.error;
    if (error == null) {
      // Every earlier attempt has failed for good, so this one may have another name.
      if (isKeyDefault) outcomeKey = transaction.writes.keySet().stream().findFirst().orElse(outcomeKey);
      try {
        CommitResult<Void> result = commitAttempt(transaction, transaction.writes.values());
        return result.isCommitted() ? new CommitResult<>(result.response(), value, result.requestId()) : null;
      } catch (TwinstoreException failure) {
        error = failure;
      }
    }
    // Inconsistent records may have caused a refusal of the request's content.
    boolean isContentError = error.getCode() == Code.INVALID_ARGUMENT || error.getCode() == Code.PERMISSION_DENIED;
    if (!isContentError || areReadsValid(transaction)) throw error;
    return null;
  }

  /** The reads may be stale or from different moments, so an error counts only if they hold together. */
  private boolean areReadsValid(Transaction transaction) {
    if (!isIdGenerated) checkUncommitted();
    return transaction.isLinearizable() || commitAttempt(transaction, List.of()).isCommitted();
  }

  private CommitResult<Void> commitAttempt(Transaction transaction, Collection<Mutation> mutations) {
    var request = CommitRequest.newBuilder().addAllConditions(transaction.listConditions()).addAllMutations(mutations);
    if (!mutations.isEmpty()) {
      // The commit of an earlier call has validated only that call's reads.
      request.setRequiresSameConditions(true);
      request.setTransactionId(transactionId).setOutcomeKey(outcomeKey).setAttempt(attempt);
    }
    if (request.getConditionsCount() + mutations.size() == 0) {
      return new CommitResult<>(CommitResponse.newBuilder().setOutcome(Outcome.OUTCOME_COMMITTED).build(), null, "");
    }
    CommitResult<Void> result;
    try {
      result = client.withTimeout(getRemainingTime()).commit(request.build());
    } catch (TwinstoreException error) {
      throw mutations.isEmpty() ? error.convertReadError() : error;
    }
    if (result.response().getOutcome() == Outcome.OUTCOME_ABORTED) {
      throw new TwinstoreException(
          Code.ABORTED, "transaction \"" + transactionId + "\" was aborted, and can never commit");
    }
    attempt = Math.max(attempt, result.response().getNextAttempt());
    return result;
  }

  /** A function may fail on an earlier run's own write, and its caller must not take that for a refusal. */
  private void checkUncommitted() {
    CommitResponse stored;
    try {
      var request =
          GetTransactionRequest.newBuilder().setTransactionId(transactionId).setOutcomeKey(outcomeKey).build();
      stored = read("GetTransaction", request, CommitResponse.parser());
    } catch (TwinstoreException error) {
      // A stored failed add, or a name that no commit can have.
      if (error.getCode() == Code.INVALID_ARGUMENT) return;
      throw error;
    }
    if (stored.getOutcome() == Outcome.OUTCOME_COMMITTED) {
      throw new TwinstoreException(
          Code.ALREADY_EXISTS, "transaction \"" + transactionId + "\" has committed at version " + stored.getVersion());
    }
  }

  <R> R read(String method, Message request, Parser<R> parser) {
    try {
      return client.withTimeout(getRemainingTime()).callRecordMethod(method, request, parser);
    } catch (TwinstoreException error) {
      throw error.convertReadError();
    }
  }

  private Duration getRemainingTime() {
    return timeout.minusNanos(System.nanoTime() - startNanos);
  }
}
