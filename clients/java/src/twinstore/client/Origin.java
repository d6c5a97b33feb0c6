package twinstore.client;

import java.io.IOException;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.SSLContext;

/**
 * The connections to one URL. Thread-safe. A dial belongs to no request, and the newest waiting request gets the next
 * connection: in order of arrival, a backlog would send every request with too little time left.
 */
final class Origin {
  /** Without a bound, a short stall starts a handshake for every request, and they keep the process stalled. */
  private static final int MAX_DIAL_COUNT = 4;
  private static final int MAX_IDLE_COUNT = 256;

  private record IdleConnection(Connection connection, double releaseTime) {}

  private final URI uri;
  private final SSLContext tlsContext;
  /** Both are oldest first. */
  private final Deque<IdleConnection> idle = new ArrayDeque<>();
  private final Deque<CompletableFuture<Connection>> waiters = new ArrayDeque<>();
  private int dialCount;
  private boolean isClosed;

  Origin(String url, SSLContext tlsContext) {
    uri = URI.create(url);
    this.tlsContext = tlsContext;
  }

  Connection takeConnection(long timeoutMs) throws Exception {
    var waiter = new CompletableFuture<Connection>();
    for (IdleConnection entry; (entry = takeIdleConnectionOrEnqueue(waiter)) != null; entry.connection().close()) {
      if (entry.connection().isReusable()) return entry.connection();
    }
    try {
      return waiter.get(timeoutMs, TimeUnit.MILLISECONDS);
    } catch (ExecutionException error) {
      throw (Exception) error.getCause();
    } catch (TimeoutException | InterruptedException error) {
      synchronized (this) {
        if (waiters.remove(waiter) || waiter.isCompletedExceptionally()) throw error;
      }
      return waiter.join();
    }
  }

  private synchronized IdleConnection takeIdleConnectionOrEnqueue(CompletableFuture<Connection> waiter) {
    if (!idle.isEmpty()) return idle.removeLast();
    if (dialCount < MAX_DIAL_COUNT) {
      Workers.startTask(this::runDials);
      dialCount++;
    }
    waiters.add(waiter);
    return null;
  }

  synchronized void releaseConnection(Connection connection) {
    if (!connection.isOpen()) return;
    if (!waiters.isEmpty()) {
      waiters.removeLast().complete(connection);
    } else if (isClosed || idle.size() >= MAX_IDLE_COUNT) {
      connection.close();
    } else {
      idle.add(new IdleConnection(connection, HttpsTransport.readSystemClock()));
    }
  }

  synchronized void closeConnectionsIdleSince(double time) {
    while (!idle.isEmpty() && idle.getFirst().releaseTime() <= time) idle.removeFirst().connection().close();
  }

  /** Requests still work afterwards, but no connection stays idle. */
  synchronized void close() {
    isClosed = true;
    closeConnectionsIdleSince(Double.POSITIVE_INFINITY);
  }

  /** Dials until the other dials suffice for the waiters. */
  private void runDials() {
    Exception failure;
    do {
      failure = null;
      try {
        releaseConnection(Connection.dial(uri, tlsContext));
      } catch (IOException | TimeoutException | RuntimeException error) {
        failure = error;
      }
    } while (finishDial(failure));
  }

  /** A failed dial fails the oldest waiter. Returns whether to dial again. */
  private synchronized boolean finishDial(Exception failure) {
    if (failure != null && !waiters.isEmpty()) waiters.removeFirst().completeExceptionally(failure);
    if (waiters.size() >= dialCount) return true;
    dialCount--;
    return false;
  }
}
