package io.shufflefair.spark;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;

/** Carries a connection through both hosts' agents. It breaks when either of them stops. */
final class Tunnel extends Carrier implements Pool.Listener {
  /**
   * A connection is moved or parked only when all of its requests have been answered. An offset
   * that lies in the past then makes the order apply from the first byte that is yet to be carried.
   */
  private static final long ALL_CARRIED = 0;

  private final Pool pool;
  private final long id;
  private final long timeoutMs;
  private volatile boolean closing;
  private volatile long askedAt = Clock.ms();

  /** The far agent has timeoutMs to answer each order. */
  Tunnel(Pool pool, long timeoutMs) {
    this.pool = pool;
    this.timeoutMs = timeoutMs;
    id = pool.nextId();
  }

  Tunnel open(Ticket ticket, String host, int port) {
    pool.send(order("open", ticket).put("host", host).put("port", port), this);
    return this;
  }

  @Override
  public void onEvent(JsonNode event) {
    if (event.path("event").asText().equals("listening")) {
      entrance.complete(
          InetSocketAddress.createUnresolved(
              event.path("host").asText(), event.path("port").asInt()));
    }
  }

  @Override
  public void onBroken(Exception why) {
    endCause.complete(why);
  }

  @Override
  CompletableFuture<Void> connected(InetSocketAddress local, InetSocketAddress remote) {
    return AT_ONCE;
  }

  /** The agent does not answer a move, but it must have the order before the next request. */
  @Override
  CompletableFuture<Void> move(Ticket ticket) {
    return pool.send(order("move", ticket).put("written", ALL_CARRIED));
  }

  @Override
  void park() {
    pool.send(Pool.order("park", id).put("written", ALL_CARRIED));
  }

  @Override
  void close(Throwable symptom) {
    askedAt = Clock.ms();
    closing = true;
    pool.send(Pool.order("close", id));
  }

  /** A running agent answers an order to open or to close within its own time-outs. */
  @Override
  void tick() {
    boolean owed = (closing || !entrance.isDone()) && !endCause.isDone();
    if (owed && Clock.ms() - askedAt > Agent.TIMEOUT_MS) {
      pool.abandon();
    }
  }

  private ObjectNode order(String op, Ticket ticket) {
    return Pool.order(op, id).put("ticket", ticket.text).put("patience_ms", timeoutMs);
  }
}
