package io.shufflefair.spark;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.util.Map;

/**
 * Finds out whether a server is at fault, or only the agents or the wait for a turn, by connecting
 * to it and sending nothing. The driver cannot tell: a shuffle service outlives the executors that
 * it knows. Calls block, and those that come at about the same time share one connection.
 */
final class Probes {
  private static final int TIMEOUT_MS = 5_000;
  private static final long FRESH_MS = 3_000;

  private enum Finding {
    /** It takes no connection. */
    GONE,
    /** Its kernel takes a connection, and it does not react. */
    FROZEN,
    ALIVE
  }

  private final Map<String, Probe> byServer = new LruMap<>();

  boolean isGone(String host, int port) {
    return probe(host, port) == Finding.GONE;
  }

  boolean answers(String host, int port) {
    return probe(host, port) == Finding.ALIVE;
  }

  private Finding probe(String host, int port) {
    Probe probe;
    synchronized (this) {
      probe = byServer.computeIfAbsent(host + ":" + port, unused -> new Probe());
    }
    return probe.of(host, port);
  }

  private static final class Probe {
    private long freshUntil = Long.MIN_VALUE;
    private Finding finding;

    synchronized Finding of(String host, int port) {
      if (Clock.ms() >= freshUntil) {
        finding = look(host, port);
        freshUntil = Clock.ms() + FRESH_MS;
      }
      return finding;
    }
  }

  /** A server that runs hangs up on a client that has hung up. */
  private static Finding look(String host, int port) {
    Finding finding = Finding.GONE;
    try (Socket socket = new Socket(Proxy.NO_PROXY)) {
      socket.connect(new InetSocketAddress(host, port), TIMEOUT_MS);
      finding = Finding.FROZEN;
      socket.setSoTimeout(TIMEOUT_MS);
      socket.shutdownOutput();
      socket.getInputStream().read();
      return Finding.ALIVE;
    } catch (IOException e) {
      return finding;
    }
  }
}
