package io.shufflefair.spark;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor.DiscardPolicy;
import java.util.concurrent.TimeUnit;

/** Runs work that may block, now or later, off Spark's own threads. */
final class Clock implements java.util.concurrent.Executor {
  private static final int DIALERS = 32;
  private static final ThreadFactory DAEMONS =
      work -> {
        Thread thread = new Thread(work, "shufflefair");
        thread.setDaemon(true);
        return thread;
      };

  // Work that comes after stop is dropped: Spark ends a JVM in which any thread throws.
  private final ScheduledExecutorService timer =
      new ScheduledThreadPoolExecutor(1, DAEMONS, new DiscardPolicy());
  // As large as the number of calls to the agent and the driver that are under way.
  private final ExecutorService workers =
      new ThreadPoolExecutor(
          0,
          Integer.MAX_VALUE,
          1,
          TimeUnit.MINUTES,
          new SynchronousQueue<>(),
          DAEMONS,
          new DiscardPolicy());

  /** Spark connects and authenticates on the caller's thread, and a task may want thousands. */
  final ThreadPoolExecutor dialers =
      new ThreadPoolExecutor(
          DIALERS,
          DIALERS,
          1,
          TimeUnit.MINUTES,
          new LinkedBlockingQueue<>(),
          DAEMONS,
          new DiscardPolicy());

  Clock() {
    dialers.allowCoreThreadTimeOut(true);
  }

  /** Monotonic milliseconds. */
  static long ms() {
    return System.nanoTime() / 1_000_000;
  }

  @Override
  public void execute(Runnable work) {
    workers.execute(work);
  }

  void after(long delayMs, Runnable work) {
    timer.schedule(() -> execute(work), delayMs, TimeUnit.MILLISECONDS);
  }

  void every(long periodMs, Runnable work) {
    timer.scheduleAtFixedRate(() -> execute(work), periodMs, periodMs, TimeUnit.MILLISECONDS);
  }

  void stop() {
    timer.shutdownNow();
    workers.shutdown();
    dialers.shutdown();
  }
}
