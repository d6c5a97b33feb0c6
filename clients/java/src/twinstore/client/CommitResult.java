package twinstore.client;

import twinstore.v1.CommitResponse;
import twinstore.v1.Outcome;

/**
 * The outcome of a commit.
 *
 * @param value what the function of {@link Client#runTransaction} returned; else null
 * @param requestId the node's Twinstore-Request-Id, which leads to its log lines
 */
public record CommitResult<T>(CommitResponse response, T value, String requestId) {
  /** False after a failed condition or an abort. */
  public boolean isCommitted() {
    return response.getOutcome() == Outcome.OUTCOME_COMMITTED;
  }
}
