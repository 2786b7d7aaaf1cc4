package io.shufflefair.spark;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.spark.TaskContext;
import org.apache.spark.network.shuffle.BlockStoreClient;

/**
 * An executor's tunnels: one for each stage attempt and server, as Spark has one for each server.
 */
final class Tunnels {
  private static final long TEND_MS = 100;

  private final Executor executor;
  private final Internals internals;
  private final BlockStoreClient stock;
  private final Map<String, Tunnel> open = new HashMap<>();
  private final Map<String, Stage> stages = new Recent<>();

  Tunnels(Executor executor, Internals internals, BlockStoreClient stock) {
    this.executor = executor;
    this.internals = internals;
    this.stock = stock;
    executor.clock.every(TEND_MS, this::tend);
  }

  /** Returns a tunnel, perhaps still being opened, that stays open for one call of its fetch. */
  synchronized Tunnel to(TaskContext task, String host, int port) {
    String coflow = task.stageId() + "." + task.stageAttemptNumber();
    Stage stage =
        stages.computeIfAbsent(
            coflow, unused -> new Stage(executor, task.stageId(), task.stageAttemptNumber()));
    stage.fetching(task);
    String key = coflow + " " + host + ":" + port;
    Tunnel tunnel = open.get(key);
    if (tunnel == null || !tunnel.reserve()) {
      tunnel = new Tunnel(executor, stage, internals.conf(stock), internals.appId(stock));
      tunnel.open(host, port, internals.factory(stock));
      open.put(key, tunnel);
    }
    return tunnel;
  }

  private void tend() {
    List<Tunnel> all;
    synchronized (this) {
      open.values().removeIf(Tunnel::retired);
      all = new ArrayList<>(open.values());
    }
    all.forEach(Tunnel::tend);
  }
}
