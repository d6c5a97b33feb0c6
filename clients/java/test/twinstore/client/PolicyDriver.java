package twinstore.client;

import com.google.protobuf.Message;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.TimeoutException;
import twinstore.client.ConformanceDriver.Command;
import twinstore.v1.AddKeyspaceRequest;
import twinstore.v1.CommitRequest;
import twinstore.v1.GetRequest;
import twinstore.v1.GetTransactionRequest;
import twinstore.v1.Mutation;
import twinstore.v1.ScanRequest;

final class PolicyDriver implements Transport {
  private double now;
  private long lastId;
  private Random random;
  private final List<Object> events = new ArrayList<>();
  private final Queue<Long> wokenIds = new ArrayDeque<>();
  private final List<Dispatcher> dispatchers = new ArrayList<>();
  private final Map<Long, Call> calls = new HashMap<>();
  private final Map<Long, Listener> listeners = new HashMap<>();
  private final Map<Long, Runnable> probes = new HashMap<>();

  @Override
  public double readClock() {
    return now;
  }

  @Override
  public void close() {}

  @Override
  public void startRequest(Request request, Listener listener) {
    listeners.put(++lastId, listener);
    String body = request.body() == null ? "" : HexFormat.of().formatHex(request.body());
    events.add(Map.of("type", "request", "id", lastId, "url", request.url(), "path", request.path(), "headers",
        request.headers(), "body", body, "deadline_us", 1000 * request.deadline()));
  }

  @Override
  public void startProbe(String url, double deadline, Runnable onAnswer) {
    probes.put(++lastId, onAnswer);
    events.add(Map.of("type", "probe", "id", lastId, "url", url, "deadline_us", 1000 * deadline));
  }

  List<Object> handleCommand(Command command) {
    now = command.getNumber("time_us") / 1000.0;
    long id = command.getNumber("id");
    events.clear();
    switch (command.getText("op")) {
      case "reset" -> resetState(command.getNumber("seed"));
      case "create" -> createClient(command);
      case "call" -> startCall(id, command);
      case "fire" -> wokenIds.add(id);
      case "answer" -> probes.remove(id).run();
      case "progress" -> listeners.get(id).recordProgress(now);
      case "connect" -> connectRequest(id);
      case "fail" ->
        listeners.remove(id).handleResult(
            null, command.getText("is_timeout").equals("true") ? new TimeoutException() : new IOException());
      default -> listeners.remove(id).handleResult(parseResponse(command), null);
    }
    while (!wokenIds.isEmpty()) advanceCall(wokenIds.remove());
    return events;
  }

  private void resetState(long seed) {
    // Random's first numbers are alike for consecutive seeds.
    random = new Random(new SplittableRandom(seed).nextLong());
    dispatchers.clear();
    List.of(calls, listeners, probes).forEach(Map::clear);
  }

  private void createClient(Command command) {
    Command lists = command.getObject("sites");
    Map<String, List<String>> sites = new LinkedHashMap<>();
    for (String site : lists.fields().keySet()) sites.put(site, lists.getTexts(site));
    var config = new ClientConfig(sites, Path.of(""), null, "secret", command.getText("home_site"), "office17");
    dispatchers.add(new Dispatcher(config, null, this, random));
  }

  private void startCall(long id, Command command) {
    String key = command.getText("key");
    String method = command.getText("method");
    Map<String, Message> messages = Map.of("Get", GetRequest.newBuilder().addKeys(key).build(), "Commit",
        CommitRequest.newBuilder().addMutations(Mutation.newBuilder().setKey(key)).build(), "Scan",
        ScanRequest.newBuilder().setPrefix(key).setSinglePage(true).build(), "GetTransaction",
        GetTransactionRequest.newBuilder().setOutcomeKey(key).setAbortIfAbsent(true).build());
    Message message = messages.getOrDefault(method, AddKeyspaceRequest.newBuilder().setName(key).build());
    String service = messages.containsKey(method) ? "RecordService/" : "AdminService/";
    Dispatcher dispatcher = dispatchers.get((int) command.getNumber("client"));
    Call.Request request = dispatcher.buildRequest(service + method, message, command.getNumber("timeout_ms"), "");
    calls.put(id, new Call(dispatcher, request, () -> wokenIds.add(id)));
    wokenIds.add(id);
  }

  private void connectRequest(long id) {
    if (listeners.get(id).maySend()) return;
    events.add(Map.of("type", "withdraw", "id", id));
    listeners.remove(id).handleResult(null, new IOException("too late"));
  }

  private static Response parseResponse(Command command) {
    Command fields = command.getObject("headers");
    Map<String, String> headers = new HashMap<>();
    for (String name : fields.fields().keySet()) headers.put(name, fields.getText(name));
    return new Response((int) command.getNumber("status"), headers, HexFormat.of().parseHex(command.getText("body")));
  }

  private void advanceCall(long id) {
    Call call = calls.get(id);
    if (call == null) return;
    double wakeTime = call.advance();
    if (!Double.isNaN(wakeTime)) {
      events.add(Map.of("type", "timer", "id", id, "time_us", 1000 * wakeTime));
      return;
    }
    calls.remove(id);
    Map<String, Object> event = call.error == null ? new HashMap<>() : ConformanceDriver.describeError(call.error);
    event.putAll(Map.of("type", "result", "id", id));
    events.add(event);
  }
}
