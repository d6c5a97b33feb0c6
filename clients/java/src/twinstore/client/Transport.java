package twinstore.client;

import java.util.Map;

/**
 * What the retry policy needs from the network and the clock. Times are in milliseconds. No method blocks, and
 * callbacks run on any thread, but never inline.
 */
interface Transport {
  String RECORD_SERVICE_PATH = "/twinstore.v1.RecordService/";
  /** A smaller body is one TLS record. */
  int MIN_MONITORED_BYTES = 16 << 10;

  /** {@code body} is null for a GET. */
  record Request(String url, String path, Map<String, String> headers, byte[] body, double deadline) {}

  /** Header names are lower case. */
  record Response(int status, Map<String, String> headers, byte[] body) {
    String getHeader(String name) {
      return headers.getOrDefault(name, "");
    }

    boolean hasHeader(String name) {
      return headers.containsKey(name);
    }

    String getRequestId() {
      return getHeader("twinstore-request-id");
    }
  }

  interface Listener {
    /** Called once, with one argument null. After the deadline, {@code failure} is a TimeoutException. */
    void handleResult(Response response, Exception failure);

    /** Called once there is a connection. No node can act on the request unless it returns true. */
    default boolean maySend() {
      return true;
    }

    /**
     * Part of the request or the response is being transferred at {@code time}, which may be an estimate of the
     * future.
     */
    default void recordProgress(double time) {}
  }

  double readClock();

  void startRequest(Request request, Listener listener);

  default void closeConnectionsIdleSince(double time) {}

  /** Runs {@code onAnswer} if a process runs behind {@code url}, without the cost of a TLS handshake. */
  void startProbe(String url, double deadline, Runnable onAnswer);

  void close();
}
