package io.shufflefair.spark;

import org.apache.spark.api.plugin.DriverPlugin;
import org.apache.spark.api.plugin.ExecutorPlugin;
import org.apache.spark.api.plugin.SparkPlugin;

/**
 * Makes each stage that reads a shuffle a coflow. Name this class in {@code spark.plugins}.
 *
 * <p>The {@link Driver} holds the tenant's token, and registers and seals the coflows. Each {@link
 * Executor} asks it for a stage's ticket, and has the agent on its host schedule the
 * connections that fetch that stage's blocks. What is written, read and said on the wire stays Spark's own.
 */
public final class Plugin implements SparkPlugin {
  @Override
  public DriverPlugin driverPlugin() {
    return new Driver();
  }

  @Override
  public ExecutorPlugin executorPlugin() {
    return new Executor();
  }
}
