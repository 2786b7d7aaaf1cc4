package io.shufflefair.spark;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.shufflefair.spark.Settings.WhenUnavailable;
import io.shufflefair.spark.Trouble.Reason;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.spark.network.buffer.ManagedBuffer;
import org.apache.spark.network.client.RpcResponseCallback;
import org.apache.spark.network.client.TransportClient;
import org.apache.spark.network.client.TransportClientFactory;
import org.apache.spark.network.shuffle.BlockFetchingListener;
import org.apache.spark.network.shuffle.DownloadFileManager;
import org.apache.spark.network.shuffle.OneForOneBlockFetcher;
import org.apache.spark.network.shuffle.protocol.GetLocalDirsForExecutors;
import org.apache.spark.network.util.TransportConf;

/** One of Spark's own connections, authenticated and encrypted as usual, inside a tunnel. */
final class Tunnel {
  /** The shuffle service has a timeout of its own, which an executor cannot see. */
  private static final long LONGEST_PING_GAP_MS = 10_000;

  /** Finding a far agent down takes seconds, so fetches that may go direct trust the finding. */
  private static final long VERDICT_STANDS_MS = 30_000;

  private final Executor executor;
  private final Stage stage;
  private final TransportConf conf;
  private final String appId;
  private final CompletableFuture<TransportClient> connection = new CompletableFuture<>();
  private volatile Agent.Entrance entrance;
  private volatile String executorId;
  private volatile long heardAt = Clock.ms();

  private int users = 1;
  private long busySince = Clock.ms();
  private long pingedAt = Clock.ms();
  private boolean retired;
  private volatile CompletableFuture<Throwable> verdict;
  private volatile long verdictStandsUntil = Long.MIN_VALUE;

  Tunnel(Executor executor, Stage stage, TransportConf conf, String appId) {
    this.executor = executor;
    this.stage = stage;
    this.conf = conf;
    this.appId = appId;
  }

  void open(String host, int port, TransportClientFactory factory) {
    executor.clock.execute(
        () -> {
          try {
            entrance = stage.open(host, port);
            // Not from Spark's pool, which would remember the port long after it led elsewhere.
            TransportClient client = factory.createUnmanagedClient(entrance.host, entrance.port);
            client.getChannel().pipeline().addFirst(new Meter());
            connection.complete(client);
          } catch (Throwable cause) {
            connection.completeExceptionally(cause);
          }
        });
  }

  /** Keeps the tunnel open for one more call of fetch, unless it is too late for that. */
  synchronized boolean reserve() {
    if (retired()) {
      return false;
    }
    if (users++ == 0) {
      busySince = Clock.ms();
    }
    return true;
  }

  private synchronized void release() {
    users--;
  }

  synchronized boolean retired() {
    boolean judging = verdict != null && !verdict.isDone();
    return retired && !judging && Clock.ms() > verdictStandsUntil;
  }

  /** Fails blocks with {@link Trouble} if the tunnel is to blame, and else as Spark would. */
  void fetch(
      String executorId, String[] ids, BlockFetchingListener outcome, DownloadFileManager files) {
    this.executorId = executorId;
    AtomicInteger left = new AtomicInteger(ids.length);
    BlockFetchingListener judged =
        new BlockFetchingListener() {
          @Override
          public void onBlockFetchSuccess(String id, ManagedBuffer data) {
            outcome.onBlockFetchSuccess(id, data);
            settle();
          }

          @Override
          public void onBlockFetchFailure(String id, Throwable cause) {
            if (cause instanceof IOException || cause.getCause() instanceof IOException) {
              broke(cause).thenAccept(blame -> outcome.onBlockFetchFailure(id, blame));
            } else {
              outcome.onBlockFetchFailure(id, cause);
            }
            settle();
          }

          private void settle() {
            if (left.decrementAndGet() == 0) {
              release();
            }
          }
        };
    connection.whenComplete(
        (client, cause) -> {
          if (cause != null || verdict != null) {
            broke(cause).thenAccept(blame -> Fetch.fail(ids, outcome, blame));
            return;
          }
          try {
            new OneForOneBlockFetcher(client, appId, executorId, ids, judged, conf, files).start();
          } catch (RuntimeException e) {
            Fetch.fail(ids, judged, e);
          }
        });
  }

  /** Finds out from the agent, once, who is to blame for the connection's end. */
  private synchronized CompletableFuture<Throwable> broke(Throwable cause) {
    if (verdict == null) {
      retired = true;
      verdict = CompletableFuture.supplyAsync(() -> judge(cause), executor.clock);
    }
    return verdict;
  }

  private Throwable judge(Throwable cause) {
    if (entrance == null) {
      return cause;
    }
    try {
      connection.thenAccept(client -> client.getChannel().close());
      for (Throwable t = cause; t != null; t = t.getCause()) {
        if (t instanceof TimeoutException) {
          throw new Trouble(Reason.PEER_UNREACHABLE, "authentication through a tunnel timed out");
        }
      }
      entrance.checkBlameless();
      return cause instanceof IOException ? cause : new IOException(cause);
    } catch (Trouble trouble) {
      executor.metrics.brokenTunnels.inc();
      if (trouble.reason == Reason.PEER_UNREACHABLE
          && executor.settings.whenUnavailable == WhenUnavailable.DIRECT) {
        verdictStandsUntil = Clock.ms() + VERDICT_STANDS_MS;
      }
      return trouble;
    } finally {
      entrance.close();
    }
  }

  /** Closes the tunnel if it is idle, and keeps it alive if it is slow. */
  void tend() {
    if (!connection.isDone() || connection.isCompletedExceptionally() || verdict != null) {
      return;
    }
    TransportClient client = connection.join();
    if (retireIfIdle()) {
      client.getChannel().close();
      entrance.close();
    } else if (pingIsDue()) {
      ping(client);
    }
  }

  private synchronized boolean retireIfIdle() {
    if (retired || users > 0 || !stage.quiet()) {
      return false;
    }
    retired = true;
    return true;
  }

  private synchronized boolean pingIsDue() {
    long now = Clock.ms();
    long gap = Math.min(conf.connectionTimeoutMs() / 4, LONGEST_PING_GAP_MS);
    boolean hopeless = now - Math.max(heardAt, busySince) > executor.settings.maxWaitMs;
    if (users == 0 || hopeless || now - Math.max(pingedAt, busySince) < gap) {
      return false;
    }
    pingedAt = now;
    return reserve();
  }

  /**
   * Both ends hang up when no whole message has passed for a while, and one block can take a
   * low-ranking coflow minutes. A small question that changes nothing winds both their timers.
   */
  private void ping(TransportClient client) {
    client.sendRpc(
        new GetLocalDirsForExecutors(appId, new String[] {executorId}).toByteBuffer(),
        new RpcResponseCallback() {
          @Override
          public void onSuccess(ByteBuffer answer) {
            release();
          }

          @Override
          public void onFailure(Throwable cause) {
            release();
          }
        });
  }

  private final class Meter extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object data) {
      executor.metrics.tunnelledBytes.inc(((ByteBuf) data).readableBytes());
      heardAt = Clock.ms();
      context.fireChannelRead(data);
    }
  }
}
