package io.shufflefair.spark;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.spark.TaskContext;
import org.apache.spark.util.TaskCompletionListener;

/** A stage attempt on one executor: its ticket, and the tasks that have fetched with it. */
final class Stage {
  /** Bridges the gap from one task to the next. */
  private static final long LINGER_MS = 1_000;

  final int id;
  final int attempt;
  private final Executor executor;
  private final Set<TaskContext> tasks = ConcurrentHashMap.newKeySet();
  private volatile long busyAt = Clock.ms();
  private CompletableFuture<String> ticket;
  private String refused;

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

  boolean running() {
    return !tasks.isEmpty();
  }

  /** Reports whether the stage seems to be over on this executor. */
  boolean quiet() {
    return !running() && Clock.ms() - busyAt > LINGER_MS;
  }

  /** The result fails with a {@link Trouble}. However many fetches wait, the driver is asked once. */
  synchronized CompletableFuture<String> ticket() {
    if (ticket == null || ticket.isCompletedExceptionally()) {
      CompletableFuture<String> asked = new CompletableFuture<>();
      String stale = refused;
      ticket = asked;
      executor.clock.execute(
          () -> {
            try {
              asked.complete(executor.ticket(id, attempt, stale));
            } catch (Trouble trouble) {
              asked.completeExceptionally(trouble);
            }
          });
    }
    return ticket;
  }

  /** Notes that a ticket's coflow takes no more tunnels, so that the next fetch asks for another. */
  synchronized void refuse(String tried) {
    if (ticket != null && !ticket.isCompletedExceptionally() && tried.equals(ticket.getNow(null))) {
      refused = tried;
      ticket = null;
    }
  }
}
