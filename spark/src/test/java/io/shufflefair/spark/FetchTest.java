package io.shufflefair.spark;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.codahale.metrics.MetricRegistry;
import io.shufflefair.spark.Failure.Reason;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.apache.spark.SparkConf;
import org.apache.spark.network.buffer.ManagedBuffer;
import org.apache.spark.network.client.ChunkFetchFailureException;
import org.apache.spark.network.shuffle.BlockFetchingListener;
import org.junit.jupiter.api.Test;

/** Plays both the network and Spark to a fetch of blocks a, b and c, in virtual time. */
class FetchTest implements Fetch.Route, BlockFetchingListener {
  private final Metrics metrics = new Metrics(new MetricRegistry());
  private final List<String> heard = new ArrayList<>();
  private final Queue<Runnable> due = new ArrayDeque<>();
  private long now;
  private long connectedAt = Long.MIN_VALUE;
  private String[] asked;
  private String[] askedDirectly;
  private BlockFetchingListener tunnel;
  private String cancelled;
  private boolean dead;
  private boolean gone;
  private boolean abandoned;
  private long ticketlessMs;
  private boolean encrypts;
  private boolean standing;

  @Test
  void reissuesOnlyWhatIsMissingAndDeliversEachBlockOnce() {
    start("wait");
    BlockFetchingListener first = tunnel;
    first.onBlockFetchSuccess("a", null);
    breakTunnel(Reason.AGENT_DOWN);
    assertArrayEquals(new String[] {"b", "c"}, asked);

    first.onBlockFetchSuccess("b", null);
    first.onBlockFetchFailure("c", new IOException("late"));
    tunnel.onBlockFetchSuccess("b", null);
    tunnel.onBlockFetchSuccess("c", null);
    assertHeard("a b c");
  }

  @Test
  void passesOnAMissingBlock() {
    start("wait");
    tunnel.onBlockFetchFailure("a", new ChunkFetchFailureException("no such file"));
    assertHeard("a:ChunkFetchFailureException");
  }

  @Test
  void leavesTheFarExecutorsFailureToSpark() {
    start("direct");
    tunnel.onBlockFetchSuccess("a", null);
    Fetch.fail(asked, tunnel, new IOException("connection reset"));
    assertHeard("a b:IOException c:IOException");
    assertNull(askedDirectly);
  }

  @Test
  void stopsWaitingForADeadHost() {
    start("wait");
    dead = true;
    breakTunnel(Reason.PEER_UNREACHABLE);
    assertHeard("a:ExecutorDeadException b:ExecutorDeadException c:ExecutorDeadException");
  }

  @Test
  void waitsForAFarAgentOnlyWhileItsServerIsThere() {
    start("wait");
    while (now < 300_000) {
      breakTunnel(Reason.PEER_UNREACHABLE);
    }
    assertHeard("");
    gone = true;
    breakTunnel(Reason.PEER_UNREACHABLE);
    assertHeard("a:IOException b:IOException c:IOException");
  }

  @Test
  void stopsWaitingForAKilledTask() {
    start("wait");
    abandoned = true;
    breakTunnel(Reason.NOT_ADMITTED);
    assertHeard("a:Failure b:Failure c:Failure");
  }

  @Test
  void goesDirectOnlyWhenToldToAndCountsIt() {
    start("direct");
    tunnel.onBlockFetchSuccess("b", null);
    breakTunnel(Reason.UNKNOWN_HOST);
    assertArrayEquals(new String[] {"a", "c"}, askedDirectly);
    assertEquals(1, metrics.fallbacks(Reason.UNKNOWN_HOST).getCount());
  }

  @Test
  void neverGoesDirectForLackOfACoordinator() {
    start("direct");
    while (now < 3_600_000) {
      breakTunnel(Reason.NO_COORDINATOR);
    }
    assertHeard("");
    assertNull(askedDirectly);
    assertTrue(metrics.waitMs(Reason.NO_COORDINATOR).getCount() > 3_590_000);
  }

  /** Its task holds a lock that an admitted stage may need. */
  @Test
  void aBroadcastWaitsOnlyBrieflyForAdmission() {
    for (long alreadyMs : new long[] {0, 2_000}) {
      now = 0;
      askedDirectly = null;
      ticketlessMs = alreadyMs;
      Settings settings = new Settings(new SparkConf()).goingDirect();
      new Fetch(this, settings, metrics, new String[] {"a"}, this).start();
      while (askedDirectly == null && now < 3_600_000) {
        breakTunnel(Reason.NOT_ADMITTED);
      }
      assertEquals(2, (now + alreadyMs) / 1_000);
    }
  }

  /** K220. */
  @Test
  void aBroadcastThatMustBeEncryptedTakesTheStandingCoflow() {
    encrypts = true;
    new Fetch(this, new Settings(new SparkConf()).goingDirect(), metrics, new String[] {"a"}, this).start();
    while (!standing && now < 3_600_000) {
      breakTunnel(Reason.NOT_ADMITTED);
    }
    assertEquals(2, now / 1_000);
    tunnel.onBlockFetchSuccess("a", null);
    assertHeard("a");
    assertNull(askedDirectly);
  }

  @Test
  void nothingThatMustBeEncryptedGoesDirect() {
    encrypts = true;
    start("direct");
    breakTunnel(Reason.AGENT_DOWN);
    assertNull(cancelled);
    breakTunnel(Reason.PORT_NOT_ALLOWED);
    assertTrue(cancelled.contains("encrypt_payload"), cancelled);
    assertNull(askedDirectly);
  }

  /** ZE5. Spark starts a new fetch for each of its retries. */
  @Test
  void fetchesNothingForATaskThatHasEnded() {
    abandoned = true;
    start("wait");
    assertNull(asked);
    assertHeard("a:Failure b:Failure c:Failure");
  }

  @Override
  public boolean mayGoDirect() {
    return !encrypts;
  }

  @Override
  public void useStandingCoflow() {
    standing = true;
  }

  @Override
  public long ticketlessMs() {
    return ticketlessMs;
  }

  @Test
  void failCancelsTheStageAtOnce() {
    start("fail");
    breakTunnel(Reason.AGENT_DOWN);
    assertEquals("agent_down", cancelled);
  }

  @Test
  void waitCancelsTheStageInTheEnd() {
    start("wait");
    while (cancelled == null && now < 3_600_000) {
      breakTunnel(Reason.AGENT_DOWN);
    }
    assertEquals(10, now / 60_000);
  }

  @Test
  void timeInTheQueueIsNoOutage() {
    start("wait");
    while (now < 3_600_000) {
      breakTunnel(Reason.NOT_ADMITTED);
    }
    breakTunnel(Reason.AGENT_DOWN);
    breakTunnel(Reason.AGENT_DOWN);
    assertNull(cancelled);
  }

  @Test
  void timeBehindOtherCoflowsIsNoOutage() {
    start("wait");
    for (int restarts = 0; restarts < 100; restarts++) {
      connectedAt = now;
      now += restarts % 2 == 0 ? 3_600_000 : 30_000;
      breakTunnel(Reason.AGENT_DOWN);
    }
    assertNull(cancelled);
    assertHeard("");
  }

  @Test
  void connectionsThatBreakAtOnceAreNotTriedForEver() {
    start("wait");
    while (cancelled == null && now < 3_600_000) {
      connectedAt = now;
      breakTunnel(Reason.AGENT_DOWN);
    }
    assertEquals(10, now / 60_000);
  }

  private void start(String whenUnavailable) {
    SparkConf conf = new SparkConf(false).set(Settings.WHEN_UNAVAILABLE, whenUnavailable);
    new Fetch(this, new Settings(conf), metrics, new String[] {"a", "b", "c"}, this).start();
  }

  private void breakTunnel(Reason reason) {
    Fetch.fail(asked, tunnel, new Failure(reason, reason.code()));
    runDue();
  }

  private void runDue() {
    while (!due.isEmpty()) {
      due.remove().run();
    }
  }

  private void assertHeard(String expected) {
    runDue();
    assertEquals(expected, String.join(" ", heard));
  }

  @Override
  public void onBlockFetchSuccess(String id, ManagedBuffer data) {
    heard.add(id);
  }

  @Override
  public void onBlockFetchFailure(String id, Throwable cause) {
    heard.add(id + ":" + cause.getClass().getSimpleName());
  }

  @Override
  public void tunnelled(String[] ids, BlockFetchingListener outcome) {
    asked = ids;
    tunnel = outcome;
  }

  @Override
  public long connectedAt() {
    return connectedAt;
  }

  @Override
  public void direct(String[] ids, BlockFetchingListener outcome) {
    askedDirectly = ids;
  }

  @Override
  public boolean abandoned() {
    return abandoned;
  }

  @Override
  public boolean executorIsDead() {
    return dead;
  }

  @Override
  public boolean serverIsGone() {
    return gone;
  }

  @Override
  public void cancelStage(String why) {
    cancelled = why;
  }

  @Override
  public void warnOnce(String problem) {}

  @Override
  public void after(long delayMs, Runnable work) {
    now += delayMs;
    due.add(work);
  }

  @Override
  public long ms() {
    return now;
  }
}
