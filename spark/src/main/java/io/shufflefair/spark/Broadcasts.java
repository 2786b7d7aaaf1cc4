package io.shufflefair.spark;

import com.codahale.metrics.MetricSet;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import org.apache.spark.TaskContext;
import org.apache.spark.network.BlockDataManager;
import org.apache.spark.network.BlockTransferService;
import org.apache.spark.network.buffer.ManagedBuffer;
import org.apache.spark.network.shuffle.BlockFetchingListener;
import org.apache.spark.network.shuffle.DownloadFileManager;
import org.apache.spark.storage.BlockId;
import org.apache.spark.storage.BlockManager;
import org.apache.spark.storage.BlockManagerMessages.BlockLocationsAndStatus;
import org.apache.spark.storage.StorageLevel;
import scala.Option;
import scala.concurrent.Future;
import scala.reflect.ClassTag;
import scala.runtime.BoxedUnit;

/**
 * Stands in for the service through which an executor fetches whole blocks. A large piece of a
 * broadcast joins the coflow of the stage that reads it, and all else goes to the original. Such a
 * piece goes direct if no agent can carry it, since its server may be a driver outside the cluster.
 * So it does once its stage has waited 2 s for a coflow: its task holds Spark's lock on that broadcast,
 * which the stages that have the tenant's places may need. Under encrypt_payload it takes the standing coflow instead.
 */
final class Broadcasts extends BlockTransferService {
  /** Each stage's own code is a smaller broadcast, and must not wait for a coflow. */
  private static final long LEAST_BYTES = 256 << 10;

  private final BlockManager blocks;
  private final BlockTransferService stock;
  private final ScheduledClient scheduled;
  private final Method upload;

  /** Throws if this Spark's service has a method that would have nowhere to go. */
  Broadcasts(BlockManager blocks, ScheduledClient scheduled) throws NoSuchMethodException {
    this.blocks = blocks;
    this.scheduled = scheduled;
    stock = blocks.blockTransferService();
    Method found = null;
    for (Method method : BlockTransferService.class.getDeclaredMethods()) {
      if (Modifier.isAbstract(method.getModifiers())) {
        Broadcasts.class.getDeclaredMethod(method.getName(), method.getParameterTypes());
        found = method.getName().equals("uploadBlock") ? method : found;
      }
    }
    upload = found;
  }

  @Override
  public void fetchBlocks(
      String host, int port, String executor, String[] ids, BlockFetchingListener listener, DownloadFileManager files) {
    boolean isScheduled = TaskContext.get() != null && ids.length == 1 && isLargePiece(BlockId.apply(ids[0]));
    (isScheduled ? scheduled : stock).fetchBlocks(host, port, executor, ids, listener, files);
  }

  /** Spark has just asked the driver the same, but does not pass the size on. */
  private boolean isLargePiece(BlockId id) {
    if (!id.isBroadcast()) {
      return false;
    }
    Option<BlockLocationsAndStatus> found = blocks.master().getLocationsAndStatus(id, stock.hostName());
    return found.isDefined() && Math.max(found.get().status().memSize(), found.get().status().diskSize()) >= LEAST_BYTES;
  }

  /** This is Spark 3.5's. */
  @Override
  public Future<BoxedUnit> uploadBlock(
      String host, int port, String executor, BlockId id, ManagedBuffer data, StorageLevel level, ClassTag<?> type) {
    return upload(host, port, executor, id, data, level, type);
  }

  /** This is Spark 4.3's. */
  public Future<BoxedUnit> uploadBlock(
      String host,
      int port,
      String executor,
      BlockId id,
      ManagedBuffer data,
      StorageLevel level,
      ClassTag<?> type,
      Option<Object> checksum,
      boolean verifies) {
    return upload(host, port, executor, id, data, level, type, checksum, verifies);
  }

  @SuppressWarnings("unchecked")
  private Future<BoxedUnit> upload(Object... arguments) {
    try {
      return (Future<BoxedUnit>) upload.invoke(stock, arguments);
    } catch (InvocationTargetException | IllegalAccessException e) {
      Throwable cause = e.getCause() == null ? e : e.getCause();
      return scala.concurrent.Future$.MODULE$.failed(cause);
    }
  }

  @Override
  public void init(BlockDataManager manager) {
    stock.init(manager);
  }

  @Override
  public int port() {
    return stock.port();
  }

  @Override
  public String hostName() {
    return stock.hostName();
  }

  @Override
  public MetricSet shuffleMetrics() {
    return stock.shuffleMetrics();
  }

  @Override
  public void close() throws IOException {
    stock.close();
  }
}
