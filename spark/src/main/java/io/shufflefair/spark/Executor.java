package io.shufflefair.spark;

import com.fasterxml.jackson.databind.JsonNode;
import io.shufflefair.spark.Settings.WhenUnavailable;
import io.shufflefair.spark.Trouble.Reason;
import java.io.IOException;
import java.util.Map;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskContext;
import org.apache.spark.api.plugin.ExecutorPlugin;
import org.apache.spark.api.plugin.PluginContext;
import org.apache.spark.storage.BlockManager;
import org.apache.spark.storage.BlockManagerId;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The executor's half. It puts a {@link TunnelledClient} in place, and speaks to the driver. */
final class Executor implements ExecutorPlugin {
  private static final Logger LOG = LoggerFactory.getLogger(Plugin.class);
  private static final long REPORT_MS = 1_000;

  final Clock clock = new Clock();
  Settings settings;
  Metrics metrics;
  Agent agent;
  private PluginContext context;
  private volatile String host; // the cluster's name for this one; null until its agent has answered
  private final Map<String, Boolean> complaints = new Recent<>();
  private final Map<String, Stage> stages = new Recent<>();

  @Override
  public void init(PluginContext context, Map<String, String> unused) {
    this.context = context;
    settings = new Settings(context.conf());
    metrics = new Metrics(context.metricRegistry());
    agent = new Agent(settings.agent, null);
    BlockManager blocks = SparkEnv.get().blockManager();
    try {
      checkReachable(blocks.shuffleServerId());
    } catch (Trouble trouble) {
      complain(trouble.getMessage());
      if (settings.whenUnavailable != WhenUnavailable.DIRECT) {
        throw new CannotStart(trouble.getMessage());
      }
    }
    Internals internals = new Internals(org.apache.spark.package$.MODULE$.SPARK_VERSION());
    internals.replaceClient(blocks, new TunnelledClient(this, internals, blocks));
    clock.every(REPORT_MS, this::report);
  }

  private void checkReachable(BlockManagerId server) throws Trouble {
    JsonNode hello = agent.greet();
    host = hello.path("host").asText();
    JsonNode allowed = hello.path("ports");
    if (server == null) {
      return; // local mode
    }
    for (JsonNode range : allowed) {
      if (range.path("first").asInt() <= server.port()
          && server.port() <= range.path("last").asInt()) {
        return;
      }
    }
    throw new Trouble(
        Reason.PORT_NOT_ALLOWED,
        String.format(
            "blocks are served on port %d, and the agent dials only %s: change %s, or have the "
                + "operator add to tunnel_ports, which needs a port for each executor on a host",
            server.port(), allowed, "spark.blockManager.port or spark.shuffle.service.port"));
  }

  /** Returns the stage attempt of a task that is fetching. */
  Stage stageOf(TaskContext task) {
    Stage stage;
    synchronized (stages) {
      stage =
          stages.computeIfAbsent(
              task.stageId() + "." + task.stageAttemptNumber(),
              unused -> new Stage(this, task.stageId(), task.stageAttemptNumber()));
    }
    stage.fetching(task);
    return stage;
  }

  /** Asks the driver for a stage attempt's ticket. The driver names this host in the seal. */
  String ticket(int stage, int attempt, String refused) throws Trouble {
    if (host == null) {
      host = agent.hello().path("host").asText();
    }
    String[] answer;
    try {
      answer = (String[]) context.ask(new Object[] {Driver.TICKET, stage, attempt, refused, host});
    } catch (Exception e) {
      throw new Trouble(Reason.NO_DRIVER, "the driver does not answer: " + e);
    }
    if (answer.length > 1) {
      throw new Trouble(Reason.of(answer[0]), answer[1]);
    }
    return answer[0];
  }

  void cancel(int stage, String why) {
    tell(Driver.CANCEL, stage, why);
  }

  /** Logs a problem once, here and on the driver. */
  synchronized void complain(String problem) {
    if (complaints.put(problem, true) == null) {
      LOG.warn("shufflefair: {}", problem);
      tell(Driver.COMPLAIN, "shufflefair: on executor " + context.executorID() + ": " + problem);
    }
  }

  private void report() {
    Map<String, Long> growth = metrics.growth();
    if (!growth.isEmpty()) {
      tell(Driver.COUNT, growth);
    }
    int[][] inUse;
    synchronized (stages) {
      inUse =
          stages.values().stream()
              .filter(stage -> !stage.quiet())
              .map(stage -> new int[] {stage.id, stage.attempt})
              .toArray(int[][]::new);
    }
    if (inUse.length > 0) {
      tell(Driver.IN_USE, inUse);
    }
  }

  private void tell(Object... message) {
    try {
      context.send(message);
    } catch (IOException | RuntimeException e) {
      LOG.debug("shufflefair: the driver is gone", e);
    }
  }

  @Override
  public void shutdown() {
    clock.stop();
    report();
  }
}
