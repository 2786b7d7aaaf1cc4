import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.spark.SparkConf;
import org.apache.spark.SparkEnv;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.network.buffer.ManagedBuffer;
import org.apache.spark.network.shuffle.BlockFetchingListener;

/**
 * One executor whose stages each fetch a block from every HOST:PORT that is named, all at once.
 * The test stands in for those servers, by passing their connections back to this executor's.
 */
public class Crowd {
  public static void main(String[] servers) {
    try (JavaSparkContext spark = new JavaSparkContext("local[1]", "crowd", new SparkConf())) {
      JavaRDD<byte[]> cached = spark.parallelize(List.of(new byte[1000]), 1).cache();
      cached.count();
      String block = "rdd_" + cached.id() + "_0";
      for (int stage = 0; stage < 3; stage++) {
        long began = System.nanoTime();
        spark.parallelize(List.of(0), 1).foreach(unused -> fetch(servers, block));
        System.out.printf(
            "stage %d took %d ms, with at most %d threads%n",
            stage,
            (System.nanoTime() - began) / 1_000_000,
            ManagementFactory.getThreadMXBean().getPeakThreadCount());
      }
    }
  }

  private static void fetch(String[] servers, String block) {
    CompletableFuture<Void> all = new CompletableFuture<>();
    AtomicInteger left = new AtomicInteger(servers.length);
    BlockFetchingListener listener =
        new BlockFetchingListener() {
          @Override
          public void onBlockFetchSuccess(String id, ManagedBuffer data) {
            if (left.decrementAndGet() == 0) {
              all.complete(null);
            }
          }

          @Override
          public void onBlockFetchFailure(String id, Throwable cause) {
            all.completeExceptionally(cause);
          }
        };
    for (String server : servers) {
      String[] at = server.split(":");
      SparkEnv.get()
          .blockManager()
          .blockStoreClient()
          .fetchBlocks(at[0], Integer.parseInt(at[1]), "driver", new String[] {block}, listener, null);
    }
    all.join();
  }
}
