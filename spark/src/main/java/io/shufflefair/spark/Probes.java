package io.shufflefair.spark;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.util.Map;

/**
 * Tells a host that is gone from one that has lost only its agent, by connecting to its server and
 * sending nothing. The driver cannot tell: a shuffle service outlives the executors that it knows.
 */
final class Probes {
  private static final int TIMEOUT_MS = 5_000;
  private static final long FRESH_MS = 3_000;

  private final Map<String, Probe> byServer = new LruMap<>();

  /** Blocks, and shares one connection among all the fetches that ask at about the same time. */
  boolean isGone(String host, int port) {
    Probe probe;
    synchronized (this) {
      probe = byServer.computeIfAbsent(host + ":" + port, unused -> new Probe());
    }
    return probe.fails(host, port);
  }

  private static final class Probe {
    private long freshUntil = Long.MIN_VALUE;
    private boolean failed;

    synchronized boolean fails(String host, int port) {
      if (Clock.ms() >= freshUntil) {
        try (Socket socket = new Socket(Proxy.NO_PROXY)) {
          socket.connect(new InetSocketAddress(host, port), TIMEOUT_MS);
          failed = false;
        } catch (IOException e) {
          failed = true;
        }
        freshUntil = Clock.ms() + FRESH_MS;
      }
      return failed;
    }
  }
}
