package io.shufflefair.spark;

import com.codahale.metrics.MetricSet;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.spark.TaskContext;
import org.apache.spark.network.buffer.ManagedBuffer;
import org.apache.spark.network.shuffle.BlockFetchingListener;
import org.apache.spark.network.shuffle.BlockPushingListener;
import org.apache.spark.network.shuffle.BlockStoreClient;
import org.apache.spark.network.shuffle.DownloadFileManager;
import org.apache.spark.network.shuffle.MergeFinalizerListener;
import org.apache.spark.network.shuffle.MergedBlocksMetaListener;
import org.apache.spark.network.shuffle.RetryingBlockTransferor;
import org.apache.spark.network.shuffle.checksum.Cause;
import org.apache.spark.storage.BlockManager;

/**
 * Stands in for Spark's shuffle client. Fetches are scheduled, and all else goes to the original.
 */
final class ScheduledClient extends BlockStoreClient {
  private final Executor executor;
  private final Internals internals;
  private final BlockManager blocks;
  private final BlockStoreClient stock;
  private final boolean isTransferService;
  private final Settings settings;
  final Connections connections;

  ScheduledClient(
      Executor executor, Settings settings, Internals internals, BlockManager blocks, BlockStoreClient stock) {
    this.executor = executor;
    this.settings = settings;
    this.internals = internals;
    this.blocks = blocks;
    this.stock = stock;
    isTransferService = stock == blocks.blockTransferService();
    connections = new Connections(executor, settings, internals, stock);
  }

  @Override
  public void fetchBlocks(
      String host,
      int port,
      String executorId,
      String[] blockIds,
      BlockFetchingListener listener,
      DownloadFileManager files) {
    Route route = new Route(internals.taskOf(listener), host, port, executorId, files);
    // A Fetch absorbs the tunnels' failures. Those of the far executor get Spark's usual retries.
    RetryingBlockTransferor.BlockTransferStarter starter =
        (ids, outcome) -> {
          if (route.stage != null) {
            route.stage.expectBlocks(ids.length);
          }
          new Fetch(route, settings, executor.metrics, ids, (BlockFetchingListener) outcome)
              .start();
        };
    new RetryingBlockTransferor(internals.conf(stock), starter, blockIds, listener).start();
  }

  /** The ways from one task to one executor's blocks. */
  private final class Route implements Fetch.Route {
    private final TaskContext task;
    private final Stage stage; // null if there is no task
    private final String host;
    private final int port;
    private final String executorId;
    private final DownloadFileManager files;
    private volatile long connectedAt = Long.MIN_VALUE;
    private volatile boolean isStanding;

    Route(TaskContext task, String host, int port, String executorId, DownloadFileManager files) {
      this.task = task;
      stage = task == null ? null : executor.stageOf(task);
      this.host = host;
      this.port = port;
      this.executorId = executorId;
      this.files = files;
    }

    @Override
    public void tunnelled(String[] ids, BlockFetchingListener outcome) {
      if (task == null) {
        Fetch.fail(ids, outcome, new Failure(Failure.Reason.NO_TASK, "a fetch belongs to no task"));
        return;
      }
      stage.fetching(task);
      (isStanding ? stage.standingTicket() : stage.ticket())
          .whenComplete(
              (ticket, failure) -> {
                if (failure != null) {
                  Fetch.fail(ids, outcome, failure);
                  return;
                }
                try {
                  connections
                      .to(stage, ticket, host, port)
                      .fetch(executorId, ids, outcome, files, () -> connectedAt = Clock.ms());
                } catch (Failure | RuntimeException e) {
                  Fetch.fail(ids, outcome, e);
                }
              });
    }

    @Override
    public void blockArrived() {
      stage.blockArrived();
    }

    @Override
    public long connectedAt() {
      return connectedAt;
    }

    @Override
    public long ticketlessMs() {
      return stage == null ? 0 : stage.ticketlessMs();
    }

    @Override
    public boolean mayGoDirect() {
      return executor.mayFetchDirect();
    }

    @Override
    public void useStandingCoflow() {
      isStanding = true;
    }

    @Override
    public void direct(String[] ids, BlockFetchingListener outcome) {
      stock.fetchBlocks(host, port, executorId, ids, outcome, files);
    }

    @Override
    public boolean abandoned() {
      return task != null && (task.isCompleted() || task.isInterrupted());
    }

    @Override
    public boolean executorIsDead() {
      return Internals.isDead(blocks, executorId);
    }

    @Override
    public boolean serverIsGone() {
      return executor.probes.isGone(host, port);
    }

    @Override
    public void cancelStage(String why) {
      if (task != null) {
        executor.cancel(task.stageId(), why);
      }
    }

    @Override
    public void warnOnce(String problem) {
      executor.warnOnce(problem);
    }

    @Override
    public void after(long delayMs, Runnable work) {
      executor.clock.after(delayMs, work);
    }

    @Override
    public long ms() {
      return Clock.ms();
    }
  }

  @Override
  public Cause diagnoseCorruption(
      String host, int port, String exec, int shuffle, long map, int reduce, long sum, String how) {
    return stock.diagnoseCorruption(host, port, exec, shuffle, map, reduce, sum, how);
  }

  @Override
  public MetricSet shuffleMetrics() {
    return stock.shuffleMetrics();
  }

  @Override
  public void setAppAttemptId(String id) {
    stock.setAppAttemptId(id);
  }

  @Override
  public String getAppAttemptId() {
    return stock.getAppAttemptId();
  }

  @Override
  public void getHostLocalDirs(
      String host, int port, String[] execs, CompletableFuture<Map<String, String[]>> dirs) {
    stock.getHostLocalDirs(host, port, execs, dirs);
  }

  @Override
  public void pushBlocks(
      String host, int port, String[] ids, ManagedBuffer[] buffers, BlockPushingListener listener) {
    stock.pushBlocks(host, port, ids, buffers, listener);
  }

  @Override
  public void finalizeShuffleMerge(
      String host, int port, int shuffle, int merge, MergeFinalizerListener listener) {
    stock.finalizeShuffleMerge(host, port, shuffle, merge, listener);
  }

  @Override
  public void getMergedBlockMeta(
      String host,
      int port,
      int shuffle,
      int merge,
      int reduce,
      MergedBlocksMetaListener listener) {
    stock.getMergedBlockMeta(host, port, shuffle, merge, reduce, listener);
  }

  @Override
  public boolean removeShuffleMerge(String host, int port, int shuffle, int merge) {
    return stock.removeShuffleMerge(host, port, shuffle, merge);
  }

  @Override
  public void close() throws IOException {
    // Without the shuffle service, the original is the transfer service, which Spark closes itself.
    if (!isTransferService) {
      stock.close();
    }
  }
}
