package twinstore.client;

import java.io.IOException;
import java.lang.ref.Cleaner;
import java.net.Proxy;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.net.ssl.SSLContext;

/**
 * The Transport of a real client. Each request has its own thread. It does not use java.net.http.HttpClient, which
 * starts a handshake for every request that finds no idle connection, and discards it with that request.
 */
final class HttpsTransport implements Transport {
  /**
   * A proxy may drop the node's reports of an upload's progress. So it is also assumed to run at 2 Mb/s, until a hedge
   * at this part of the timeout.
   */
  private static final double UPLOAD_BYTES_PER_MS = 250;
  private static final double MAX_UPLOAD_FRACTION = 2.0 / 3;
  /** A shorter timeout is no evidence of a dead connection. */
  private static final double MIN_SILENCE_MS = 1000;
  private static final Cleaner CLEANER = Cleaner.create();

  private final SSLContext tlsContext;
  private final Map<String, Origin> origins = new ConcurrentHashMap<>();

  HttpsTransport(ClientConfig config) throws IOException {
    tlsContext = TlsContexts.createContext(config);
    Map<String, Origin> unclosed = origins;
    CLEANER.register(this, () -> closeOrigins(unclosed));
  }

  private static void closeOrigins(Map<String, Origin> origins) {
    for (String url : origins.keySet()) {
      Origin origin = origins.remove(url);
      if (origin != null) origin.close();
    }
  }

  @Override
  public void close() {
    closeOrigins(origins);
  }

  static double readSystemClock() {
    return System.nanoTime() / 1e6;
  }

  @Override
  public double readClock() {
    return readSystemClock();
  }

  private int getRemainingMs(double deadline) {
    return (int) Math.max(deadline - readClock(), 1);
  }

  @Override
  public void startProbe(String url, double deadline, Runnable onAnswer) {
    Workers.startTask(() -> {
      try (var socket = new Socket(Proxy.NO_PROXY)) {
        socket.connect(Connection.resolveAddress(URI.create(url)), getRemainingMs(deadline));
        socket.setSoTimeout(getRemainingMs(deadline));
        socket.shutdownOutput();
        // Only a running process closes its end too. The kernel of a paused one just accepts.
        socket.getInputStream().read();
      } catch (IOException error) {
        return;
      }
      onAnswer.run();
    });
  }

  @Override
  public void startRequest(Request request, Listener listener) {
    Workers.startTask(() -> {
      Response response = null;
      Exception failure = null;
      try {
        response = sendRequest(request, listener);
      } catch (Exception error) {
        failure = error;
      }
      listener.handleResult(response, failure);
    });
  }

  private Response sendRequest(Request request, Listener listener) throws Exception {
    StringBuilder head = formatHead(request);
    Origin origin = origins.computeIfAbsent(request.url(), url -> new Origin(url, tlsContext));
    Connection connection = origin.takeConnection(getRemainingMs(request.deadline()) + 1L);
    double startTime = readClock();
    try {
      if (!listener.maySend()) throw new TimeoutException("the connection came too late");
      int timeoutMs = getRemainingMs(request.deadline());
      appendHeader(head, "connect-timeout-ms", Integer.toString(timeoutMs));
      byte[] body = request.body() == null ? new byte[0] : request.body();
      return connection.runOperation(timeoutMs + 1L, () -> runExchange(connection, head, body, timeoutMs, listener));
    } catch (IOException | TimeoutException error) {
      // A node that lost power resets each old connection only when it is used. A firewall that lost its state drops
      // the packets of old connections to every node.
      if (error instanceof IOException) origin.closeConnectionsIdleSince(startTime);
      if (readClock() - startTime >= MIN_SILENCE_MS) closeConnectionsIdleSince(startTime);
      throw error;
    } finally {
      origin.releaseConnection(connection);
    }
  }

  @Override
  public void closeConnectionsIdleSince(double time) {
    for (Origin origin : origins.values()) origin.closeConnectionsIdleSince(time);
  }

  private static StringBuilder formatHead(Request request) {
    URI uri = URI.create(request.url() + request.path());
    var head = new StringBuilder(request.body() == null ? "GET " : "POST ").append(uri.getRawPath());
    appendHeader(head.append(" HTTP/1.1\r\n"), "host", uri.getRawAuthority());
    if (request.body() != null) appendHeader(head, "content-length", Integer.toString(request.body().length));
    request.headers().forEach((name, value) -> appendHeader(head, name, value));
    return head;
  }

  private static void appendHeader(StringBuilder head, String name, String value) {
    if (value.chars().anyMatch(character -> character < ' ' || character > 0xff)) {
      throw new IllegalArgumentException("the header " + name + " has a control character or is not Latin-1");
    }
    head.append(name).append(": ").append(value).append("\r\n");
  }

  private Response runExchange(Connection connection, StringBuilder head, byte[] body, int timeoutMs, Listener listener)
      throws IOException {
    boolean isMonitored = body.length >= MIN_MONITORED_BYTES;
    if (isMonitored) appendHeader(head, "twinstore-upload-progress", "true");
    byte[] headBytes = head.append("\r\n").toString().getBytes(StandardCharsets.ISO_8859_1);
    double maxUploadMs = MAX_UPLOAD_FRACTION * timeoutMs - Call.MIN_HEDGE_DELAY_MS;
    double assumedEndTime = readClock() + (isMonitored ? Math.min(body.length / UPLOAD_BYTES_PER_MS, maxUploadMs) : 0);
    var isUploaded = new AtomicBoolean(!isMonitored);
    if (isMonitored) {
      listener.recordProgress(assumedEndTime);
      // The node starts its reports once it has the head's TLS record. This thread reads them during the upload.
      connection.write(headBytes);
      Workers.startTask(() -> {
        try {
          connection.write(body);
          isUploaded.set(true);
        } catch (IOException error) {
          // The reader gets the same error, or an early response.
        }
      });
    } else {
      connection.write(ByteBuffer.allocate(headBytes.length + body.length).put(headBytes).put(body).array());
    }
    var reader = new HttpResponseReader(
        connection.getInput(), () -> listener.recordProgress(Math.max(assumedEndTime, readClock())));
    Response response = reader.readResponse();
    if (!reader.isKeepAlive() || !isUploaded.get()) connection.close();
    return response;
  }
}
