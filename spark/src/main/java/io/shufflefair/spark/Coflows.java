package io.shufflefair.spark;

import com.fasterxml.jackson.databind.JsonNode;
import io.shufflefair.spark.Trouble.Reason;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * An application's coflows: one for each stage attempt, from its first remote fetch to its end.
 *
 * <p>A task can outlive its stage, and a stage can sit idle until its coflow expires. It then gets
 * a successor, which like a retried stage inherits the service attained so far.
 */
final class Coflows {
  /** How long a coflow may carry nothing before it is taken for a dead driver's. */
  private static final long IDLE_MS = TimeUnit.MINUTES.toMillis(10);

  /** How long a successor stays open for the stragglers of a stage that has ended. */
  private static final long STRAGGLERS_MS = 10_000;

  /** Spark gives all plugins one thread for their messages, so it is held only this long. */
  private static final long ANSWER_MS = 50;

  private static final long RETRY_MS = 1_000;

  private final Agent agent;
  private final Clock clock;
  private final Supplier<String> application;
  private final Map<String, Attempt> attempts = new Recent<>();
  private final Map<Integer, String> latestOfStage = new Recent<>();
  // By attempt. Apart from attempts, since a long stage can outlast thousands of short ones.
  private final Map<String, Long> unsealed = new ConcurrentHashMap<>();

  private static final class Attempt {
    int stage;
    String name;
    int successors;
    String continues;
    String ticket; // null while there is none that works
    Trouble trouble = new Trouble(Reason.NOT_ADMITTED, "the coflow is being registered");
    boolean registering;
    long notBefore = Long.MIN_VALUE;
    boolean ended;
  }

  Coflows(Agent agent, Clock clock, Supplier<String> application) {
    this.agent = agent;
    this.clock = clock;
    this.application = application;
  }

  /**
   * Returns a stage attempt's ticket, other than the refused one, or says why there is none yet.
   */
  synchronized String ticket(int stage, int number, String refused) throws Trouble {
    Attempt attempt = attempt(stage, number);
    if (refused != null && refused.equals(attempt.ticket)) {
      attempt.ticket = null;
    }
    if (attempt.ticket == null && !attempt.registering && Clock.ms() >= attempt.notBefore) {
      attempt.registering = true;
      clock.execute(() -> register(attempt));
      try {
        wait(ANSWER_MS);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
    }
    if (attempt.ticket == null) {
      throw attempt.trouble;
    }
    return attempt.ticket;
  }

  synchronized void ended(int stage, int number) {
    Attempt attempt = attempt(stage, number);
    attempt.ended = true;
    Long id = unsealed.get(attempt.name);
    if (id != null) {
      clock.execute(() -> seal(id));
    }
  }

  /** Tries once to seal what is left. What it cannot seal expires. */
  void sealAll() {
    try {
      for (long id : unsealed.values()) {
        agent.seal(id);
      }
    } catch (Trouble expires) {
      unsealed.clear();
    }
  }

  private Attempt attempt(int stage, int number) {
    return attempts.computeIfAbsent(
        "stage-" + stage + "." + number,
        name -> {
          Attempt attempt = new Attempt();
          attempt.stage = stage;
          attempt.name = name;
          attempt.continues = latestOfStage.getOrDefault(stage, "");
          return attempt;
        });
  }

  /** Only one runs for an attempt at a time, so it reads the attempt's name without the lock. */
  private void register(Attempt attempt) {
    String name =
        prefix() + attempt.name + (attempt.successors == 0 ? "" : "+" + attempt.successors);
    try {
      admitted(attempt, name, agent.register(name, attempt.continues, IDLE_MS));
    } catch (Trouble trouble) {
      refused(attempt, name, trouble);
    }
  }

  private String prefix() {
    String name = application.get().replaceAll("[^A-Za-z0-9._/-]+", "-");
    return "spark/" + name.substring(Math.max(0, name.length() - 200)) + "/";
  }

  private synchronized void admitted(Attempt attempt, String name, JsonNode coflow) {
    long id = coflow.path("id").asLong();
    attempt.ticket = coflow.path("ticket").asText();
    attempt.registering = false;
    latestOfStage.put(attempt.stage, name);
    unsealed.put(attempt.name, id);
    if (attempt.ended) {
      clock.after(STRAGGLERS_MS, () -> seal(id));
    }
    notifyAll();
  }

  private synchronized void refused(Attempt attempt, String name, Trouble trouble) {
    attempt.trouble = trouble;
    attempt.registering = false;
    if (trouble.reason == Reason.COFLOW_CLOSED) {
      unsealed.remove(attempt.name);
      attempt.continues = name;
      attempt.successors++;
    } else {
      attempt.notBefore = Clock.ms() + RETRY_MS / 4;
    }
    notifyAll();
  }

  private void seal(long id) {
    try {
      agent.seal(id);
    } catch (Trouble trouble) {
      if (trouble.reason == Reason.AGENT_DOWN || trouble.reason == Reason.NO_COORDINATOR) {
        clock.after(RETRY_MS, () -> seal(id));
        return;
      }
    }
    unsealed.values().remove(id);
  }
}
