package twinstore.client;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Flow;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.net.ssl.SSLContext;

/**
 * The Transport of a real client. Each request has its own thread: sendAsync() completes on the common pool, which the
 * callers of a parallel stream would block.
 */
final class HttpsTransport implements Transport {
  /** A smaller body is one TLS record. */
  private static final int MIN_MONITORED_BYTES = 16 << 10;
  /**
   * The kernel's buffer hides an upload's progress, so it is assumed to run at 2 Mb/s, until a hedge at this part of
   * the timeout.
   */
  private static final double UPLOAD_BYTES_PER_MS = 250;
  private static final double MAX_UPLOAD_FRACTION = 2.0 / 3;
  /** A shorter timeout is no evidence of a dead connection. */
  private static final double MIN_SILENCE_MS = 1000;
  private static final int HTTPS_PORT = 443;
  private static final ExecutorService WORKERS = Executors.newCachedThreadPool(HttpsTransport::createThread);
  private static final ScheduledThreadPoolExecutor TIMERS =
      new ScheduledThreadPoolExecutor(1, HttpsTransport::createThread);

  static {
    TIMERS.setRemoveOnCancelPolicy(true);
  }

  private final SSLContext tlsContext;
  /** JDK 17 cannot close its idle connections, except by dropping it. Null until the next request. */
  private HttpClient httpClient;

  HttpsTransport(ClientConfig config) throws IOException {
    tlsContext = TlsContexts.createContext(config);
    getHttpClient();
  }

  private static Thread createThread(Runnable task) {
    var thread = new Thread(task, "twinstore");
    thread.setDaemon(true);
    return thread;
  }

  private synchronized HttpClient getHttpClient() {
    if (httpClient == null) {
      httpClient = HttpClient.newBuilder()
                       .version(HttpClient.Version.HTTP_1_1)
                       .proxy(HttpClient.Builder.NO_PROXY)
                       .sslContext(tlsContext)
                       .executor(WORKERS)
                       .build();
    }
    return httpClient;
  }

  private synchronized void dropHttpClient(HttpClient used) {
    if (httpClient == used) httpClient = null;
  }

  @Override
  public synchronized void close() {
    httpClient = null;
  }

  @Override
  public double readClock() {
    return System.nanoTime() / 1e6;
  }

  private int getRemainingMs(double deadline) {
    return (int) Math.max(deadline - readClock(), 1);
  }

  @Override
  public void startProbe(String url, double deadline, Runnable onAnswer) {
    WORKERS.execute(() -> {
      URI uri = URI.create(url);
      try (var socket = new Socket(Proxy.NO_PROXY)) {
        socket.connect(new InetSocketAddress(uri.getHost(), uri.getPort() < 0 ? HTTPS_PORT : uri.getPort()),
            getRemainingMs(deadline));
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
    WORKERS.execute(() -> runRequest(request, listener));
  }

  private void runRequest(Request request, Listener listener) {
    double startTime = readClock();
    var isFinished = new AtomicBoolean();
    HttpClient client = getHttpClient();
    var exchange = new FutureTask<Void>(() -> {
      Response response = null;
      Exception failure = null;
      try {
        response = sendRequest(client, request, listener);
      } catch (IOException | RuntimeException error) {
        failure = error;
      }
      if (!isFinished.getAndSet(true)) listener.handleResult(response, failure);
      return null;
    });
    Runnable timeOut = () -> {
      if (isFinished.getAndSet(true)) return;
      // A firewall that has lost its state drops the packets of all old connections.
      if (readClock() - startTime >= MIN_SILENCE_MS && request.body() != null) dropHttpClient(client);
      // The interrupt closes the connection.
      exchange.cancel(true);
      listener.handleResult(null, new TimeoutException("timed out"));
    };
    Future<?> timer = TIMERS.schedule(timeOut, getRemainingMs(request.deadline()) + 1L, TimeUnit.MILLISECONDS);
    exchange.run();
    if (isFinished.get()) timer.cancel(false);
  }

  private Response sendRequest(HttpClient client, Request request, Listener listener)
      throws IOException, InterruptedException {
    HttpRequest.Builder builder = HttpRequest.newBuilder(URI.create(request.url() + request.path()));
    request.headers().forEach(builder::header);
    builder.header("connect-timeout-ms", Integer.toString(getRemainingMs(request.deadline())));
    if (request.body() != null) {
      // Such a request is complete without its publisher.
      if (request.body().length == 0 && !listener.maySend()) throw new IOException("the call has ended");
      builder.POST(createPublisher(request, listener));
    }
    HttpResponse<byte[]> response =
        client.send(builder.build(), head -> new ProgressSubscriber(() -> listener.recordProgress(readClock())));
    Map<String, String> headers = new HashMap<>();
    response.headers().map().forEach((name, values) -> headers.put(name.toLowerCase(Locale.ROOT), values.get(0)));
    return new Response(response.statusCode(), headers, response.body());
  }

  /** HttpClient subscribes once it has a connection, and has sent the headers. */
  private HttpRequest.BodyPublisher createPublisher(Request request, Listener listener) {
    byte[] body = request.body();
    if (body.length == 0) return HttpRequest.BodyPublishers.noBody();
    Flow.Publisher<ByteBuffer> publisher = subscriber -> {
      if (!listener.maySend()) {
        subscriber.onSubscribe(new IdleSubscription());
        subscriber.onError(new IOException("the connection came too late"));
        return;
      }
      double maxUploadMs = MAX_UPLOAD_FRACTION * getRemainingMs(request.deadline()) - Call.MIN_HEDGE_DELAY_MS;
      if (body.length >= MIN_MONITORED_BYTES) {
        listener.recordProgress(readClock() + Math.min(body.length / UPLOAD_BYTES_PER_MS, maxUploadMs));
      }
      HttpRequest.BodyPublishers.ofByteArray(body).subscribe(subscriber);
    };
    return HttpRequest.BodyPublishers.fromPublisher(publisher, body.length);
  }

  private static final class IdleSubscription implements Flow.Subscription {
    @Override
    public void request(long count) {}

    @Override
    public void cancel() {}
  }

  private static final class ProgressSubscriber implements HttpResponse.BodySubscriber<byte[]> {
    private final HttpResponse.BodySubscriber<byte[]> target = HttpResponse.BodySubscribers.ofByteArray();
    private final Runnable onProgress;

    ProgressSubscriber(Runnable onProgress) {
      this.onProgress = onProgress;
    }

    @Override
    public CompletionStage<byte[]> getBody() {
      return target.getBody();
    }

    @Override
    public void onSubscribe(Flow.Subscription subscription) {
      target.onSubscribe(subscription);
    }

    @Override
    public void onNext(List<ByteBuffer> buffers) {
      onProgress.run();
      target.onNext(buffers);
    }

    @Override
    public void onError(Throwable error) {
      target.onError(error);
    }

    @Override
    public void onComplete() {
      target.onComplete();
    }
  }
}
