package io.shufflefair.spark;

import com.fasterxml.jackson.databind.JsonNode;
import io.shufflefair.spark.Tenants.Tenant;
import io.shufflefair.spark.Failure.Reason;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * An application's coflows: one for each stage attempt, for as long as it has tasks that fetch.
 *
 * <p>When Spark says that an attempt has succeeded, its coflow is sealed as received, and so
 * completes. That of a failed attempt is cancelled, but only once no executor has used it for a
 * while, since Spark lets the attempt's other tasks run on.
 *
 * <p>Any other coflow that falls unused is sealed too. Spark's events can be lost. And a stage that
 * waits for cores must not keep its place under the tenant's limit, as the tasks on those cores may
 * be waiting for that place. That seal says received only if each copy of the ticket has been given
 * back. A stage that fetches again gets a successor, which inherits the service attained so far.
 *
 * <p>The driver's agent admits new stages by itself, also with no coordinator. While neither it
 * nor a leader can do so, they wait.
 */
final class Coflows {
  /** How long a coflow may carry nothing before it is taken for a dead driver's. */
  static final long IDLE_MS = TimeUnit.MINUTES.toMillis(10);

  /** Executors say every second which coflows they use. */
  private static final long UNUSED_MS = 5_000;

  /** Spark gives all plugins one thread for their messages, so it is held only this long. */
  private static final long ANSWER_MS = 50;

  private static final long RETRY_MS = 250;

  /** A stopping driver waits this long for the registrations under way, which no cancel may overtake. */
  private static final long STOPPING_MS = 5_000;

  private static final long WATCH_MS = 3_000;

  private final Tenants tenants;
  private final Clock clock;
  private final Function<Origin, String> prefix;
  private final String application; // names the jobs of its stages, unless it is empty
  private final String urgency; // of the stages whose jobs do not say
  private final BiConsumer<Integer, String> cancelStage;
  private final Map<String, Coflow> open = new HashMap<>(); // by stage attempt
  private final Set<Coflow> unsealed = new LinkedHashSet<>(); // closed, and owed their end
  private final Map<String, Outcome> outcomes = new LruMap<>(); // by stage attempt
  private final Map<String, Integer> successors = new LruMap<>(); // by stage attempt
  private final Map<Integer, String> latestOfStage = new LruMap<>();
  private boolean sealing;
  private volatile boolean stopping;

  /** What Spark has said of a stage attempt. */
  private enum Outcome {
    UNKNOWN,
    SUCCEEDED,
    FAILED
  }

  /** One registration. Once it is closed its ticket goes to no one, so no more copies are lent. */
  private static final class Coflow {
    Tenant tenant;
    int stage;
    String attempt;
    String name;
    String job;
    String urgency;
    String continues;
    long lent; // so many copies of its ticket have not been given back
    long id; // 0 until it is admitted
    String ticket; // null while there is none that works
    Failure failure = new Failure(Reason.NOT_ADMITTED, "the coflow is being registered");
    boolean registering;
    boolean asked; // a registration may have reached an agent
    boolean provisional; // the agent has admitted it by itself
    boolean watched; // a question about its state is under way
    long askedAt = Long.MIN_VALUE / 2;
    long usedAt;
  }

  Coflows(
      Tenants tenants,
      Clock clock,
      Function<Origin, String> prefix,
      String application,
      String urgency,
      BiConsumer<Integer, String> cancelStage) {
    this.tenants = tenants;
    this.clock = clock;
    this.prefix = prefix;
    this.application = application;
    this.urgency = urgency;
    this.cancelStage = cancelStage;
    clock.every(RETRY_MS, this::sweep);
    clock.every(WATCH_MS, this::watchAll);
  }

  /** Registers a stage attempt that is starting, so that its first fetch need not wait for that. */
  synchronized void expect(int stage, int number, Origin origin) {
    try {
      if (!successors.containsKey(attempt(stage, number))) {
        registerIfDue(coflowOf(stage, number, origin));
      }
    } catch (Failure ignored) {
      // The first fetch meets the same failure, and cancels the stage with it.
    }
  }

  /** Returns a stage attempt's ticket, other than the refused one. */
  synchronized Ticket ticket(int stage, int number, Origin origin, String refused) throws Failure {
    Coflow coflow = coflowOf(stage, number, origin);
    if (refused != null && refused.equals(coflow.ticket)) {
      coflow.ticket = null;
    }
    registerIfDue(coflow);
    awaitAnswer(coflow);
    if (open.get(coflow.attempt) != coflow) {
      throw new Failure(Reason.COFLOW_CLOSED, coflow.name + " takes no more tunnels");
    } else if (coflow.ticket == null) {
      throw coflow.failure;
    }
    coflow.lent++;
    return new Ticket(coflow.ticket, coflow.tenant.standingTicket);
  }

  /** Takes an executor's word that it has every block which it asked for with these copies. */
  synchronized void givenBack(int stage, int number, List<String> tickets) {
    Coflow coflow = open.get(attempt(stage, number));
    if (coflow != null) {
      coflow.lent -= Collections.frequency(tickets, coflow.ticket);
    }
  }

  private Coflow coflowOf(int stage, int number, Origin origin) throws Failure {
    String attempt = attempt(stage, number);
    Coflow coflow = open.get(attempt);
    if (coflow == null) {
      coflow = begin(stage, attempt, origin);
      open.put(attempt, coflow);
    }
    coflow.usedAt = Clock.ms();
    return coflow;
  }

  private void registerIfDue(Coflow coflow) {
    if (coflow.ticket == null && !coflow.registering && Clock.ms() - coflow.askedAt >= RETRY_MS) {
      coflow.registering = true;
      coflow.askedAt = Clock.ms();
      boolean isNew = !coflow.asked;
      coflow.asked = true;
      clock.execute(() -> register(coflow, isNew));
    }
  }

  private void awaitAnswer(Coflow coflow) {
    awaitAnswer(coflow, coflow.askedAt + ANSWER_MS);
  }

  private void awaitAnswer(Coflow coflow, long deadline) {
    try {
      while (coflow.registering && Clock.ms() < deadline) {
        wait(Math.max(1, deadline - Clock.ms()));
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  synchronized boolean isOpen(int stage, int number) {
    return open.containsKey(attempt(stage, number));
  }

  synchronized void inUse(int stage, int number) {
    Coflow coflow = open.get(attempt(stage, number));
    if (coflow != null) {
      coflow.usedAt = Clock.ms();
    }
  }

  synchronized void succeeded(int stage, int number) {
    outcomes.put(attempt(stage, number), Outcome.SUCCEEDED);
    Coflow coflow = open.get(attempt(stage, number));
    if (coflow != null) {
      close(coflow);
      boolean mustQueue = coflow.provisional && unsealed.size() > 1;
      clock.execute(mustQueue ? () -> endOutOfTurn(coflow) : this::sweep);
    }
  }

  /** An outage holds up the other seals, but the agent needs this one to admit a further stage. */
  private void endOutOfTurn(Coflow coflow) {
    try {
      end(coflow);
    } catch (Failure repeatedInItsTurn) {
      // It is still among the unsealed.
    }
  }

  synchronized void failed(int stage, int number) {
    outcomes.put(attempt(stage, number), Outcome.FAILED);
  }

  private synchronized Outcome outcomeOf(Coflow coflow) {
    return outcomes.getOrDefault(coflow.attempt, Outcome.UNKNOWN);
  }

  /** Tries once to end what is left as the application stops. What it cannot end expires. */
  void endAll() {
    stopping = true;
    synchronized (this) {
      for (Coflow coflow : new ArrayList<>(open.values())) {
        outcomes.putIfAbsent(coflow.attempt, Outcome.FAILED);
        close(coflow);
      }
      long deadline = Clock.ms() + STOPPING_MS;
      for (Coflow coflow : new ArrayList<>(unsealed)) {
        awaitAnswer(coflow, deadline);
      }
    }
    sealClosed();
  }

  private static String attempt(int stage, int number) {
    return "stage-" + stage + "." + number;
  }

  private Coflow begin(int stage, String attempt, Origin origin) throws Failure {
    Coflow coflow = new Coflow();
    coflow.tenant = tenants.named(origin.tenant);
    coflow.urgency = origin.urgency.isEmpty() ? urgency : origin.urgency;
    String problem = Settings.problemOfUrgency(coflow.urgency);
    if (problem != null) {
      throw new Failure(Failure.Reason.BAD_REQUEST, problem);
    }
    int earlier = successors.merge(attempt, 1, Integer::sum) - 1;
    coflow.stage = stage;
    coflow.attempt = attempt;
    coflow.name = prefix.apply(origin) + attempt + (earlier == 0 ? "" : "+" + earlier);
    coflow.job = application.isEmpty() ? "" : "spark/" + application + "/stage-" + stage;
    coflow.continues = latestOfStage.getOrDefault(stage, "");
    return coflow;
  }

  private void close(Coflow coflow) {
    if (open.remove(coflow.attempt, coflow)) {
      unsealed.add(coflow);
    }
  }

  private static JsonNode ask(Coflow coflow, boolean isNew) throws Failure {
    return coflow.tenant.agent.register(
        coflow.name, coflow.job, coflow.urgency, coflow.continues, IDLE_MS, isNew);
  }

  private void register(Coflow coflow, boolean isNew) {
    try {
      admitted(coflow, ask(coflow, isNew));
    } catch (Failure failure) {
      refused(coflow, failure, isNew && failure.unsent);
    }
  }

  private synchronized void admitted(Coflow coflow, JsonNode answer) {
    coflow.id = answer.path("id").asLong();
    coflow.ticket = answer.path("ticket").asText();
    coflow.provisional = answer.path("provisional").asBoolean();
    coflow.registering = false;
    coflow.askedAt -= RETRY_MS;
    latestOfStage.put(coflow.stage, coflow.name);
    notifyAll();
  }

  private synchronized void refused(Coflow coflow, Failure failure, boolean isStillNew) {
    coflow.asked = !isStillNew;
    coflow.failure = failure;
    coflow.registering = false;
    if (failure.reason == Reason.COFLOW_CLOSED) {
      open.remove(coflow.attempt, coflow);
    }
    notifyAll();
  }

  /** A stage whose tasks have fetched all that they need would not notice a cancellation itself. */
  private synchronized void watchAll() {
    for (Coflow coflow : open.values()) {
      if (coflow.ticket != null && !coflow.watched) {
        coflow.watched = true;
        long id = coflow.id;
        clock.execute(() -> watch(coflow, id));
      }
    }
  }

  private void watch(Coflow coflow, long id) {
    try {
      checkNotCancelled(coflow, id);
    } catch (Failure failure) { // An outage is no reason to stop a stage.
      if (failure.reason == Reason.CANCELLED && cancelled(coflow, failure.getMessage())) {
        cancelStage.accept(coflow.stage, failure.getMessage());
      }
    } finally {
      synchronized (this) {
        coflow.watched = false;
      }
    }
  }

  /** Notes a cancellation, and reports whether the coflow's stage attempt is still running. */
  private synchronized boolean cancelled(Coflow coflow, String why) {
    coflow.ticket = null;
    coflow.failure = new Failure(Reason.CANCELLED, why);
    return open.get(coflow.attempt) == coflow && outcomeOf(coflow) == Outcome.UNKNOWN;
  }

  private void sweep() {
    synchronized (this) {
      for (Coflow coflow : new ArrayList<>(open.values())) {
        // A cancelled coflow stays for its stage's end, or the stage would escape in a successor.
        boolean over =
            coflow.failure.reason == Reason.CANCELLED
                ? outcomeOf(coflow) != Outcome.UNKNOWN
                : Clock.ms() - coflow.usedAt > UNUSED_MS;
        if (over) {
          close(coflow);
        }
      }
      if (sealing) {
        return;
      }
      sealing = true;
    }
    try {
      sealClosed();
    } finally {
      synchronized (this) {
        sealing = false;
      }
    }
  }

  /** Stops at the first sign of an outage, so that one costs a single call at a time. */
  private void sealClosed() {
    List<Coflow> due;
    synchronized (this) {
      due = new ArrayList<>(unsealed);
    }
    for (Coflow coflow : due) {
      try {
        endOrLearnWhyNot(coflow);
      } catch (Failure failure) {
        if (failure.reason == Reason.CANCELLED && outcomeOf(coflow) == Outcome.UNKNOWN) {
          cancelStage.accept(coflow.stage, failure.getMessage()); // It would escape in a successor.
        } else if (failure.reason == Reason.NOT_ADMITTED) {
          continue;
        } else if (failure.reason == Reason.NO_COORDINATOR || failure.reason == Reason.AGENT_DOWN) {
          return;
        }
      }
      synchronized (this) {
        unsealed.remove(coflow);
      }
    }
  }

  private void endOrLearnWhyNot(Coflow coflow) throws Failure {
    try {
      end(coflow);
    } catch (Failure failure) {
      if (failure.reason == Reason.COFLOW_CLOSED && coflow.id != 0 && outcomeOf(coflow) == Outcome.UNKNOWN) {
        checkNotCancelled(coflow, coflow.id);
      }
      throw failure;
    }
  }

  private static void checkNotCancelled(Coflow coflow, long id) throws Failure {
    JsonNode found = coflow.tenant.agent.awaitEnd(id);
    if (found.path("state").asText().equals("cancelled")) {
      throw new Failure(Reason.CANCELLED, coflow.name + " was cancelled: " + found.path("reason").asText());
    }
  }

  private void end(Coflow coflow) throws Failure {
    long id = idOf(coflow);
    Outcome outcome = outcomeOf(coflow);
    if (id == 0) {
      coflow.tenant.agent.cancel(coflow.name, "its stage no longer waits for it");
    } else if (outcome == Outcome.FAILED) {
      coflow.tenant.agent.cancel(id, "its stage attempt has failed, or was stopped");
    } else {
      coflow.tenant.agent.seal(id, outcome == Outcome.SUCCEEDED || coflow.lent == 0);
    }
  }

  /** A coflow whose answer was lost would hold a place until it expired. This returns 0 for one that must leave the queue. */
  private long idOf(Coflow coflow) throws Failure {
    synchronized (this) {
      if (coflow.id == 0) {
        awaitAnswer(coflow);
      }
      if (coflow.id != 0) {
        return coflow.id;
      } else if (coflow.registering) { // A repeat must not overtake the call that says the name is new.
        throw new Failure(Reason.NOT_ADMITTED, coflow.name + " is being registered");
      }
    }
    if (outcomeOf(coflow) == Outcome.FAILED) { // It needs no seal, and so no id.
      return 0;
    }
    try {
      JsonNode answer = ask(coflow, false);
      synchronized (this) {
        coflow.id = answer.path("id").asLong();
        return coflow.id;
      }
    } catch (Failure failure) {
      if (failure.reason != Reason.NOT_ADMITTED || !stopping) {
        throw failure;
      }
      return 0;
    }
  }
}
