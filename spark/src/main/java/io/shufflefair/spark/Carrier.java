package io.shufflefair.spark;

import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;

/** How a {@link Connection} is put into a coflow: through a tunnel, or by a claim on its socket. */
abstract class Carrier {
  static final CompletableFuture<Void> AT_ONCE = CompletableFuture.completedFuture(null);

  /** Where Spark is to connect. */
  final CompletableFuture<InetSocketAddress> entrance = new CompletableFuture<>();

  /** Why the connection ended: a {@link Failure}, unless one of its own two ends is to blame. */
  final CompletableFuture<Exception> endCause = new CompletableFuture<>();

  /** Spark has connected. Fetches may start once the result is done, as with {@link #move}. */
  abstract CompletableFuture<Void> connected(InetSocketAddress local, InetSocketAddress remote);

  /** Puts what is sent from now on into the ticket's coflow. */
  abstract CompletableFuture<Void> move(Ticket ticket);

  /** Takes an idle connection out of its coflow, so that the coflow can complete. */
  abstract void park();

  /** Closes the connection, which completes {@link #endCause} if nothing has yet. */
  abstract void close(Throwable symptom);

  /** Is called ten times a second, for time-outs and retries. */
  abstract void tick();

  /** Reports whether its bytes belong to no coflow that the coordinators count. */
  boolean unregistered() {
    return false;
  }
}
