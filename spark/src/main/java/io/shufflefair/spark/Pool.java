package io.shufflefair.spark;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.shufflefair.spark.Failure.Reason;
import java.io.BufferedOutputStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.net.Proxy;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * An executor's conversation with its agent about all of its connections. docs/reference/agent-api.md describes
 * it. No method blocks. When the conversation ends, so do its tunnels.
 */
final class Pool {
  private static final String UPGRADE =
      "POST /v1/pool HTTP/1.1\r\nHost: agent\r\n"
          + "Connection: Upgrade\r\nUpgrade: shufflefair-pool\r\n\r\n";
  private static final Order END = new Order("");

  private final Agent agent;
  private final Clock clock;
  private final Socket socket = new Socket(Proxy.NO_PROXY);
  // A connection has only a few orders under way, and abandons a pool whose agent is silent.
  private final BlockingQueue<Order> orders = new LinkedBlockingQueue<>();
  private final Map<Long, Listener> listeners = new HashMap<>();
  private long lastId;
  private volatile boolean answered;
  private Failure ended;

  /** Hears the events of one id, up to "claimed" or its breaking. It must not block. */
  interface Listener {
    void onEvent(JsonNode event);

    /** The reason is a {@link Failure}, unless one of the connection's own two ends is to blame. */
    void onBroken(Exception why);
  }

  private static final class Order {
    final byte[] line;
    final CompletableFuture<Void> sent = new CompletableFuture<>();

    Order(String line) {
      this.line = line.getBytes(StandardCharsets.UTF_8);
    }
  }

  Pool(Agent agent, Clock clock) {
    this.agent = agent;
    this.clock = clock;
    clock.execute(this::readEvents);
  }

  static ObjectNode order(String op, long id) {
    return Agent.JSON.createObjectNode().put("op", op).put("id", id);
  }

  synchronized long nextId() {
    return ++lastId;
  }

  /** Sends the first order for an id. */
  synchronized void send(ObjectNode order, Listener listener) {
    Failure failure = ended;
    if (failure != null) {
      clock.execute(() -> listener.onBroken(failure));
      return;
    }
    listeners.put(order.path("id").asLong(), listener);
    send(order);
  }

  /** The result is done once the order has been written to the agent, or the pool has ended. */
  synchronized CompletableFuture<Void> send(ObjectNode order) {
    Order queued = new Order(order + "\n");
    if (ended == null) {
      orders.add(queued);
    } else {
      queued.sent.complete(null);
    }
    return queued.sent;
  }

  synchronized boolean ended() {
    return ended != null;
  }

  synchronized boolean isUp() {
    return answered && ended == null;
  }

  /** Gives up on an agent that owes an answer. */
  void abandon() {
    end(new IOException("it is silent"));
  }

  private void readEvents() {
    try {
      agent.connect(socket);
      socket.setTcpNoDelay(true);
      socket.getOutputStream().write(UPGRADE.getBytes(StandardCharsets.US_ASCII));
      clock.execute(this::writeOrders);
      BufferedReader events =
          new BufferedReader(
              new InputStreamReader(socket.getInputStream(), StandardCharsets.UTF_8));
      String line = readLine(events);
      if (!line.startsWith("HTTP/1.1 101")) {
        throw new IOException("it answered " + line + ", and may be older than this plugin");
      }
      while (!line.isEmpty()) {
        line = readLine(events);
      }
      answered = true;
      while (true) {
        onEvent(Agent.JSON.readTree(readLine(events)));
      }
    } catch (IOException | RuntimeException e) {
      end(e);
    }
  }

  private static String readLine(BufferedReader events) throws IOException {
    String line = events.readLine();
    if (line == null) {
      throw new IOException("it hung up");
    }
    return line;
  }

  private void writeOrders() {
    List<Order> batch = new ArrayList<>();
    try {
      OutputStream out = new BufferedOutputStream(socket.getOutputStream());
      for (Order order = orders.take(); order != END; order = orders.take()) {
        batch.add(order);
        out.write(order.line);
        if (orders.isEmpty()) {
          out.flush();
          markSent(batch);
        }
      }
    } catch (IOException | InterruptedException e) {
      end(e);
    }
    markSent(batch);
  }

  /** Empties the list. What waits for an order runs on another thread, and holds up no orders. */
  private void markSent(List<Order> batch) {
    List<Order> done = new ArrayList<>(batch);
    batch.clear();
    clock.execute(() -> done.forEach(order -> order.sent.complete(null)));
  }

  private void onEvent(JsonNode event) {
    String kind = event.path("event").asText();
    long id = event.path("id").asLong();
    boolean last = kind.equals("broken") || kind.equals("claimed");
    Listener listener;
    synchronized (this) {
      listener = last ? listeners.remove(id) : listeners.get(id);
    }
    if (listener != null && kind.equals("broken")) {
      String code = event.path("error").asText();
      String message = event.path("message").asText();
      boolean blameless = code.equals("target_failed") || code.equals("client_failed");
      listener.onBroken(blameless ? new IOException(message) : new Failure(Reason.of(code), message));
    } else if (listener != null) {
      listener.onEvent(event);
    }
  }

  private void end(Exception cause) {
    Failure failure = agent.down(cause);
    List<Listener> lost;
    List<Order> unsent = new ArrayList<>();
    synchronized (this) {
      ended = failure;
      lost = new ArrayList<>(listeners.values());
      listeners.clear();
      orders.drainTo(unsent);
      orders.add(END);
    }
    try {
      socket.close();
    } catch (IOException e) {
      cause.addSuppressed(e);
    }
    lost.forEach(listener -> listener.onBroken(failure));
    markSent(unsent);
  }
}
