package io.shufflefair.spark;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Collections;
import java.util.Map;
import org.apache.spark.SparkConf;
import org.apache.spark.SparkContext;
import org.apache.spark.api.plugin.DriverPlugin;
import org.apache.spark.api.plugin.PluginContext;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerStageCompleted;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The driver's half. Executors send it arrays that begin with one of the verbs below, because Spark
 * decodes a plugin's messages with a class loader that may not know the plugin's classes.
 */
final class Driver implements DriverPlugin {
  /** Stage, attempt, a refused ticket or null, host. Answer: {ticket}, or {code, message}. */
  static final String TICKET = "ticket";

  /** The pairs of stage and attempt that have tasks on the executor. */
  static final String IN_USE = "inUse";

  /** Stage, reason. */
  static final String CANCEL = "cancel";

  /** How much each counter has grown. */
  static final String COUNT = "count";

  /** A problem that the user should see in the driver's log. */
  static final String COMPLAIN = "complain";

  /** Beyond a narrow range, so that an executor that finds it full is told why it cannot start. */
  private static final int PORT_RETRIES = 1_000;

  private static final Logger LOG = LoggerFactory.getLogger(Plugin.class);

  private final Clock clock = new Clock();
  private final Map<String, Boolean> complaints = new Recent<>();
  private SparkContext spark;
  private Metrics metrics;
  private Coflows coflows;

  @Override
  public Map<String, String> init(SparkContext spark, PluginContext context) {
    this.spark = spark;
    SparkConf conf = context.conf();
    new Internals(spark.version()); // refuses here a Spark that every executor would
    Agent agent = new Agent(new Settings(conf).agent, Settings.token(conf));
    JsonNode hello;
    try {
      hello = agent.greet();
    } catch (Trouble trouble) {
      throw new CannotStart(trouble.getMessage());
    }
    chooseShufflePort(spark.conf(), hello.path("ports"));
    if (conf.getBoolean("spark.shuffle.push.enabled", false)) {
      LOG.warn(
          "shufflefair: push-based shuffle is on: its fetches are scheduled, its pushes are not");
    }
    String manager = conf.get("spark.shuffle.manager", "sort");
    if (!manager.matches("(?i)(tungsten-)?sort|.*\\.SortShuffleManager")) {
      LOG.warn("shufflefair: what {} moves without Spark's own fetcher is not scheduled", manager);
    }
    metrics = new Metrics(context.metricRegistry());
    coflows = new Coflows(agent, clock, () -> spark.appName() + "/" + spark.applicationId());
    spark.addSparkListener(
        new SparkListener() {
          @Override
          public void onStageCompleted(SparkListenerStageCompleted event) {
            coflows.ended(event.stageInfo().stageId(), event.stageInfo().attemptNumber());
          }
        });
    LOG.info("shufflefair: shuffles are scheduled, by way of host {}", hello.path("host").asText());
    return Collections.emptyMap();
  }

  /**
   * Left alone, executors serve blocks on random ports, which no agent would dial. Given a port,
   * they try only the 16 after it, though all the executors on a host need one each.
   */
  private static void chooseShufflePort(SparkConf conf, JsonNode allowed) {
    int first = 0;
    int more = -1;
    for (JsonNode range : allowed) {
      int span = range.path("last").asInt() - range.path("first").asInt();
      if (span > more) {
        first = range.path("first").asInt();
        more = span;
      }
    }
    if (first >= 1024) {
      conf.setIfMissing("spark.blockManager.port", Integer.toString(first));
    }
    conf.setIfMissing("spark.port.maxRetries", Integer.toString(Math.max(more, PORT_RETRIES)));
  }

  @Override
  public Object receive(Object message) {
    Object[] words = (Object[]) message;
    switch ((String) words[0]) {
      case TICKET:
        try {
          return new String[] {
            coflows.ticket((int) words[1], (int) words[2], (String) words[3], (String) words[4])
          };
        } catch (Trouble trouble) {
          return new String[] {trouble.reason.code(), trouble.getMessage()};
        }
      case IN_USE:
        for (int[] attempt : (int[][]) words[1]) {
          coflows.inUse(attempt[0], attempt[1]);
        }
        return null;
      case CANCEL:
        spark.cancelStage((int) words[1], "(shufflefair: " + words[2] + ")");
        return null;
      case COUNT:
        metrics.add((Map<?, ?>) words[1]);
        return null;
      case COMPLAIN:
        if (complaints.put((String) words[1], true) == null) {
          LOG.warn("{}", words[1]);
        }
        return null;
      default:
        throw new IllegalArgumentException("executor and driver run different plugin jars");
    }
  }

  @Override
  public void shutdown() {
    if (coflows != null) {
      coflows.sealAll();
    }
    clock.stop();
  }
}
