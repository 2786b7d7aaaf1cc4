package io.shufflefair.agent;

import java.io.IOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Connections to the agent that wait for their next call. To check whose a port is can take Java
 * tens of milliseconds, but a connection that has been checked stays the agent's until it closes.
 */
final class KeptSockets {
  private static final int MOST = 4;

  /** The agent hangs up after a minute, which must not cross a request. */
  private static final long LONGEST_REST_NS = TimeUnit.SECONDS.toNanos(50);

  private static final Map<String, Deque<Kept>> BY_ADDRESS = new HashMap<>();

  private static final class Kept {
    final Socket socket;
    final long since = System.nanoTime();

    Kept(Socket socket) {
      this.socket = socket;
    }
  }

  private KeptSockets() {}

  static synchronized void keep(String address, Socket socket) {
    Deque<Kept> kept = BY_ADDRESS.computeIfAbsent(address, unused -> new ArrayDeque<>());
    kept.push(new Kept(socket));
    if (kept.size() > MOST) {
      close(kept.removeLast().socket);
    }
  }

  /** Returns null if there is none that the agent still has open. */
  static Socket take(String address) {
    for (Kept kept; (kept = newest(address)) != null; close(kept.socket)) {
      if (System.nanoTime() - kept.since < LONGEST_REST_NS && isOpen(kept.socket)) {
        return kept.socket;
      }
    }
    return null;
  }

  private static synchronized Kept newest(String address) {
    return BY_ADDRESS.containsKey(address) ? BY_ADDRESS.get(address).poll() : null;
  }

  /** A call that fails on a dead connection looks like one that an agent has seen, and is not as safe to repeat. */
  private static boolean isOpen(Socket socket) {
    try {
      socket.setSoTimeout(1);
      socket.getInputStream().read();
      return false;
    } catch (IOException e) {
      return e instanceof SocketTimeoutException;
    }
  }

  static void close(Socket socket) {
    try {
      if (socket != null) {
        socket.close();
      }
    } catch (IOException e) {
      // Nothing is left to send.
    }
  }
}
