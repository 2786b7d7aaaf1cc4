package io.shufflefair.spark;

import io.shufflefair.spark.Trouble.Reason;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.spark.TaskContext;
import org.apache.spark.util.TaskCompletionListener;

/** A stage attempt on one executor: its ticket, and whether it still needs its tunnels. */
final class Stage {
  /** Bridges the gap from one task to the next. */
  private static final long LINGER_MS = 1_000;

  private final Executor executor;
  private final int id;
  private final int attempt;
  private final Set<TaskContext> tasks = ConcurrentHashMap.newKeySet();
  private volatile long busyAt = Clock.ms();
  private String ticket;
  private boolean refused;

  Stage(Executor executor, int id, int attempt) {
    this.executor = executor;
    this.id = id;
    this.attempt = attempt;
  }

  void fetching(TaskContext task) {
    if (tasks.add(task)) {
      task.addTaskCompletionListener(
          (TaskCompletionListener)
              done -> {
                busyAt = Clock.ms();
                tasks.remove(task);
              });
    }
  }

  /**
   * A coflow is complete only when its tunnels have closed. But they must not close sooner than
   * this: gates favour a coflow's least served flows, so a fresh tunnel would starve the old ones.
   */
  boolean quiet() {
    return tasks.isEmpty() && Clock.ms() - busyAt > LINGER_MS;
  }

  Agent.Entrance open(String host, int port) throws Trouble {
    String tried = ticket();
    try {
      return executor.agent.open(tried, host, port);
    } catch (Trouble trouble) {
      if (trouble.reason == Reason.COFLOW_CLOSED) {
        refuse(tried);
      }
      throw trouble;
    }
  }

  private synchronized String ticket() throws Trouble {
    if (ticket == null || refused) {
      ticket = executor.ticket(id, attempt, ticket);
      refused = false;
    }
    return ticket;
  }

  private synchronized void refuse(String tried) {
    refused |= tried.equals(ticket);
  }
}
