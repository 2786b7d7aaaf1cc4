package io.shufflefair.spark;

import io.shufflefair.spark.Settings.WhenUnavailable;
import io.shufflefair.spark.Trouble.Reason;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.spark.network.shuffle.BlockStoreClient;

/**
 * An executor's connections to the servers of blocks. As in stock Spark there is one to each server,
 * and it stays warm from stage to stage. A second is opened only while two stages fetch from that
 * server at once, so their number never depends on how many stages have run.
 *
 * <p>An agent limits a tenant's connections, and at the limit takes away those that are parked. So
 * no limit can deadlock as long as idle connections get parked, whatever their tasks wait for.
 */
final class Tunnels {
  private static final long TEND_MS = 100;

  /** How long an idle connection stays in the coflow of a stage that may need it again. */
  private static final long IDLE_MS = 3_000;

  /** How long an executor parks each idle connection at once, after it has met a limit. */
  private static final long CROWDED_MS = 10_000;

  /** How long a far agent may take to answer, if fetches may go direct and if they may not. */
  private static final long HASTY_MS = 2_000;

  private static final long PATIENT_MS = 10_000;

  /** Finding a far agent silent takes seconds, so fetches that may go direct trust the finding. */
  private static final long SHUN_MS = 10_000;

  private final Executor executor;
  private final Internals internals;
  private final BlockStoreClient stock;
  private final boolean mayGoDirect;
  private final Map<InetSocketAddress, List<Tunnel>> byServer = new HashMap<>();
  private final Map<String, Trouble> shunned = new HashMap<>();
  private Pool pool;
  private long crowdedUntil = Long.MIN_VALUE;

  Tunnels(Executor executor, Internals internals, BlockStoreClient stock) {
    this.executor = executor;
    this.internals = internals;
    this.stock = stock;
    mayGoDirect = executor.settings.whenUnavailable == WhenUnavailable.DIRECT;
    executor.clock.every(TEND_MS, this::tend);
  }

  /** Returns a tunnel in the ticket's coflow, perhaps still being opened, for one call of fetch. */
  synchronized Tunnel to(Stage stage, Ticket ticket, String host, int port) throws Trouble {
    if (shunned.containsKey(host)) {
      throw shunned.get(host);
    }
    List<Tunnel> tunnels =
        byServer.computeIfAbsent(
            InetSocketAddress.createUnresolved(host, port), unused -> new ArrayList<>(1));
    for (Tunnel tunnel : tunnels) {
      if (tunnel.share(stage, ticket)) {
        return tunnel;
      }
    }
    for (Tunnel tunnel : tunnels) {
      if (tunnel.handOver(stage, ticket)) {
        executor.metrics.handOvers.inc();
        return tunnel;
      }
    }
    if (pool == null || pool.ended()) {
      pool = new Pool(executor.agent, executor.clock, mayGoDirect ? HASTY_MS : PATIENT_MS);
    }
    Pool.Member member = pool.open(ticket.text, host, port);
    member.verdict.thenAcceptAsync(verdict -> learn(host, verdict), executor.clock);
    Tunnel tunnel =
        new Tunnel(executor, member, stage, ticket, internals.conf(stock), internals.appId(stock));
    tunnel.connect(internals.factory(stock));
    tunnels.add(tunnel);
    return tunnel;
  }

  private synchronized void learn(String host, Exception verdict) {
    if (!(verdict instanceof Trouble)) {
      return;
    }
    Trouble trouble = (Trouble) verdict;
    if (trouble.reason == Reason.AGENT_DOWN) {
      executor.lostAgent();
    } else if (trouble.reason == Reason.AGENT_FULL) {
      crowdedUntil = Clock.ms() + CROWDED_MS;
    } else if (trouble.reason == Reason.PEER_UNREACHABLE && mayGoDirect) {
      shunned.put(host, trouble);
      executor.clock.after(SHUN_MS, () -> forgive(host, trouble));
    }
  }

  private synchronized void forgive(String host, Trouble trouble) {
    shunned.remove(host, trouble);
  }

  private void tend() {
    List<Tunnel> all = new ArrayList<>();
    long idleMs;
    synchronized (this) {
      byServer.values().forEach(tunnels -> tunnels.removeIf(Tunnel::over));
      byServer.values().removeIf(List::isEmpty);
      byServer.values().forEach(all::addAll);
      idleMs = Clock.ms() < crowdedUntil ? 0 : IDLE_MS;
    }
    all.forEach(tunnel -> tunnel.tend(idleMs));
  }
}
