package io.shufflefair.flink;

import java.net.ConnectException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.databind.JsonNode;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One exchange's coflow. Its thread registers it, and then watches it for as long as its job runs. */
final class Coflow implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(Master.class);

  /** An exchange is idle for as long as its producers compute. Only a dead JobManager's coflows reach this time-out. */
  private static final long IDLE_MS = Duration.ofHours(24).toMillis();

  private static final long LONGEST_PAUSE_MS = 1000;

  private final Agent agent;
  private final String exchange;
  private final String job;
  private final String urgency;
  private final Consumer<String> cancelJob;
  private final CountDownLatch jobOver = new CountDownLatch(1);
  private final CountDownLatch registrationOver = new CountDownLatch(1);
  private volatile CompletableFuture<Optional<String>> ticket = new CompletableFuture<>();
  private volatile String name;
  private volatile JsonNode id; // null until it is admitted
  private boolean sent; // An agent that has restarted would take a provisional repeat for a new call.

  Coflow(Agent agent, String exchange, String job, String urgency, Consumer<String> cancelJob) {
    this.agent = agent;
    this.job = job;
    this.urgency = urgency;
    this.cancelJob = cancelJob;
    this.exchange = exchange;
    takeNewName();
    ticket.completeOnTimeout(Optional.empty(), Agent.RESTART.toSeconds(), TimeUnit.SECONDS).thenAccept(this::warnIfEmpty);
  }

  /** The suffix keeps the name new also when a job runs again under its ID. */
  private void takeNewName() {
    name = exchange + "." + UUID.randomUUID().toString().substring(0, 8);
    sent = false;
  }

  /**
   * Returns the latest word on the registration. Flink fails a task whose partitions take 10 s to
   * register, so those that come before a late admission go without its ticket.
   */
  CompletableFuture<Optional<String>> ticket() {
    return ticket;
  }

  private void warnIfEmpty(Optional<String> first) {
    if (first.isEmpty()) {
      LOG.warn("Exchange {} has no coflow yet, so its partitions use the tenant's standing one", name);
    }
  }

  @Override
  public void run() {
    try {
      try {
        register();
      } finally {
        registrationOver.countDown();
      }
      watch();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void register() throws InterruptedException {
    String logged = "";
    for (long pauseMs = 0; !jobOver.await(pauseMs, TimeUnit.MILLISECONDS); pauseMs = Math.min(2 * pauseMs + 10, LONGEST_PAUSE_MS)) {
      try {
        JsonNode admitted = agent.call("/v1/register", Map.of("name", name, "job", job, "urgency", urgency, "idle_ms", IDLE_MS, "provisional", !sent));
        id = admitted.get("id");
        publish(Optional.of(admitted.get("ticket").asText()));
        return;
      } catch (Agent.Refusal refusal) {
        sent |= !(refusal.getCause() instanceof ConnectException);
        refused(refusal);
        if (ticket.isDone() && !refusal.code.equals(logged)) {
          logged = refusal.code;
          LOG.warn("Exchange {} cannot be registered: {}", name, refusal.getMessage());
        }
      }
    }
  }

  private void refused(Agent.Refusal refusal) {
    if (refusal.code.equals("coflow_closed")) { // Its time in the queue has run out.
      takeNewName();
    } else if (!refusal.mayPass()) {
      ticket.completeExceptionally(refusal);
      ticket = CompletableFuture.failedFuture(refusal);
    } else if (ticket.isCompletedExceptionally()) {
      publish(Optional.empty());
    }
    if (refusal.code.equals("cancelled")) { // It was in the queue.
      cancelJob.accept(refusal.getMessage());
    }
  }

  private void publish(Optional<String> latest) {
    ticket.complete(latest);
    ticket = CompletableFuture.completedFuture(latest);
  }

  /** Returns when the job is over. Tasks that have read all they need would not notice a cancellation themselves. */
  private void watch() throws InterruptedException {
    for (long pauseMs = 0; !jobOver.await(pauseMs, TimeUnit.MILLISECONDS); ) {
      pauseMs = LONGEST_PAUSE_MS;
      try {
        JsonNode found = agent.call("/v1/wait", Map.of("id", id));
        if (found.path("state").asText().equals("active")) {
          pauseMs = 0; // The agent has waited.
        } else if (found.path("state").asText().equals("cancelled") && jobOver.getCount() > 0) {
          cancelJob.accept("coflow " + name + " was cancelled: " + found.path("reason").asText());
        }
      } catch (Agent.Refusal askedAgainSoon) {
        // An outage is no reason to stop a job.
      }
    }
  }

  void end(boolean finished) {
    jobOver.countDown();
    try {
      registrationOver.await();
      Agent.persist(Agent.OUTAGE, () -> endOnce(finished));
    } catch (Agent.Refusal | InterruptedException e) {
      if (id != null) {
        LOG.warn("Coflow {} could not be ended: {}", name, e.getMessage());
      }
    }
  }

  /** A job that has finished has read all that it needs of each exchange, whatever broke on the way. */
  private JsonNode endOnce(boolean finished) throws Agent.Refusal {
    if (id == null) { // It may have been queued.
      return agent.call("/v1/cancel", Map.of("name", name, "reason", "it was not admitted in time"));
    }
    return finished
        ? agent.call("/v1/seal", Map.of("id", id, "received", true, "accept_broken", true))
        : agent.call("/v1/cancel", Map.of("id", id, "reason", "the job did not finish"));
  }
}
