package twinstore.client;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import twinstore.v1.CommitRequest;
import twinstore.v1.GetTransactionRequest;

/** Runs each call on its caller's thread, and holds what the calls share. Its monitor guards that, and each call. */
final class Dispatcher {
  static final double MAX_RETRY_TOKENS = 20;

  /** As in TCP's retransmission timer. */
  static final class LatencyEstimate {
    double mean;
    double deviation;

    void addSample(double latencyMs) {
      double difference = latencyMs - mean;
      mean += difference / 32;
      deviation += (Math.abs(difference) - deviation) / 32;
    }
  }

  final Transport transport;
  final Random random;
  final Map<String, String> headers = new HashMap<>();
  final NodeTable table;
  double retryTokens = MAX_RETRY_TOKENS;
  double busyTime = NodeTable.NEVER;
  private final Map<String, LatencyEstimate> latencies = new HashMap<>();
  private final Map<String, Throttle> throttles = new HashMap<>();

  /** {@code priority} may be null. */
  Dispatcher(ClientConfig config, Priority priority, Transport transport, Random random) {
    this.transport = transport;
    this.random = random;
    headers.put("authorization", "Bearer " + config.token());
    headers.put("content-type", "application/proto");
    headers.put("connect-protocol-version", "1");
    if (priority != null) headers.put("twinstore-priority", priority.name().toLowerCase(Locale.ROOT));
    if (!config.office().isEmpty()) headers.put("twinstore-office", config.office());
    table = new NodeTable(config, headers, transport, random, this);
  }

  LatencyEstimate getLatency(String path) {
    return latencies.computeIfAbsent(path, key -> new LatencyEstimate());
  }

  Throttle getThrottle(NodeTable.Node node, String path) {
    return throttles.computeIfAbsent(node.url + path, key -> new Throttle());
  }

  /** {@code method} is such as "RecordService/Get". */
  Call.Request buildRequest(String method, Message message, double timeoutMs, String actor) {
    checkStrings(message, "request");
    checkStrings(actor, "actor");
    boolean isRecordCall = method.startsWith("RecordService/");
    boolean isWrite = message instanceof CommitRequest commit && commit.getMutationsCount() > 0
        || message instanceof GetTransactionRequest lookup && lookup.getAbortIfAbsent();
    boolean isReadOnly = isRecordCall ? !isWrite : method.contains("/Get") || method.contains("/List");
    Map<String, String> callHeaders = new HashMap<>(headers);
    if (!actor.isEmpty())
      callHeaders.put("twinstore-actor", URLEncoder.encode(actor, StandardCharsets.UTF_8).replace("+", "%20"));
    return new Call.Request("/twinstore.v1." + method, callHeaders, message.toByteArray(), timeoutMs, isReadOnly,
        isReadOnly || isRecordCall);
  }

  /** The encoder would replace a lone surrogate with "?", and so name another key. */
  private static void checkStrings(Object value, String name) {
    if (value instanceof Message message) {
      for (Map.Entry<FieldDescriptor, Object> field : message.getAllFields().entrySet())
        checkStrings(field.getValue(), field.getKey().getName());
    } else if (value instanceof List<?> items) {
      for (Object item : items) checkStrings(item, name);
    } else if (value instanceof String text
        && text.codePoints().anyMatch(point -> Character.getType(point) == Character.SURROGATE)) {
      throw new TwinstoreException(Code.INVALID_ARGUMENT, name + " has a lone surrogate; expected well-formed Unicode");
    }
  }

  /** Retries until the request's timeout has passed. */
  Transport.Response runCall(Call.Request request) {
    if (Thread.interrupted()) throw restoreInterrupt();
    var wakeups = new Semaphore(0);
    var call = new Call(this, request, wakeups::release);
    try {
      for (double wakeTime = call.advance(); !Double.isNaN(wakeTime); wakeTime = call.advance()) {
        wakeups.tryAcquire((long) (1e6 * (wakeTime - transport.readClock())), TimeUnit.NANOSECONDS);
      }
    } catch (InterruptedException error) {
      call.cancel(restoreInterrupt());
    }
    if (call.error != null) throw call.error.copyForCaller();
    return call.response;
  }

  static void sleep(double durationMs) {
    try {
      TimeUnit.MICROSECONDS.sleep(Math.max((long) (1000 * durationMs), 1));
    } catch (InterruptedException error) {
      throw restoreInterrupt();
    }
  }

  private static TwinstoreException restoreInterrupt() {
    Thread.currentThread().interrupt();
    return new TwinstoreException(Code.CANCELED, "the thread was interrupted");
  }
}
