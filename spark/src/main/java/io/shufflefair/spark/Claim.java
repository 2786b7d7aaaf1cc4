package io.shufflefair.spark;

import com.fasterxml.jackson.databind.JsonNode;
import io.shufflefair.spark.Failure.Reason;
import java.io.IOException;
import java.net.Inet6Address;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Has the agents schedule Spark's own connection to a server, in place. docs/reference/agent-api.md says how.
 *
 * <p>Once claimed, the connection is never released: it is parked in the tenant's standing coflow.
 * So the kernel holds it to the floor whenever an agent is down, and a new stage can then use it
 * under the claim that it has.
 */
final class Claim extends Carrier {
  /** How soon a claim is tried again that an agent was not there to take. */
  private static final long RETRY_MS = 1_000;

  /** A parked connection counts against its tenant's claims, so it is not kept for ever. */
  private static final long PARKED_MS = 300_000;

  private final Supplier<Pool> pools;
  private final String host;
  private String local;
  private String remote;
  private Ticket wanted;
  private Ticket held; // by the agents; null until the first claim has succeeded
  private Attempt attempt; // null unless an answer is awaited
  private CompletableFuture<Void> settled = AT_ONCE; // done once wanted has been tried
  private long triedAt;
  private long parkedAt = Long.MAX_VALUE;
  private boolean sameHost;

  Claim(Supplier<Pool> pools, Ticket ticket, String host, int port) {
    this.pools = pools;
    this.host = host;
    wanted = ticket;
    entrance.complete(InetSocketAddress.createUnresolved(host, port));
  }

  @Override
  synchronized CompletableFuture<Void> connected(InetSocketAddress near, InetSocketAddress far) {
    local = format(near);
    remote = format(far);
    return move(wanted);
  }

  @Override
  synchronized CompletableFuture<Void> move(Ticket ticket) {
    wanted = ticket;
    parkedAt = Long.MAX_VALUE;
    if (attempt == null && !sameHost && !wanted.sameAs(held)) {
      settled = new CompletableFuture<>();
      claim();
    }
    return settled;
  }

  @Override
  synchronized void park() {
    if (wanted.standingText == null) {
      endCause.complete(new Failure(Reason.STALE, "there is no standing ticket to park with"));
      return;
    }
    move(wanted.standingTicket());
    parkedAt = Clock.ms();
  }

  @Override
  void close(Throwable symptom) {
    endCause.complete(new IOException(symptom.getMessage()));
  }

  @Override
  void tick() {
    Pool silent = null;
    synchronized (this) {
      long now = Clock.ms();
      if (attempt != null && now - triedAt > Agent.TIMEOUT_MS) {
        silent = attempt.pool;
      } else if (now - PARKED_MS > parkedAt) {
        endCause.complete(new Failure(Reason.STALE, "the connection was parked for too long"));
      } else if (attempt == null && held != null && isBehind() && now - triedAt > RETRY_MS) {
        claim();
      }
    }
    if (silent != null) {
      silent.abandon();
    }
  }

  @Override
  synchronized boolean unregistered() {
    return held != null && isBehind();
  }

  private boolean isBehind() {
    return !sameHost && !wanted.sameAs(held);
  }

  private void claim() {
    Pool pool = pools.get();
    attempt = new Attempt(pool, wanted);
    triedAt = Clock.ms();
    pool.send(
        Pool.order("claim", pool.nextId())
            .put("ticket", wanted.text)
            .put("local", local)
            .put("remote", remote)
            .put("host", host),
        attempt);
  }

  /** One order to claim. A connection has one at a time, so the agent cannot reorder them. */
  private final class Attempt implements Pool.Listener {
    private final Pool pool;
    private final Ticket ticket;

    Attempt(Pool pool, Ticket ticket) {
      this.pool = pool;
      this.ticket = ticket;
    }

    @Override
    public void onEvent(JsonNode claimed) {
      CompletableFuture<Void> done;
      synchronized (Claim.this) {
        attempt = null;
        held = ticket;
        if (isBehind()) {
          claim();
          return;
        }
        done = settled;
      }
      done.complete(null);
    }

    @Override
    public void onBroken(Exception why) {
      Reason reason = why instanceof Failure ? ((Failure) why).reason : null;
      CompletableFuture<Void> done;
      boolean usable;
      boolean concernsNoStage;
      synchronized (Claim.this) {
        attempt = null;
        sameHost = reason == Reason.SAME_HOST;
        boolean untouched = reason == Reason.AGENT_DOWN || reason == Reason.PEER_DOWN;
        usable = sameHost || untouched && held != null;
        concernsNoStage = ticket.text.equals(ticket.standingText) || !ticket.sameAs(wanted);
        done = settled;
      }
      if (usable) {
        done.complete(null);
        return;
      }
      if (reason == Reason.PEER_DOWN) {
        endCause.complete(new Failure(Reason.PEER_UNREACHABLE, why.getMessage()));
      } else if (reason == Reason.AGENT_FULL) { // Tunnels have a limit of their own.
        endCause.complete(new Failure(Reason.NOT_IN_PLACE, why.getMessage()));
      } else if (concernsNoStage && reason != null && reason.remedy == Failure.Remedy.NONE) {
        // A stage that has taken the connection over meanwhile has a ticket of its own.
        endCause.complete(new Failure(Reason.STALE, why.getMessage()));
      } else {
        endCause.complete(why);
      }
      done.completeExceptionally(why);
    }
  }

  private static String format(InetSocketAddress address) {
    String ip = address.getAddress().getHostAddress();
    return (address.getAddress() instanceof Inet6Address ? "[" + ip + "]" : ip)
        + ":"
        + address.getPort();
  }
}
