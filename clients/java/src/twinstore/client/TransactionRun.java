package twinstore.client;

import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import java.io.InterruptedIOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import twinstore.v1.CommitRequest;
import twinstore.v1.CommitResponse;
import twinstore.v1.GetTransactionRequest;
import twinstore.v1.Mutation;
import twinstore.v1.Outcome;

/** Runs a transaction's function until its commit succeeds. */
final class TransactionRun {
  /** After a conflict, no request starts in this last part of the timeout. Its failure would hide the conflicts. */
  private static final int RERUN_RESERVE_DIVISOR = 10;
  /** A chain of causes can be a cycle. */
  private static final int MAX_CAUSE_COUNT = 100;

  private final Client client;
  private final long startNanos = System.nanoTime();
  private final Duration timeout;
  private final boolean isIdGenerated;
  private final boolean isKeyDefault;
  private final String transactionId;
  private String outcomeKey;
  /** A node looks for the commits of an older release's helpers only from attempt 1 on. */
  private int attempt = 1;
  private int conflictCount;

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
      while (true) {
        // Only the first run reads copies, so their lag delays a transaction once at most.
        var transaction = new Transaction(this, conflictCount == 0);
        CommitResult<T> result = runOnce(function, transaction);
        if (result != null) return result;
        conflictCount++;
        // A stale copy is no sign of contention.
        if (!transaction.mayBeStale)
          Dispatcher.sleep(ThreadLocalRandom.current().nextDouble(1 << Math.min(conflictCount, 7)));
        checkRerunDeadline();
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
      transaction.finish();
      if (isCancellation(error)) throw error;
      if (transaction.error == null && !areReadsValid(transaction)) return null;
      if (transaction.error == null) throw error;
    }
    transaction.finish();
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

  /** Whether an interrupt has ended the function, which must then not run again. */
  private static boolean isCancellation(Throwable error) {
    return Stream.iterate(error, Objects::nonNull, Throwable::getCause)
        .limit(MAX_CAUSE_COUNT)
        .anyMatch(cause
            -> cause instanceof InterruptedException || cause instanceof CancellationException
                || cause instanceof InterruptedIOException && !(cause instanceof SocketTimeoutException));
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
      result = getRequestClient().commit(request.build());
    } catch (TwinstoreException error) {
      if (mutations.isEmpty()) throw error.convertReadError();
      // The first attempt may get the stored failed add of an earlier call. Every later one is new.
      if (error.getCode() != Code.INVALID_ARGUMENT || isIdGenerated || attempt > 1) throw error;
      attempt++;
      return commitAttempt(transaction, mutations);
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
      return getRequestClient().callRecordMethod(method, request, parser);
    } catch (TwinstoreException error) {
      throw error.convertReadError();
    }
  }

  private void checkRerunDeadline() {
    if (conflictCount > 0 && getRemainingTime().compareTo(timeout.dividedBy(RERUN_RESERVE_DIVISOR)) <= 0)
      throw new TwinstoreException(Code.ABORTED, "a condition failed in each of " + conflictCount + " attempts");
  }

  /** Returns the client for a request that starts now. */
  private Client getRequestClient() {
    checkRerunDeadline();
    return client.withTimeout(getRemainingTime());
  }

  private Duration getRemainingTime() {
    return timeout.minusNanos(System.nanoTime() - startNanos);
  }
}
