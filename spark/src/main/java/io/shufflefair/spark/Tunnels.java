package io.shufflefair.spark;

import io.shufflefair.spark.Trouble.Reason;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.spark.network.shuffle.BlockStoreClient;

/**
 * An executor's tunnels: one for each stage attempt and server, as Spark has one for each server.
 */
final class Tunnels {
  private static final long TEND_MS = 100;

  private final Executor executor;
  private final Internals internals;
  private final BlockStoreClient stock;
  private final Map<String, Tunnel> open = new HashMap<>();
  private final Map<String, Ticket> tickets = new Recent<>();

  /** A stage attempt's ticket, fetched once for all its tunnels. */
  final class Ticket {
    private final int stage;
    private final int attempt;
    private String text;
    private boolean refused;

    private Ticket(int stage, int attempt) {
      this.stage = stage;
      this.attempt = attempt;
    }

    Agent.Entrance open(String host, int port) throws Trouble {
      String ticket = get();
      try {
        return executor.agent.open(ticket, host, port);
      } catch (Trouble trouble) {
        if (trouble.reason == Reason.COFLOW_CLOSED) {
          refuse(ticket);
        }
        throw trouble;
      }
    }

    private synchronized String get() throws Trouble {
      if (text == null || refused) {
        text = executor.ticket(stage, attempt, text);
        refused = false;
      }
      return text;
    }

    private synchronized void refuse(String ticket) {
      refused |= ticket.equals(text);
    }
  }

  Tunnels(Executor executor, Internals internals, BlockStoreClient stock) {
    this.executor = executor;
    this.internals = internals;
    this.stock = stock;
    executor.clock.every(TEND_MS, this::tend);
  }

  /** Returns a tunnel, perhaps still being opened, that stays open for one call of its fetch. */
  synchronized Tunnel to(int stage, int attempt, String host, int port) {
    String coflow = stage + "." + attempt;
    String key = coflow + " " + host + ":" + port;
    Tunnel tunnel = open.get(key);
    if (tunnel == null || !tunnel.reserve()) {
      Ticket ticket = tickets.computeIfAbsent(coflow, unused -> new Ticket(stage, attempt));
      tunnel = new Tunnel(executor, internals.conf(stock), internals.appId(stock));
      tunnel.open(ticket, host, port, internals.factory(stock));
      open.put(key, tunnel);
    }
    return tunnel;
  }

  private void tend() {
    List<Tunnel> all;
    synchronized (this) {
      open.values().removeIf(Tunnel::retired);
      all = new ArrayList<>(open.values());
    }
    all.forEach(Tunnel::tend);
  }
}
