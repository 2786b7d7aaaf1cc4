package io.shufflefair.spark;

import java.lang.reflect.Constructor;
import java.net.URL;
import java.net.URLClassLoader;
import java.security.CodeSource;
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
  private static final ClassLoader BESIDE_SPARK = loaderBesideSpark();

  @Override
  public DriverPlugin driverPlugin() {
    return (DriverPlugin) create("Driver");
  }

  @Override
  public ExecutorPlugin executorPlugin() {
    return (ExecutorPlugin) create("Executor");
  }

  /**
   * The plugin shares Netty's and other libraries' objects with Spark. So it must not load those
   * with the job's loader, which under {@code userClassPathFirst} has the job's own copies.
   */
  private static ClassLoader loaderBesideSpark() {
    CodeSource jar = Plugin.class.getProtectionDomain().getCodeSource();
    if (jar == null || jar.getLocation() == null) {
      return Plugin.class.getClassLoader();
    }
    return new URLClassLoader(new URL[] {jar.getLocation()}, SparkPlugin.class.getClassLoader());
  }

  private static Object create(String half) {
    try {
      String name = Plugin.class.getName().replace("Plugin", half);
      Constructor<?> constructor = BESIDE_SPARK.loadClass(name).getDeclaredConstructor();
      constructor.setAccessible(true);
      return constructor.newInstance();
    } catch (ReflectiveOperationException e) {
      throw new CannotStart("the plugin's jar cannot be loaded: " + e);
    }
  }
}
