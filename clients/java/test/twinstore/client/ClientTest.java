package twinstore.client;

import com.google.protobuf.Message;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import twinstore.v1.Add;
import twinstore.v1.CommitRequest;
import twinstore.v1.GetRequest;
import twinstore.v1.GetStatusRequest;
import twinstore.v1.GetStatusResponse;
import twinstore.v1.Mutation;
import twinstore.v1.Record;
import twinstore.v1.ScanRequest;

/**
 * What is particular to the Java client. tests/api/test_clients.py runs it with -ea and the path of a lab's
 * client.json.
 */
final class ClientTest {
  private ClientTest() {}

  public static void main(String[] arguments) throws Exception {
    Path configPath = Path.of(arguments[0]);
    try (var owner = new Client(ClientConfig.readFile(configPath))) {
      Client client = owner.withTimeout(Duration.ofSeconds(60));
      checkLargestValue(client);
      checkParallelStream(client);
      checkCheckedException(client);
      checkAssertionOnInconsistentReads(client);
      checkLoneSurrogate(client);
      checkInterrupt(client);
      checkAddsFromSeveralThreads(client);
      checkSearchAndEarlyClose(client);
      assert client.callAdmin("GetStatus", GetStatusRequest.getDefaultInstance(), GetStatusResponse.parser())
              .getSitesCount()
          == 2;
      checkTransport(ClientConfig.readFile(configPath), client);
      checkClosedConnection(ClientConfig.readFile(configPath));
    }
    checkDeadConnections(ClientConfig.readFile(configPath));
    checkResponseFraming();
    checkInvalidConfigs(configPath);
  }

  private static void expectError(Code code, Runnable call) {
    try {
      call.run();
    } catch (TwinstoreException error) {
      assert error.getCode() == code : error;
      return;
    }
    throw new AssertionError("expected " + code);
  }

  private static void putRecord(Client client, String key, byte[] data) {
    client.runTransaction(transaction -> {
      transaction.put(key, data);
      return null;
    });
  }

  private static void checkLargestValue(Client client) {
    byte[] photo = new byte[8 << 20];
    new Random(1).nextBytes(photo);
    putRecord(client, "north/java/photo", photo);
    assert Arrays.equals(client.get("north/java/photo").getValue().getData().toByteArray(), photo);
    expectError(Code.INVALID_ARGUMENT, () -> putRecord(client, "north/java/photo", new byte[9 << 20]));
  }

  /** Its calls block every thread of the common pool. */
  private static void checkParallelStream(Client client) {
    long[] counts = IntStream.range(0, 64)
                        .parallel()
                        .mapToLong(index
                            -> client
                                .runTransaction(transaction -> {
                                  long count = transaction.get("state/java/count").getValue().getInteger();
                                  transaction.put("state/java/count", count + 1);
                                  return count;
                                })
                                .value())
                        .distinct()
                        .toArray();
    assert counts.length == 64 && client.get("state/java/count").getValue().getInteger() == 64;
  }

  private static void checkCheckedException(Client client) {
    var expected = new IOException("from the function");
    try {
      client.runTransaction(transaction -> { throw expected; });
      throw new AssertionError("expected an exception");
    } catch (IOException error) {
      assert error == expected;
    }
    Transaction escaped = client.runTransaction(transaction -> transaction).value();
    expectError(Code.FAILED_PRECONDITION, () -> escaped.put("north/java/late", 1));
  }

  private static void checkAssertionOnInconsistentReads(Client client) {
    client.runTransaction(transaction -> {
      long firstVersion = transaction.get("north/java/pair/a").getVersion();
      if (firstVersion == 0) {
        for (String name : List.of("a", "b")) putRecord(client, "north/java/pair/" + name, new byte[0]);
      }
      assert (transaction.get("north/java/pair/b").getVersion() == 0) == (firstVersion == 0);
      return null;
    });
  }

  private static void checkLoneSurrogate(Client client) {
    expectError(Code.INVALID_ARGUMENT, () -> putRecord(client, "north/java/\ud800", new byte[0]));
    assert client.get("north/java/?").getVersion() == 0;
  }

  private static void checkInterrupt(Client client) {
    Thread.currentThread().interrupt();
    expectError(Code.CANCELED, () -> client.followChanges("north/java/", "").forEach(page -> {}));
    expectError(Code.CANCELED, () -> client.runTransaction(transaction -> transaction.get("north/java/interrupted")));
    expectError(Code.CANCELED, () -> putRecord(client, "north/java/interrupted", new byte[0]));
    assert Thread.interrupted();
    assert client.get("north/java/interrupted").getVersion() == 0;
  }

  private static void checkAddsFromSeveralThreads(Client client) {
    client.runTransaction(transaction -> {
      IntStream.range(0, 100_000).parallel().forEach(index -> transaction.add("north/java/parallel", 1));
      return null;
    });
    assert client.get("north/java/parallel").getValue().getInteger() == 100_000;
  }

  private static void checkSearchAndEarlyClose(Client client) {
    for (String name : List.of("a", "b", "c")) putRecord(client, "south/java/" + name, new byte[0]);
    ScanRequest range = ScanRequest.newBuilder().setPrefix("south/java/").setLimit(2).build();
    assert client.search(range).getNextStartKey().equals("south/java/c");
    try (RecordScan records = client.scan(range)) {
      Record first = records.iterator().next();
      assert first.getKey().equals("south/java/a");
    }
    Snapshot snapshot = client.openSnapshot(List.of("south/java/"));
    snapshot.scan(range).close();
    snapshot.renew();
    assert snapshot.aggregate(range).getRecordCount() == 3;
    snapshot.close();
  }

  /** Returns the number of progress reports, or -1 if the request fails. */
  private static int sendRequest(ClientConfig config, String method, Message message, boolean maySend)
      throws IOException {
    var transport = new HttpsTransport(config);
    Call.Request call = new Dispatcher(config, null, transport, new Random(1)).buildRequest(method, message, 0, "");
    var progressCount = new AtomicInteger();
    var result = new CompletableFuture<Integer>();
    String url = config.sites().get("north").get(0);
    var request = new Transport.Request(url, call.path(), call.headers(), call.body(), transport.readClock() + 60_000);
    transport.startRequest(request, new Transport.Listener() {
      @Override
      public void handleResult(Transport.Response response, Exception failure) {
        result.complete(response == null ? -1 : progressCount.get());
      }

      @Override
      public boolean maySend() {
        return maySend;
      }

      @Override
      public void recordProgress(double time) {
        progressCount.incrementAndGet();
      }
    });
    return result.join();
  }

  private static void checkTransport(ClientConfig config, Client client) throws IOException {
    var mutation = Mutation.newBuilder().setKey("north/java/withheld").setAdd(Add.newBuilder().setDelta(1));
    CommitRequest commit = CommitRequest.newBuilder().setTransactionId("withheld").addMutations(mutation).build();
    assert sendRequest(config, "RecordService/Commit", commit, false) == -1;
    assert !client.abortTransaction("withheld", "north/").isCommitted();
    GetRequest download = GetRequest.newBuilder().addKeys("north/java/photo").build();
    assert sendRequest(config, "RecordService/Get", download, true) > 10;
  }

  /** A connection that has only received session tickets is reusable, and one that the node has closed is not. */
  private static void checkClosedConnection(ClientConfig config) throws Exception {
    Connection connection =
        Connection.dial(URI.create(config.sites().get("north").get(0)), TlsContexts.createContext(config));
    Dispatcher.sleep(300);
    assert connection.isReusable();
    connection.write("GET /healthz HTTP/1.1\r\nhost: a\r\nconnection: close\r\n\r\n".getBytes(StandardCharsets.UTF_8));
    var reader = new HttpResponseReader(connection.getInput(), () -> {});
    assert reader.readResponse().status() == 200 && !reader.isKeepAlive();
    for (int tryCount = 0; connection.isReusable(); Dispatcher.sleep(100)) assert++ tryCount < 600;
    connection.close();
  }

  /**
   * Returns the body, whether the connection stays open, the number of progress reports and of unread bytes, or
   * "error".
   */
  private static String describeResponse(String text) {
    var progressCount = new AtomicInteger();
    var input = new ByteArrayInputStream(text.replace("|", "\r\n").getBytes(StandardCharsets.UTF_8));
    var reader = new HttpResponseReader(input, progressCount::incrementAndGet);
    try {
      String body = new String(reader.readResponse().body(), StandardCharsets.UTF_8);
      return body + " " + reader.isKeepAlive() + " " + progressCount + " " + input.available();
    } catch (IOException error) {
      return "error";
    }
  }

  private static void checkResponseFraming() {
    String status = "HTTP/1.1 200 OK|";
    String chunked = status + "Transfer-Encoding: chunked||";
    Map<String, String> expected = new HashMap<>();
    expected.put("HTTP/1.1 100 Continue||" + status + "Content-Length: 2||abc", "ab true 2 1");
    expected.put(chunked + "2;name|ab|A|0123456789|0|Trailer: a||", "ab0123456789 true 2 0");
    expected.put(status + "Connection: Close|Content-Length: 0||", " false 0 0");
    expected.put("HTTP/1.0 200 OK||abc", "abc false 0 0");
    for (String length : List.of("4", "-1", "a", "2147483647")) {
      expected.put(status + "Content-Length: " + length + "||abc", "error");
    }
    for (String text : List.of("", "SSH||", status, status + "a||", chunked + "2|ab|", chunked + "1|ab|0||")) {
      expected.put(text, "error");
    }
    expected.put(status + "a: b|".repeat(20_000) + "|", "error");
    expected.forEach((text, description) -> {
      assert describeResponse(text).equals(description) : text + ": " + describeResponse(text);
    });
  }

  private static void startThread(Callable<?> task) {
    var thread = new Thread(new FutureTask<>(task));
    thread.setDaemon(true);
    thread.start();
  }

  /** Like a firewall, it drops the data of all connections from before a change of {@code generation}. */
  private static Void relayConnections(ServerSocket proxy, URI target, AtomicInteger generation) throws IOException {
    while (true) {
      List<Socket> sockets = List.of(proxy.accept(), new Socket(target.getHost(), target.getPort()));
      int ownGeneration = generation.get();
      for (int index : List.of(0, 1)) {
        startThread(() -> {
          byte[] buffer = new byte[4096];
          for (int count; (count = sockets.get(index).getInputStream().read(buffer)) > 0;) {
            if (generation.get() == ownGeneration) sockets.get(1 - index).getOutputStream().write(buffer, 0, count);
          }
          return null;
        });
      }
    }
  }

  private static void checkDeadConnections(ClientConfig config) throws IOException {
    try (var proxy = new ServerSocket(0, 50, InetAddress.getByName("127.0.0.1"))) {
      var generation = new AtomicInteger();
      startThread(() -> relayConnections(proxy, URI.create(config.sites().get("north").get(0)), generation));
      var sites = Map.of("north", List.of("https://127.0.0.1:" + proxy.getLocalPort()));
      Client client = new Client(new ClientConfig(sites, config.caFile(), null, config.token(), "", ""))
                          .withTimeout(Duration.ofSeconds(30));
      Supplier<CompletableFuture<?>> startGet =
          () -> CompletableFuture.runAsync(() -> client.get("north/java/absent"), task -> new Thread(task).start());
      Stream.generate(startGet).limit(12).toList().forEach(CompletableFuture::join);
      // A dial that the requests have left behind may give one more connection that works.
      expectError(Code.DEADLINE_EXCEEDED, () -> {
        for (int tryCount = 0; tryCount < 10; tryCount++) {
          generation.incrementAndGet();
          client.withTimeout(Duration.ofSeconds(2)).get("north/java/absent");
        }
      });
      assert client.get("north/java/absent").getVersion() == 0;
    }
  }

  private static void checkInvalidConfigs(Path configPath) throws IOException {
    String text = Files.readString(configPath);
    Path path = configPath.resolveSibling("invalid.json");
    for (String invalid : List.of("[", text.replace("\"token\"", "\"tokn\""), text.replace("https:", "http:"))) {
      Files.writeString(path, invalid);
      try {
        throw new AssertionError("accepted " + ClientConfig.readFile(path));
      } catch (IOException error) {
        assert error.getMessage().startsWith(path.toString()) : error;
      }
    }
  }
}
