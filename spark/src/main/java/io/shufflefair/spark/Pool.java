package io.shufflefair.spark;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.shufflefair.spark.Trouble.Reason;
import java.io.BufferedOutputStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.net.InetSocketAddress;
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
 * An executor's conversation with its agent about all of its connections. docs/tunnels.md describes
 * it. No method blocks. When the conversation ends, so do its connections.
 */
final class Pool {
  private static final String UPGRADE =
      "POST /v1/pool HTTP/1.1\r\nHost: agent\r\n"
          + "Connection: Upgrade\r\nUpgrade: shufflefair-pool\r\n\r\n";
  private static final byte[] END = new byte[0];

  private final Agent agent;
  private final long patienceMs;
  private final Socket socket = new Socket(Proxy.NO_PROXY);
  // A connection has only a few orders under way, and Tunnel ends a pool whose agent is silent.
  private final BlockingQueue<byte[]> orders = new LinkedBlockingQueue<>();
  private final Map<Long, Member> members = new HashMap<>();
  private long lastId;
  private Trouble ended;

  /** The far agent has patienceMs to answer each order. */
  Pool(Agent agent, Clock clock, long patienceMs) {
    this.agent = agent;
    this.patienceMs = patienceMs;
    clock.execute(() -> converse(clock));
  }

  /** One connection, as the agent knows it. */
  final class Member {
    /** Where to connect, once the far server has accepted. */
    final CompletableFuture<InetSocketAddress> entrance = new CompletableFuture<>();

    /** Why the connection ended: a {@link Trouble}, unless one of its own two ends is to blame. */
    final CompletableFuture<Exception> verdict = new CompletableFuture<>();

    private final long id = ++lastId;

    void move(String ticket) {
      send(order("move").put("ticket", ticket).put("patience_ms", patienceMs));
    }

    void park() {
      send(order("park"));
    }

    void close() {
      send(order("close"));
    }

    /** Gives up on an agent that owes an answer. */
    void abandonPool() {
      end(new IOException("it is silent"));
    }

    private ObjectNode order(String op) {
      return Agent.JSON.createObjectNode().put("op", op).put("id", id);
    }
  }

  synchronized Member open(String ticket, String host, int port) {
    Member member = new Member();
    if (ended != null) {
      member.verdict.complete(ended);
      return member;
    }
    members.put(member.id, member);
    ObjectNode order = member.order("open").put("ticket", ticket).put("patience_ms", patienceMs);
    send(order.put("host", host).put("port", port));
    return member;
  }

  synchronized boolean ended() {
    return ended != null;
  }

  private synchronized void send(ObjectNode order) {
    if (ended == null) {
      orders.add((order + "\n").getBytes(StandardCharsets.UTF_8));
    }
  }

  private void converse(Clock clock) {
    try {
      socket.connect(agent.address(), Agent.TIMEOUT_MS);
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
      while (true) {
        hear(Agent.JSON.readTree(readLine(events)));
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
    try {
      OutputStream out = new BufferedOutputStream(socket.getOutputStream());
      for (byte[] order = orders.take(); order != END; order = orders.take()) {
        out.write(order);
        if (orders.isEmpty()) {
          out.flush();
        }
      }
    } catch (IOException | InterruptedException e) {
      end(e);
    }
  }

  private void hear(JsonNode event) {
    String kind = event.path("event").asText();
    long id = event.path("id").asLong();
    Member member;
    synchronized (this) {
      member = kind.equals("broken") ? members.remove(id) : members.get(id);
    }
    if (member == null) {
      return;
    }
    if (kind.equals("listening")) {
      member.entrance.complete(
          new InetSocketAddress(event.path("host").asText(), event.path("port").asInt()));
    } else if (kind.equals("broken")) {
      String code = event.path("error").asText();
      String message = event.path("message").asText();
      boolean blameless = code.equals("target_failed") || code.equals("client_failed");
      member.verdict.complete(
          blameless ? new IOException(message) : new Trouble(Reason.of(code), message));
    }
  }

  private void end(Exception cause) {
    Trouble trouble = agent.down(cause);
    List<Member> lost;
    synchronized (this) {
      ended = trouble;
      lost = new ArrayList<>(members.values());
      members.clear();
      orders.clear();
      orders.add(END);
    }
    try {
      socket.close();
    } catch (IOException e) {
      cause.addSuppressed(e);
    }
    lost.forEach(member -> member.verdict.complete(trouble));
  }
}
