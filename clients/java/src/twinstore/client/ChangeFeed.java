package twinstore.client;

import java.time.Duration;
import java.util.Iterator;
import twinstore.v1.ReadChangesResponse;

/** The pages of a change feed, without end. See {@link Client#followChanges}. */
final class ChangeFeed implements Iterator<ReadChangesResponse> {
  private static final long POLL_MS = 500;
  private static final Duration MAX_TIMEOUT = Duration.ofMinutes(10);

  private final Client client;
  private final Duration initialTimeout;
  private final String prefix;
  private String token;
  private Duration timeout;
  private boolean isCaughtUp;

  ChangeFeed(Client client, Duration timeout, String prefix, String token) {
    this.client = client;
    this.initialTimeout = timeout;
    this.timeout = timeout;
    this.prefix = prefix;
    this.token = token;
  }

  @Override
  public boolean hasNext() {
    return true;
  }

  @Override
  public ReadChangesResponse next() {
    if (isCaughtUp) {
      timeout = initialTimeout;
      Dispatcher.sleep(POLL_MS);
    }
    while (true) {
      try {
        ReadChangesResponse page = client.withTimeout(timeout).readChanges(prefix, token);
        token = page.getNextToken();
        isCaughtUp = page.getIsCaughtUp();
        return page;
      } catch (TwinstoreException error) {
        if (!error.getCode().isTransient()) throw error;
        // A slow link may need longer for a large page.
        if (error.getCode() == Code.DEADLINE_EXCEEDED && timeout.compareTo(MAX_TIMEOUT) < 0) {
          timeout = Duration.ofMillis(Math.min(2 * timeout.toMillis(), MAX_TIMEOUT.toMillis()));
        }
        Dispatcher.sleep(Math.max(error.retryAfterMs, POLL_MS));
      }
    }
  }
}
