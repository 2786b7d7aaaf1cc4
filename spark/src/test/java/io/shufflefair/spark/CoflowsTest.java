package io.shufflefair.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.shufflefair.spark.Failure.Reason;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class CoflowsTest {
  private static final Origin ANYONE = Origin.of(key -> null);

  private final Clock clock = new Clock();
  private final Registry registry = new Registry();
  private final Tenants.Tenant tenant = new Tenants.Tenant(registry);
  private final BlockingQueue<String> cancelledStages = new LinkedBlockingQueue<>();
  private final Coflows coflows =
      new Coflows(
          new Tenants(tenant, null, clock),
          clock,
          origin -> "spark/my-app/7/",
          "my-app",
          "background",
          (stage, why) -> cancelledStages.add(stage + ": " + why));

  /** Its tickets read "NAME after EARLIER". */
  private static final class Registry extends Agent {
    final List<String> names = new ArrayList<>();
    final Set<String> asked = new HashSet<>();
    final Map<String, Reason> refusals = new ConcurrentHashMap<>();
    final Map<String, CompletableFuture<Void>> held = new ConcurrentHashMap<>(); // first calls
    final AtomicReference<Reason> nextSeal = new AtomicReference<>();
    final BlockingQueue<String> sealed = new LinkedBlockingQueue<>();
    final CountDownLatch greeted = new CountDownLatch(1);
    final BlockingQueue<String> cancelled = new LinkedBlockingQueue<>();
    volatile boolean received; // likewise
    volatile String lastJob;
    volatile String lastUrgency;
    volatile boolean cancelsAtSeal;

    Registry() {
      super("", () -> "");
    }

    @Override
    JsonNode register(
        String name, String job, String urgency, String continues, long idleMs, boolean isNew)
        throws Failure {
      lastUrgency = urgency;
      if (isNew && held.containsKey(name)) {
        held.get(name).join();
      }
      return admit(name, job, continues, isNew);
    }

    private synchronized JsonNode admit(String name, String job, String continues, boolean isNew)
        throws Failure {
      lastJob = job;
      if (isNew != asked.add(name)) {
        throw new Failure(Reason.BAD_REQUEST, name + " is said to be new: " + isNew);
      }
      if (refusals.containsKey(name)) {
        throw new Failure(refusals.get(name), "refused");
      }
      if (!names.contains(name)) {
        names.add(name);
      }
      return JsonNodeFactory.instance
          .objectNode()
          .put("id", names.indexOf(name) + 1)
          .put("ticket", (name + " after " + continues).replace("spark/my-app/7/", ""));
    }

    @Override
    Agent with(Supplier<String> token) {
      return this;
    }

    @Override
    JsonNode hello() {
      greeted.countDown();
      return JsonNodeFactory.instance.objectNode().put("standing_ticket", "standing");
    }

    @Override
    synchronized JsonNode awaitEnd(long id) {
      boolean cancelled = refusals.get(names.get((int) id - 1)) == Reason.CANCELLED;
      return JsonNodeFactory.instance
          .objectNode()
          .put("state", cancelled ? "cancelled" : "active")
          .put("reason", "a mistake");
    }

    @Override
    synchronized void seal(long id, boolean received) throws Failure {
      Reason failure = nextSeal.getAndSet(null);
      if (failure != null) {
        throw new Failure(failure, "failed");
      }
      if (cancelsAtSeal) {
        cancel(id, "");
        throw new Failure(Reason.COFLOW_CLOSED, "it has ended");
      }
      this.received = received;
      sealed.add(names.get((int) id - 1));
    }

    @Override
    synchronized void cancel(long id, String reason) {
      refusals.put(names.get((int) id - 1), Reason.CANCELLED);
      cancelled.add(names.get((int) id - 1));
    }

    @Override
    void cancel(String name, String reason) {
      cancelled.add(name);
    }
  }

  @BeforeEach
  void greet() {
    tenant.setStandingTicket("standing");
  }

  @AfterEach
  void stop() {
    clock.stop();
  }

  @Test
  void aStageNamesItsJobWithNothingThatChangesFromRunToRun() throws Exception {
    ticket(3, 1, null);
    assertEquals("spark/my-app/stage-3", registry.lastJob);
  }

  private static Origin withUrgency(String urgency) {
    return Origin.of(key -> key.equals(Settings.URGENCY) ? urgency : null);
  }

  @Test
  void aStageHasItsJobsUrgencyOrElseTheApplications() throws Exception {
    ticket(3, 0, null);
    assertEquals("background", registry.lastUrgency);
    coflows.expect(4, 0, withUrgency("urgent"));
    ticket(4, 0, null);
    assertEquals("urgent", registry.lastUrgency);
    Failure refusal = assertThrows(Failure.class, () -> coflows.ticket(5, 0, withUrgency("now"), null));
    assertEquals(Reason.BAD_REQUEST, refusal.reason);
  }

  @Test
  void aRetriedStageContinuesItsLastAttempt() throws Exception {
    assertEquals("stage-3.0 after ", ticket(3, 0, null));
    assertEquals("stage-4.0 after ", ticket(4, 0, null));
    assertEquals("stage-3.1 after stage-3.0", ticket(3, 1, null));
  }

  @Test
  void anExpiredCoflowGetsOneSuccessorHoweverManyAsk() throws Exception {
    String first = ticket(3, 0, null);
    registry.refusals.put("spark/my-app/7/stage-3.0", Reason.COFLOW_CLOSED);
    assertEquals("stage-3.0+1 after stage-3.0", ticket(3, 0, first));
    assertEquals("stage-3.0+1 after stage-3.0", ticket(3, 0, first));
    coflows.succeeded(3, 0);
    assertEquals("spark/my-app/7/stage-3.0+1", registry.sealed.take());
  }

  @Test
  void aCancelledCoflowGetsNone() throws Exception {
    String first = ticket(3, 0, null);
    registry.refusals.put("spark/my-app/7/stage-3.0", Reason.CANCELLED);
    assertEquals(Reason.CANCELLED, assertThrows(Failure.class, () -> ticket(3, 0, first)).reason);
  }

  @Test
  void aCancellationStopsAStageThatFetchesNoMore() throws Exception {
    ticket(3, 0, null);
    ticket(4, 0, null);
    registry.refusals.put("spark/my-app/7/stage-4.0", Reason.CANCELLED);
    String cancelled;
    do {
      coflows.inUse(3, 0);
      coflows.inUse(4, 0);
    } while ((cancelled = cancelledStages.poll(100, TimeUnit.MILLISECONDS)) == null);
    assertEquals("4: spark/my-app/7/stage-4.0 was cancelled: a mistake", cancelled);
    assertEquals(Reason.CANCELLED, assertThrows(Failure.class, () -> ticket(4, 0, null)).reason);
    assertEquals(0, cancelledStages.size());
  }

  @Test
  void aTenantsStandingTicketIsFetchedBeforeItsFirstStage(@TempDir Path tokens) throws Exception {
    Files.write(tokens.resolve("ads.token"), new byte[] {'x'});
    Tenants tenants = new Tenants(tenant, tokens, clock);
    registry.greeted.await(); // The driver's own ticket is not due for a minute.
    while (tenants.named("ads").standingTicket == null) {
      Thread.sleep(10);
    }
  }

  /** EE5. One coflow is queued, and the other's cancel comes after the last look at it. */
  @Test
  void aCancellationStopsAStageWhoseCoflowHasGoneUnused() throws Exception {
    registry.refusals.put("spark/my-app/7/stage-3.0", Reason.NOT_ADMITTED);
    registry.cancelsAtSeal = true;
    coflows.expect(3, 0, ANYONE);
    coflows.expect(4, 0, ANYONE);
    assertEquals("4: spark/my-app/7/stage-4.0 was cancelled: a mistake", cancelledStages.take());
    registry.refusals.put("spark/my-app/7/stage-3.0", Reason.CANCELLED);
    assertEquals("3: refused", cancelledStages.take());
  }

  @Test
  void aLongStageIsSealedDespiteAnOutage() throws Exception {
    ticket(0, 0, null);
    for (int stage = 1; stage < 10_000; stage++) {
      coflows.succeeded(stage, 0);
    }
    registry.nextSeal.set(Reason.NO_COORDINATOR);
    coflows.succeeded(0, 0);
    assertEquals("spark/my-app/7/stage-0.0", registry.sealed.take());
  }

  @Test
  void aStageThatHasSucceededGivesItsWordAndLaterFetchesGetAnotherCoflow() throws Exception {
    ticket(3, 0, null);
    coflows.ticket(3, 0, ANYONE, null);
    coflows.succeeded(3, 0);
    assertEquals("spark/my-app/7/stage-3.0", registry.sealed.take());
    assertEquals(true, registry.received);
    assertEquals("stage-3.0+1 after stage-3.0", ticket(3, 0, null));
  }

  @Test
  void aStageIsSealedOnceUnusedThoughSparkNeverSaysThatItHasEnded() throws Exception {
    ticket(1, 0, null);
    ticket(2, 0, null);
    while (registry.sealed.isEmpty()) {
      coflows.inUse(1, 0);
      Thread.sleep(10);
    }
    assertEquals("spark/my-app/7/stage-2.0", registry.sealed.take());
    assertEquals(false, registry.received);
    assertEquals("stage-1.0 after ", ticket(1, 0, null));
  }

  /** EE7. */
  @Test
  void aRestingStageIsReceivedOnlyIfEachCopyOfItsTicketIsBack() throws Exception {
    coflows.givenBack(1, 0, Arrays.asList(ticket(1, 0, null), ticket(1, 0, null)));
    ticket(2, 0, null);
    coflows.givenBack(2, 0, Arrays.asList(ticket(2, 0, null), "an earlier coflow's"));
    while (registry.sealed.isEmpty()) {
      coflows.inUse(2, 0);
      Thread.sleep(10);
    }
    assertEquals("spark/my-app/7/stage-1.0", registry.sealed.take());
    assertEquals(true, registry.received);
    assertEquals("spark/my-app/7/stage-2.0", registry.sealed.take());
    assertEquals(false, registry.received);
  }

  @Test
  void aFailedAttemptKeepsItsCoflowWhileItsTasksRunAndIsNeverSealed() throws Exception {
    String first = ticket(3, 0, null);
    coflows.failed(3, 0);
    assertEquals("stage-3.1 after stage-3.0", ticket(3, 1, null));
    assertEquals(first, ticket(3, 0, null));
    for (String name : new String[] {"stage-3.0", "stage-3.0+1"}) {
      String cancelled;
      do {
        coflows.inUse(3, 1);
      } while ((cancelled = registry.cancelled.poll(100, TimeUnit.MILLISECONDS)) == null);
      assertEquals("spark/my-app/7/" + name, cancelled);
      ticket(3, 0, first); // a task that fetches late
    }
    assertEquals(0, registry.sealed.size() + cancelledStages.size());
  }

  @Test
  void aStageThatOutlastsItsApplicationIsCancelled() throws Exception {
    ticket(3, 0, null);
    coflows.endAll();
    assertEquals("spark/my-app/7/stage-3.0", registry.cancelled.take());
  }

  /** ZE8. */
  @Test
  void aQueuedCoflowLeavesWithItsFailedStageOrItsApplication() throws Exception {
    for (int stage = 3; stage <= 5; stage++) {
      registry.refusals.put("spark/my-app/7/stage-" + stage + ".0", Reason.NOT_ADMITTED);
      coflows.expect(stage, 0, ANYONE);
    }
    coflows.failed(3, 0);
    assertEquals("spark/my-app/7/stage-3.0", registry.cancelled.take());
    coflows.succeeded(4, 0);
    coflows.endAll();
    registry.cancelled.removeIf("spark/my-app/7/stage-3.0"::equals); // The stop repeats a cancel that is under way.
    assertEquals(new HashSet<>(Arrays.asList("spark/my-app/7/stage-4.0", "spark/my-app/7/stage-5.0")), new HashSet<>(registry.cancelled));
  }

  @Test
  void aCoflowThatIsAdmittedAfterItsStageHasEndedIsSealed() throws Exception {
    registry.refusals.put("spark/my-app/7/stage-3.0", Reason.NOT_ADMITTED);
    assertThrows(Failure.class, () -> coflows.ticket(3, 0, ANYONE, null));
    coflows.succeeded(3, 0);
    Thread.sleep(500);
    registry.refusals.clear();
    assertEquals("spark/my-app/7/stage-3.0", registry.sealed.take());
  }

  @Test
  void aStageIsRegisteredBeforeAnyFetchAsks() throws Exception {
    coflows.expect(3, 0, ANYONE);
    coflows.succeeded(3, 0);
    assertEquals("spark/my-app/7/stage-3.0", registry.sealed.take());
    assertEquals(true, registry.received);
  }

  @Test
  void aStagesEndingDoesNotOvertakeItsRegistration() throws Exception {
    CompletableFuture<Void> arrives = new CompletableFuture<>();
    registry.held.put("spark/my-app/7/stage-3.0", arrives);
    for (int stage = 3; stage <= 4; stage++) {
      coflows.expect(stage, 0, ANYONE);
      coflows.succeeded(stage, 0);
    }
    assertEquals("spark/my-app/7/stage-4.0", registry.sealed.take());
    arrives.complete(null);
    assertEquals("spark/my-app/7/stage-3.0", registry.sealed.take());
  }

  @Test
  void stagesThatNobodyCanAdmitWaitAndAreAllSealedLater() throws Exception {
    for (int stage = 0; stage < 2; stage++) {
      registry.refusals.put("spark/my-app/7/stage-" + stage + ".0", Reason.NO_COORDINATOR);
      int waiting = stage;
      assertThrows(Failure.class, () -> coflows.ticket(waiting, 0, ANYONE, null));
    }
    coflows.succeeded(0, 0);
    registry.refusals.clear();
    assertEquals("stage-1.0 after ", ticket(1, 0, null));
    coflows.succeeded(1, 0);
    assertEquals("spark/my-app/7/stage-0.0", registry.sealed.take());
    assertEquals("spark/my-app/7/stage-1.0", registry.sealed.take());
  }

  @Test
  void aRefusedStageDoesNotGetTheStandingTicket() throws Exception {
    registry.refusals.put("spark/my-app/7/stage-3.0", Reason.NOT_ADMITTED);
    for (int i = 0; i < 150; i++) {
      assertThrows(Failure.class, () -> coflows.ticket(3, 0, ANYONE, null));
      Thread.sleep(10);
    }
  }

  /** Asks as an executor does: again and again, until there is an answer or no hope. */
  private String ticket(int stage, int attempt, String refused) throws Exception {
    while (true) {
      try {
        return coflows.ticket(stage, attempt, ANYONE, refused).text;
      } catch (Failure failure) {
        if (failure.reason.remedy != Failure.Remedy.RETRY) {
          throw failure;
        }
        Thread.sleep(1);
      }
    }
  }
}
