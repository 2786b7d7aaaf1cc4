package io.shufflefair.spark;

import io.shufflefair.spark.Settings.WhenUnavailable;
import io.shufflefair.spark.Failure.Reason;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.spark.network.shuffle.BlockStoreClient;

/**
 * An executor's connections to the servers of blocks. As in stock Spark each fetch draws one of
 * {@code numConnectionsPerPeer} to its server, which stays warm from stage to stage. Another is opened
 * only while two stages have drawn the same at once, so their number never depends on how many stages have run.
 *
 * <p>Connections are scheduled in place where both hosts can do that, and else go through tunnels.
 * An agent limits a tenant's tunnels, and at the limit takes away those that are parked. So
 * no limit can deadlock as long as idle connections get parked, whatever their tasks wait for.
 */
final class Connections {
  private static final long TICK_MS = 100;

  /** How long an idle connection stays in the coflow of a stage that may need it again. */
  private static final long IDLE_MS = 3_000;

  /** How long an executor parks each idle connection at once, after it has met a limit. */
  private static final long CROWDED_MS = 10_000;

  /** How long a far agent may take to answer, if fetches may go direct and if they may not. */
  private static final long SHORT_TIMEOUT_MS = 2_000;

  private static final long LONG_TIMEOUT_MS = 10_000;

  /** Finding a far agent silent takes seconds, so fetches that may go direct trust the finding. */
  private static final long UNREACHABLE_MS = 10_000;

  /** How long new connections to a host are tunnels, once it has refused a claim. */
  private static final long TUNNELLED_MS = 300_000;

  /** With more servers than this, a stage that fetches from a few would waste too many claims. */
  private static final int MOST_PREPARED = 32;

  private final Executor executor;
  private final Internals internals;
  private final BlockStoreClient stock;
  private final boolean mayGoDirect;
  private final Map<String, List<Connection>> byServer = new HashMap<>(); // and by the number drawn
  private final Map<String, Failure> unreachable = new HashMap<>();
  private final Map<String, Failure> tunnelled = new HashMap<>(); // hosts that have refused a claim
  private long crowdedUntil = Long.MIN_VALUE;

  Connections(Executor executor, Settings settings, Internals internals, BlockStoreClient stock) {
    this.executor = executor;
    this.internals = internals;
    this.stock = stock;
    mayGoDirect = settings.whenUnavailable == WhenUnavailable.DIRECT;
    executor.clock.every(TICK_MS, this::tick);
  }

  /** Returns a connection in the ticket's coflow, perhaps not yet open, for one call of fetch. */
  synchronized Connection to(Stage stage, Ticket ticket, String host, int port) throws Failure {
    int drawn = ThreadLocalRandom.current().nextInt(internals.conf(stock).numConnectionsPerPeer());
    List<Connection> known =
        byServer.computeIfAbsent(host + ":" + port + "#" + drawn, unused -> new ArrayList<>(1));
    for (Connection connection : known) {
      if (connection.share(stage, ticket)) {
        return connection;
      }
    }
    for (Connection connection : known) {
      if (connection.handOver(stage, ticket)) {
        executor.metrics.handOvers.inc();
        return connection;
      }
    }
    if (unreachable.containsKey(host)) {
      throw unreachable.get(host);
    }
    long timeoutMs = mayGoDirect ? SHORT_TIMEOUT_MS : LONG_TIMEOUT_MS;
    Carrier carrier =
        executor.inPlace && ticket.standingText != null && !tunnelled.containsKey(host)
            ? new Claim(executor::pool, ticket, host, port)
            : new Tunnel(executor.pool(), timeoutMs).open(ticket, host, port);
    carrier.endCause.thenAcceptAsync(endCause -> learn(host, endCause), executor.clock);
    Connection connection =
        new Connection(
            executor,
            carrier,
            host,
            port,
            stage,
            ticket,
            internals.conf(stock),
            internals.appId(stock));
    connection.connect(internals.factory(stock));
    known.add(connection);
    return connection;
  }

  /** Hands idle connections to a stage that is starting, so that its first fetches wait for none. */
  synchronized void prepare(Stage stage, Ticket ticket) {
    if (byServer.size() > MOST_PREPARED || Clock.ms() < crowdedUntil) {
      return;
    }
    for (List<Connection> known : byServer.values()) {
      if (!known.isEmpty() && known.get(0).prepare(stage, ticket)) {
        executor.metrics.handOvers.inc();
      }
    }
  }

  private synchronized void learn(String host, Exception endCause) {
    if (!(endCause instanceof Failure)) {
      return;
    }
    Failure failure = (Failure) endCause;
    if (failure.reason == Reason.NOT_IN_PLACE) {
      executor.warnOnce("using tunnels, because " + failure.getMessage());
      remember(tunnelled, host, failure, TUNNELLED_MS);
    } else if (failure.reason == Reason.AGENT_FULL) {
      crowdedUntil = Clock.ms() + CROWDED_MS;
    } else if (failure.reason == Reason.PEER_UNREACHABLE && mayGoDirect) {
      remember(unreachable, host, failure, UNREACHABLE_MS);
    }
  }

  private void remember(Map<String, Failure> hosts, String host, Failure failure, long forMs) {
    hosts.put(host, failure);
    executor.clock.after(
        forMs,
        () -> {
          synchronized (this) {
            hosts.remove(host, failure);
          }
        });
  }

  private void tick() {
    List<Connection> all = new ArrayList<>();
    long idleMs;
    synchronized (this) {
      byServer.values().forEach(known -> known.removeIf(Connection::over));
      byServer.values().removeIf(List::isEmpty);
      byServer.values().forEach(all::addAll);
      idleMs = Clock.ms() < crowdedUntil ? 0 : IDLE_MS;
    }
    all.forEach(connection -> connection.tick(idleMs));
  }
}
