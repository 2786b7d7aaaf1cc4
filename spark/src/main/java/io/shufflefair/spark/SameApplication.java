package io.shufflefair.spark;

import io.netty.channel.Channel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.TimeoutException;
import org.apache.spark.network.client.TransportClient;
import org.apache.spark.network.client.TransportClientBootstrap;
import org.apache.spark.network.shuffle.protocol.GetLocalDirsForExecutors;

/**
 * Refuses a connection to another application's block manager. Executors take their ports from a
 * short range, so a dead one's address soon leads to a stranger. That one would serve its own
 * blocks and store ours, since every application numbers its blocks from 0.
 *
 * <p>A block manager checks the application's ID in just one kind of request, and says so only in
 * the text of its error. It needs no plugin for that.
 */
final class SameApplication implements TransportClientBootstrap {
  private static final String WRONG_APPLICATION = "incorrect application id";

  private final String appId;
  private final long timeoutMs;

  SameApplication(String appId, long timeoutMs) {
    this.appId = appId;
    this.timeoutMs = timeoutMs;
  }

  @Override
  public void doBootstrap(TransportClient client, Channel channel) {
    try {
      client.sendRpcSync(new GetLocalDirsForExecutors(appId, new String[0]).toByteBuffer(), timeoutMs);
    } catch (RuntimeException refusal) { // The right application refuses too, for want of an executor's ID.
      for (Throwable cause = refusal; cause != null; cause = cause.getCause()) {
        if (cause instanceof IOException || cause instanceof TimeoutException || cause instanceof InterruptedException) {
          throw refusal;
        } else if (String.valueOf(cause.getMessage()).contains(WRONG_APPLICATION)) {
          throw new UncheckedIOException(
              new IOException("the executor at " + channel.remoteAddress() + " is gone, and another application has its port"));
        }
      }
    }
  }
}
