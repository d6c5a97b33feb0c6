package twinstore.client;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeoutException;
import twinstore.client.NodeTable.Node;

/**
 * Turns a call into attempts. docs/clients.md#retry-policy has the rules, and tests/conformance checks them. It has no
 * thread or timer: its owner calls {@code advance} at the time that it returned, and after each {@code wake}.
 */
final class Call {
  private static final int MAX_ATTEMPTS_IN_FLIGHT = 4;
  private static final double FIRST_PROBE_DELAY_MS = 100;
  private static final double REPEATED_PROBE_DELAY_MS = 500;
  private static final double CHECK_INTERVAL_MS = 40;
  static final double MIN_HEDGE_DELAY_MS = 300;
  private static final double HEDGE_BYTES_PER_MS = 10_000;
  private static final double OVERLOAD_MS = 1000;
  private static final double MIN_BACKOFF_MS = 10;
  private static final double MAX_BACKOFF_MS = 100;
  /** A retry with less time left would probably just turn a refusal into an unknown outcome. */
  private static final double MIN_RETRY_TIMEOUT_MS = 50;
  /**
   * A retry after a busy reply needs this multiple of that reply's latency, between a tenth and half of the timeout.
   */
  private static final double BUSY_LATENCY_FACTOR = 4;
  /** A throttled call starts with at least this fraction of its timeout left. */
  private static final double THROTTLE_TIMEOUT_FRACTION = 1.0 / 3;
  private static final double RETRY_RATIO = 0.1;
  private static final double MAX_TIMEOUT_MS = Integer.MAX_VALUE;
  private static final double FOREVER = Double.POSITIVE_INFINITY;

  /** Two attempts of an idempotent request have the effect of one. */
  record Request(String path, Map<String, String> headers, byte[] body, double timeoutMs, boolean isReadOnly,
      boolean isIdempotent) {}

  private final class Attempt implements Transport.Listener {
    final Node node;
    final double sendTime;
    boolean isSent;
    volatile double progressTime = NodeTable.NEVER;
    double probeTime = NodeTable.NEVER;

    Attempt(Node node, double sendTime) {
      this.node = node;
      this.sendTime = sendTime;
    }

    @Override
    public boolean maySend() {
      synchronized (shared) {
        boolean isInTime = !isFinished() && shared.transport.readClock() < getLastSendTime();
        // A transfer may have begun while this attempt waited for its connection.
        isSent = isInTime && inFlight.stream().allMatch(other -> other.progressTime <= sendTime);
        if (isSent && request.body().length >= Transport.MIN_MONITORED_BYTES)
          recordProgress(shared.transport.readClock());
        return isSent;
      }
    }

    @Override
    public void recordProgress(double time) {
      progressTime = time;
    }

    @Override
    public void handleResult(Transport.Response reply, Exception failure) {
      synchronized (shared) {
        finishAttempt(this, reply, failure);
      }
      wake.run();
    }

    TwinstoreException describeFailure(Exception cause) {
      Code code = !isSent                     ? Code.UNAVAILABLE
          : cause instanceof TimeoutException ? Code.DEADLINE_EXCEEDED
                                              : Code.UNKNOWN;
      var failure = new TwinstoreException(code, node.url + (isSent ? ": " : ": the request was not sent: ") + cause);
      failure.initCause(cause);
      return failure;
    }
  }

  /** One of these is set once the call has ended. */
  Transport.Response response;
  TwinstoreException error;

  private final Dispatcher shared;
  private final NodeTable table;
  private final Request request;
  private final Runnable wake;
  private final double startTime;
  private final double timeoutMs;
  private final double deadline;
  private final List<Attempt> inFlight = new ArrayList<>();
  private final List<TwinstoreException> errors = new ArrayList<>();
  /** A call that cannot fail over once it is sent goes to a node that has just answered this one. */
  private final Call search;
  private Node lastFailedNode;
  private double nextAttemptTime = NodeTable.NEVER;
  /** Set by a busy reply. An attempt that is sent later would probably get no reply. */
  private double sendDeadline = FOREVER;
  private Throttle queue;

  Call(Dispatcher shared, Request request, Runnable wake) {
    this.shared = shared;
    this.request = request;
    this.wake = wake;
    table = shared.table;
    startTime = shared.transport.readClock();
    timeoutMs = Math.min(request.timeoutMs(), MAX_TIMEOUT_MS);
    deadline = startTime + timeoutMs;
    search = request.isIdempotent() ? null
                                    : new Call(shared,
                                          new Request(Transport.RECORD_SERVICE_PATH + "GetRoutes", shared.headers,
                                              new byte[0], timeoutMs / 2, true, true),
                                          wake);
    synchronized (shared) {
      shared.retryTokens = Math.min(shared.retryTokens + RETRY_RATIO, Dispatcher.MAX_RETRY_TOKENS);
    }
  }

  /** Returns when to call it again, or NaN once the call has ended. */
  double advance() {
    synchronized (shared) {
      double searchTime = search == null ? Double.NaN : search.advance();
      if (!Double.isNaN(searchTime)) return searchTime;
      if (search != null && search.error != null) cancel(search.error.convertReadError());
      double now = shared.transport.readClock();
      if (!isFinished() && now >= deadline) timeOut();
      double wakeTime = isFinished() ? FOREVER : startAttemptIfDue(now);
      return isFinished() ? Double.NaN : Math.min(wakeTime, deadline);
    }
  }

  /** Ends the call with {@code reason}, unless it has ended. */
  void cancel(TwinstoreException reason) {
    synchronized (shared) {
      if (search != null) search.cancel(reason);
      leaveQueue();
      if (!isFinished()) error = reason;
    }
  }

  private boolean isFinished() {
    return response != null || error != null;
  }

  /** Giving up would leave a write's outcome unknown, so no rule for busy nodes stops it. */
  private boolean needsOutcome() {
    return !request.isReadOnly() && errors.stream().anyMatch(TwinstoreException::isOutcomeUnknown);
  }

  private double getLastSendTime() {
    double lastTime = deadline - (errors.isEmpty() ? 0 : MIN_RETRY_TIMEOUT_MS);
    return needsOutcome() ? lastTime : Math.min(lastTime, sendDeadline);
  }

  /** Returns the time of the next check. */
  private double startAttemptIfDue(double now) {
    if (Math.max(now, nextAttemptTime) >= getLastSendTime()) {
      if (inFlight.isEmpty()) fail();
      return FOREVER;
    }
    if (now < nextAttemptTime) return nextAttemptTime;
    if (inFlight.isEmpty()) return startOnlyAttempt(now);
    if (!request.isIdempotent()) return FOREVER;
    Node node = selectAdditionalNode(now);
    if (node != null) return sendAttempt(node, now);
    double checkTime = now + Math.max(CHECK_INTERVAL_MS, (now - startTime) / 10);
    double hedgeTime = getHedgeTime(inFlight.get(inFlight.size() - 1), inFlight.size());
    return hedgeTime > now ? Math.min(checkTime, hedgeTime) : checkTime;
  }

  private double startOnlyAttempt(double now) {
    Node node = lastFailedNode == null ? table.selectFirstNode() : lastFailedNode;
    // A busy node is not suspect, and gets the retry.
    if (lastFailedNode != null && table.isSuspect(node)) node = table.selectNode(node, table.nodes, List.of());
    Throttle throttle = shared.getThrottle(node, request.path());
    if (queue != throttle) leaveQueue();
    queue = throttle;
    if (throttle.pollSlot(wake, now) || needsOutcome()) {
      leaveQueue();
      return sendAttempt(node, now);
    }
    double expiry = deadline - THROTTLE_TIMEOUT_FRACTION * timeoutMs;
    if (now >= expiry || throttle.hasWaitedTooLong(wake, now)) {
      var refusal =
          new TwinstoreException(Code.RESOURCE_EXHAUSTED, node.url + " is overloaded, so the request was not sent");
      refusal.retryAfterMs = throttle.retryDelayMs;
      errors.add(refusal);
      fail();
    }
    return Math.min(throttle.getNextPollTime(now), expiry);
  }

  private void leaveQueue() {
    if (queue != null) queue.removeWaiter(wake);
    queue = null;
  }

  /** Returns where to send an attempt beside those in flight, or null to keep waiting. */
  private Node selectAdditionalNode(double now) {
    // Another attempt would take half of the link from a transfer, and a probe would wait behind it.
    if (inFlight.stream().anyMatch(attempt -> now < attempt.progressTime + MIN_HEDGE_DELAY_MS)) return null;
    List<Attempt> live = new ArrayList<>(inFlight);
    live.removeIf(attempt -> checkSilence(attempt, now));
    if (inFlight.size() >= MAX_ATTEMPTS_IN_FLIGHT) return null;
    // A live node may be cut off from the data, or its connection may be dead. But after a busy reply, the delay is
    // probably a backlog, in which a second copy would displace another call.
    Attempt latest = live.isEmpty() ? inFlight.get(inFlight.size() - 1) : live.get(live.size() - 1);
    if (!live.isEmpty() && now < Math.max(getHedgeTime(latest, live.size()), shared.busyTime + OVERLOAD_MS))
      return null;
    int tokenCount = live.size() > 1 ? 1 : 0;
    if (shared.retryTokens < tokenCount) return null;
    List<Node> used = inFlight.stream().map(attempt -> attempt.node).toList();
    List<Node> candidates = new ArrayList<>(table.nodes);
    if (used.size() > Math.max(live.size(), 1)) {
      // Many nodes may be silent, and attempts at random would exhaust MAX_ATTEMPTS_IN_FLIGHT.
      candidates.removeIf(node -> used.contains(node) || !live.isEmpty() && node.site.equals(latest.node.site));
      candidates.stream().filter(node -> node.replyTime < startTime).forEach(table::probeNode);
      candidates.removeIf(node -> node.replyTime < startTime);
    }
    if (candidates.isEmpty()) return null;
    shared.retryTokens -= tokenCount;
    return table.selectNode(latest.node, candidates, used);
  }

  /** Probes the node when that is due. A node that is merely slow answers a probe at once. */
  private boolean checkSilence(Attempt attempt, double now) {
    Node node = attempt.node;
    double quietTime = Math.max(Math.max(attempt.sendTime, attempt.progressTime), node.replyTime);
    if (attempt.probeTime <= quietTime) {
      if (now >= quietTime + (attempt.probeTime == NodeTable.NEVER ? FIRST_PROBE_DELAY_MS : REPEATED_PROBE_DELAY_MS)) {
        attempt.probeTime = now;
        table.probeNode(node);
      }
      return false;
    }
    boolean isSilent = now >= attempt.probeTime + table.getProbeMissDelayMs();
    if (isSilent && node.failureTime < attempt.probeTime) table.recordFailure(node);
    return isSilent;
  }

  private double getHedgeTime(Attempt attempt, int liveCount) {
    Dispatcher.LatencyEstimate latency = shared.getLatency(request.path());
    double delayMs = Math.max(MIN_HEDGE_DELAY_MS, latency.mean + 4 * latency.deviation);
    return Math.max(attempt.sendTime + request.body().length / HEDGE_BYTES_PER_MS, attempt.progressTime)
        + liveCount * delayMs;
  }

  private double sendAttempt(Node node, double now) {
    // If two live nodes do not reply, a firewall may be dropping the packets of all old connections.
    if (inFlight.stream().filter(other -> other.node.replyTime > other.sendTime).count() > 1) {
      shared.transport.closeConnectionsIdleSince(startTime);
    }
    var attempt = new Attempt(node, now);
    inFlight.add(attempt);
    shared.getThrottle(node, request.path()).recordStart();
    shared.transport.startRequest(
        new Transport.Request(node.url, request.path(), request.headers(), request.body(), deadline), attempt);
    return now + FIRST_PROBE_DELAY_MS;
  }

  private void finishAttempt(Attempt attempt, Transport.Response reply, Exception cause) {
    Node node = attempt.node;
    double now = shared.transport.readClock();
    TwinstoreException failure = null;
    if (reply == null) {
      failure = attempt.describeFailure(cause);
    } else {
      node.replyTime = now;
      if (reply.status() != 200) failure = TwinstoreException.decodeResponse(node.url, reply);
    }
    Throttle throttle = shared.getThrottle(node, request.path());
    boolean isOverloaded = reply != null && reply.hasHeader("twinstore-overloaded");
    if (isOverloaded) shared.busyTime = now;
    boolean isCounter = request.headers().getOrDefault("twinstore-priority", "counter").equals("counter");
    boolean isThrottled = isOverloaded && isCounter && failure != null && failure.getCode() == Code.RESOURCE_EXHAUSTED;
    if (isThrottled) {
      throttle.recordOverload(now, failure.retryAfterMs);
    } else {
      throttle.recordReply(now, failure == null);
    }
    if (isFinished()) return;
    if (failure != null) {
      inFlight.remove(attempt);
      planRetry(attempt, failure, now, isThrottled);
      return;
    }
    for (Attempt overtaken : inFlight.subList(0, inFlight.indexOf(attempt))) table.recordFailure(overtaken.node);
    shared.getLatency(request.path()).addSample(now - attempt.sendTime);
    response = reply;
    table.recordSuccess(node, reply.hasHeader("twinstore-slow-node"));
  }

  private void planRetry(Attempt attempt, TwinstoreException failure, double now, boolean isThrottled) {
    double backoffMs = Math.min(MIN_BACKOFF_MS * Math.pow(2, errors.size()), MAX_BACKOFF_MS + (now - startTime) / 16);
    errors.add(failure);
    lastFailedNode = attempt.node;
    boolean isBusy = failure.getCode() == Code.RESOURCE_EXHAUSTED && !failure.isDiskFull();
    double delayMs = FOREVER;
    if (isBusy) {
      attempt.node.failureTime = NodeTable.NEVER;
      shared.busyTime = now;
      double marginMs =
          Math.min(Math.max(BUSY_LATENCY_FACTOR * (now - attempt.sendTime), timeoutMs / 10), timeoutMs / 2);
      sendDeadline = Math.min(sendDeadline, deadline - marginMs);
      delayMs = Math.max(backoffMs, failure.retryAfterMs);
    } else if (failure.getCode().isTransient() && !failure.isDiskFull()) {
      table.recordFailure(attempt.node);
      if (request.isIdempotent() || !failure.isOutcomeUnknown()) delayMs = errors.size() > 1 ? backoffMs : 0;
    } else if (request.isReadOnly()) {
      fail();
    }
    nextAttemptTime = Math.max(nextAttemptTime, now + delayMs * shared.random.nextDouble(1, 1.5));
    // A throttle bounds the retries that pass through it, and the rules for hedges those beside an attempt.
    boolean isFree = isThrottled || !inFlight.isEmpty() || needsOutcome();
    if (!isBusy || isFree || nextAttemptTime >= getLastSendTime()) return;
    if (shared.retryTokens < 1) {
      nextAttemptTime = FOREVER;
    } else {
      shared.retryTokens -= 1;
    }
  }

  private void timeOut() {
    for (Attempt attempt : inFlight) table.recordFailure(attempt.node);
    var cause = new TimeoutException("no reply within " + Math.round(timeoutMs) + " ms");
    inFlight.stream()
        .sorted(Comparator.comparing(attempt -> attempt.isSent))
        .forEachOrdered(attempt -> errors.add(attempt.describeFailure(cause)));
    fail();
  }

  private void fail() {
    cancel(TwinstoreException.combineErrors(errors, request.isReadOnly()));
  }
}
