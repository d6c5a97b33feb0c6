package twinstore.client;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.PriorityQueue;

/**
 * Limits the attempts in flight for one method of a node that has said that it is overloaded. Not thread-safe. A
 * waiting call is identified by the function that wakes it.
 */
final class Throttle {
  /** A refusal lowers the limit by 1, so an overloaded node refuses this many attempts for each success. */
  private static final double OVERLOAD_INCREASE = 0.1;
  /** From this long after the last retry delay. */
  private static final double RECOVERY_INCREASE = 0.5;
  private static final double RECOVERY_DELAY_MS = 200;
  /** The limit ends this long after the last retry delay, if no call waits. */
  private static final double LIMIT_MS = 1000;
  /** Calls wait through a short overload. In a longer one, most would only fail later. */
  private static final double SHORT_OVERLOAD_MS = 1500;
  private static final double MAX_WAIT_IN_LONG_OVERLOAD_MS = 250;
  private static final double CHECK_INTERVAL_MS = 50;

  long retryDelayMs;
  private int attemptCount;
  /** A refused attempt keeps its slot until its retry delay has passed. */
  private final PriorityQueue<Double> releaseTimes = new PriorityQueue<>();
  private double limit = Double.POSITIVE_INFINITY;
  private double startTime = NodeTable.NEVER;
  private double endTime = NodeTable.NEVER;
  /** With the time of arrival, oldest first. */
  private final Map<Runnable, Double> waiters = new LinkedHashMap<>();

  private int countSlots(double now) {
    while (!releaseTimes.isEmpty() && releaseTimes.peek() <= now) releaseTimes.remove();
    return attemptCount + releaseTimes.size();
  }

  /** Queues the call, and returns whether it may start. Either way, removeWaiter must follow. */
  boolean pollSlot(Runnable waker, double now) {
    if (waiters.isEmpty() && now > endTime) limit = Double.POSITIVE_INFINITY;
    waiters.putIfAbsent(waker, now);
    return waiters.keySet().iterator().next() == waker && countSlots(now) + 1 <= limit;
  }

  double getNextPollTime(double now) {
    Double releaseTime = releaseTimes.peek();
    return releaseTime != null && releaseTime > now ? Math.min(releaseTime, now + CHECK_INTERVAL_MS)
                                                    : now + CHECK_INTERVAL_MS;
  }

  boolean hasWaitedTooLong(Runnable waker, double now) {
    boolean isLongOverload = now > startTime + SHORT_OVERLOAD_MS && now < endTime;
    return isLongOverload && now > waiters.get(waker) + MAX_WAIT_IN_LONG_OVERLOAD_MS;
  }

  void removeWaiter(Runnable waker) {
    waiters.remove(waker);
    wakeFirstWaiter();
  }

  void recordStart() {
    attemptCount++;
  }

  void recordReply(double now, boolean hasSucceeded) {
    attemptCount--;
    boolean isRecovering = now >= endTime - LIMIT_MS + RECOVERY_DELAY_MS;
    if (hasSucceeded) limit += isRecovering ? RECOVERY_INCREASE : OVERLOAD_INCREASE;
    wakeFirstWaiter();
  }

  void recordOverload(double now, long delayMs) {
    if (Double.isInfinite(limit)) startTime = now;
    limit = Math.max(Math.min(limit, countSlots(now)) - 1, 1);
    endTime = now + delayMs + LIMIT_MS;
    retryDelayMs = delayMs;
    releaseTimes.add(now + delayMs);
    recordReply(now, false);
  }

  private void wakeFirstWaiter() {
    if (!waiters.isEmpty()) waiters.keySet().iterator().next().run();
  }
}
