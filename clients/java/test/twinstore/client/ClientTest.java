package twinstore.client;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import twinstore.v1.GetStatusRequest;
import twinstore.v1.GetStatusResponse;
import twinstore.v1.Record;
import twinstore.v1.ScanRequest;

/**
 * What is particular to the Java client. tests/api/test_clients.py runs it with -ea and the path of a lab's
 * client.json.
 */
final class ClientTest {
  private ClientTest() {}

  public static void main(String[] arguments) throws IOException {
    Path configPath = Path.of(arguments[0]);
    try (var owner = new Client(ClientConfig.readFile(configPath))) {
      Client client = owner.withTimeout(Duration.ofSeconds(60));
      checkLargestValue(client);
      checkParallelStream(client);
      checkCheckedException(client);
      checkLoneSurrogate(client);
      checkInterrupt(client);
      checkSearchAndEarlyClose(client);
      assert client.callAdmin("GetStatus", GetStatusRequest.getDefaultInstance(), GetStatusResponse.parser())
              .getSitesCount()
          == 2;
    }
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

  private static void checkLoneSurrogate(Client client) {
    expectError(Code.INVALID_ARGUMENT, () -> putRecord(client, "north/java/\ud800", new byte[0]));
    assert client.get("north/java/?").getVersion() == 0;
  }

  private static void checkInterrupt(Client client) {
    Thread.currentThread().interrupt();
    expectError(Code.CANCELED, () -> client.followChanges("north/java/", "").forEach(page -> {}));
    assert Thread.interrupted();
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
