package twinstore.client;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** The daemon threads of all clients. The common pool will not do, because a parallel stream's callers block it. */
final class Workers {
  private static final ExecutorService TASKS = Executors.newCachedThreadPool(Workers::createThread);
  private static final ScheduledThreadPoolExecutor TIMERS = new ScheduledThreadPoolExecutor(1, Workers::createThread);

  static {
    TIMERS.setRemoveOnCancelPolicy(true);
  }

  private Workers() {}

  static void startTask(Runnable task) {
    TASKS.execute(task);
  }

  /** {@code task} must not block. */
  static Future<?> startTimer(long delayMs, Runnable task) {
    return TIMERS.schedule(task, delayMs, TimeUnit.MILLISECONDS);
  }

  private static Thread createThread(Runnable task) {
    var thread = new Thread(task, "twinstore");
    thread.setDaemon(true);
    return thread;
  }
}
