package io.shufflefair.spark;

import com.fasterxml.jackson.databind.JsonNode;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Collections;
import java.util.Map;
import org.apache.spark.SparkConf;
import org.apache.spark.SparkContext;
import org.apache.spark.api.plugin.DriverPlugin;
import org.apache.spark.api.plugin.PluginContext;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerStageCompleted;
import org.apache.spark.scheduler.SparkListenerStageSubmitted;
import org.apache.spark.scheduler.StageInfo;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The driver's half. Executors send it arrays that begin with one of the verbs below, because Spark
 * decodes a plugin's messages with a class loader that may not know the plugin's classes.
 */
final class Driver implements DriverPlugin {
  /**
   * Stage, attempt, origin, a refused ticket or null. The answer is this verb with
   * the ticket and the standing ticket, or else an error's code with its message.
   */
  static final String TICKET = "ticket";

  /** The same, but for a stage that has no coflow yet it registers none, and gives an error. */
  static final String PEEK = "peek";

  /** The same, but it gives the tenant's standing ticket as both, which needs no admission. */
  static final String STANDING = "standing";

  /** Whether the executor's host has encrypt_payload. The answer says whether any of the application's has. */
  static final String ENCRYPTS = "encrypts";

  /** The pairs of stage and attempt that have tasks on the executor. */
  static final String IN_USE = "inUse";

  /** Stage, attempt, and the tickets that {@link Stage#giveBack} has returned. */
  static final String GIVE_BACK = "giveBack";

  /** Stage, reason. */
  static final String CANCEL = "cancel";

  /** How much each counter has grown. */
  static final String COUNT = "count";

  /** A problem that the user should see in the driver's log. */
  static final String WARN = "complain";

  /** Among the settings that executors start with, this says why the driver schedules nothing. */
  static final String UNFIT = "unfit";

  private static final String PORT = "spark.blockManager.port";

  /** In a narrower range, drivers could leave the executors on their host without a port. */
  private static final int PORTS_TO_SPARE = 64;

  /** Beyond a narrow range, so that an executor that finds it full is told why it cannot start. */
  private static final int PORT_RETRIES = 1_000;

  /** The shuffle managers that are known to read through Spark's own fetcher. */
  private static final String FETCHING_MANAGERS =
      "(?i)(tungsten-)?sort|.*\\.(Sort|Comet)ShuffleManager";

  private static final Logger LOG = LoggerFactory.getLogger(Plugin.class);

  /** Keeps names new when an application runs again under its ID, as YARN's attempts do. */
  private final long run = new SecureRandom().nextLong() >>> 24;

  private final Clock clock = new Clock();
  private final Map<String, Boolean> warnings = new LruMap<>();
  private final Map<Integer, Origin> sessions = new LruMap<>(); // by stage
  private volatile boolean someHostEncrypts;
  private SparkContext spark;
  private Tenants tenants;
  private Internals internals;
  private Metrics metrics;
  private Coflows coflows;

  @Override
  public Map<String, String> init(SparkContext spark, PluginContext context) {
    this.spark = spark;
    SparkConf conf = context.conf();
    Agent agent = new Agent(new Settings(conf).agent, Settings.token(conf));
    JsonNode hello;
    try {
      hello = agent.greet(null);
    } catch (Failure failure) {
      throw new CannotStart(failure.getMessage());
    }
    someHostEncrypts = hello.path("encrypt_payload").asBoolean();
    boolean hasPort = conf.contains(PORT) || conf.contains("spark.driver.blockManager.port");
    int ports = chooseShufflePort(spark.conf(), hello.path("ports"));
    try {
      internals = new Internals(spark.version());
    } catch (Unfit unfit) {
      LOG.warn("shufflefair: {}", unfit.warning(hello.path("encrypt_payload").asBoolean()));
      return Collections.singletonMap(UNFIT, unfit.getMessage());
    }
    if (!hasPort && ports >= PORTS_TO_SPARE) { // Executors fetch broadcasts from the driver.
      internals.movePort(spark.env().blockManager(), spark.conf().getInt(PORT, 0));
    }
    if (conf.getBoolean("spark.shuffle.push.enabled", false)) {
      LOG.warn(
          "shufflefair: push-based shuffle is on: its fetches are scheduled, its pushes are not");
    }
    String manager = conf.get("spark.shuffle.manager", "sort");
    if (!manager.matches(FETCHING_MANAGERS)) {
      LOG.warn("shufflefair: what {} moves without Spark's own fetcher is not scheduled", manager);
    }
    metrics = new Metrics(context.metricRegistry());
    Tenants.Tenant own = new Tenants.Tenant(agent);
    own.setStandingTicket(hello.path("standing_ticket").textValue());
    tenants = new Tenants(own, Settings.tokenDir(conf), clock);
    String application = plain(conf.get(Settings.JOB, spark.appName()), 200);
    String urgency = conf.get(Settings.URGENCY, "");
    String problem = Settings.problemOfUrgency(urgency);
    if (problem != null) {
      throw new CannotStart(problem);
    }
    coflows = new Coflows(tenants, clock, this::describe, application, urgency, this::cancel);
    // Spark drops events when it is busy. A coflow then ends later, on the executors' word.
    spark.addSparkListener(
        new SparkListener() {
          @Override
          public void onStageSubmitted(SparkListenerStageSubmitted event) {
            StageInfo stage = event.stageInfo();
            if (readsShuffle(stage) && event.properties() != null) {
              Origin origin = whole(stage.stageId(), Origin.of(event.properties()::getProperty));
              coflows.expect(stage.stageId(), stage.attemptNumber(), origin);
            }
          }

          @Override
          public void onStageCompleted(SparkListenerStageCompleted event) {
            StageInfo stage = event.stageInfo();
            if (stage.failureReason().isEmpty()) {
              coflows.succeeded(stage.stageId(), stage.attemptNumber());
            } else {
              coflows.failed(stage.stageId(), stage.attemptNumber());
            }
          }
        });
    LOG.info("shufflefair: shuffles are scheduled, by way of host {}", hello.path("host").asText());
    return Collections.emptyMap();
  }

  /** Spark calls this once the driver's block manager has started. */
  @Override
  public void registerMetrics(String appId, PluginContext context) {
    if (internals != null) {
      internals.watchConnections(spark.env().blockManager(), new Bypass(metrics.bypassedBytes));
    }
  }

  /** The type of parentIds differs between the versions of Scala, so it is looked up by name. */
  private static boolean readsShuffle(StageInfo stage) {
    try {
      Object parents = StageInfo.class.getMethod("parentIds").invoke(stage);
      return stage.numTasks() > 0 && !((scala.collection.Seq<?>) parents).isEmpty();
    } catch (ReflectiveOperationException e) {
      return false;
    }
  }

  /** Adds to a job's properties what its session says, and then what its application does. */
  private Origin whole(int stage, Origin ofJob) {
    if (!ofJob.query.isEmpty()) { // An SQL action has copied both.
      return ofJob;
    }
    synchronized (sessions) {
      return ofJob.or(sessions.computeIfAbsent(stage, this::sessionOf)).or(Origin.of(key -> spark.conf().get(key, null)));
    }
  }

  private Origin sessionOf(int stage) {
    try {
      return Origin.of(Sessions.settingsOf(spark, stage));
    } catch (ReflectiveOperationException e) {
      LOG.warn("shufflefair: stage {} runs without its session's settings, which this Spark hides", stage, e);
      return Origin.of(key -> null);
    }
  }

  /** Returns the start of a coflow's name, which leaves room for its stage within 256 bytes. */
  private String describe(Origin origin) {
    String user = origin.user.isEmpty() ? spark.sparkUser() : origin.user;
    String query = origin.query.isEmpty() ? "" : "query-" + plain(origin.query, 20) + "/";
    return String.format(
        "spark/%s/%s/%s/%s",
        plain(spark.appName(), 80), plain(spark.applicationId() + "-" + run, 64), plain(user, 40), query);
  }

  private static String plain(String text, int longest) {
    String plain = text.replaceAll("[^A-Za-z0-9._@-]+", "-");
    return plain.substring(Math.max(0, plain.length() - longest));
  }

  /**
   * Left alone, executors serve blocks on random ports, which no agent would dial. Given a port,
   * they try only the 16 after it, though all the executors on a host need one each. Returns
   * how many the range has.
   */
  private static int chooseShufflePort(SparkConf conf, JsonNode allowed) {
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
      conf.setIfMissing(PORT, Integer.toString(first));
    }
    conf.setIfMissing("spark.port.maxRetries", Integer.toString(Math.max(more, PORT_RETRIES)));
    return more + 1;
  }

  @Override
  public Object receive(Object message) {
    Object[] words = (Object[]) message;
    switch ((String) words[0]) {
      case TICKET:
        return ticket(words);
      case PEEK:
        return coflows.isOpen((int) words[1], (int) words[2])
            ? ticket(words)
            : new String[] {Failure.Reason.NOT_ADMITTED.code(), "the stage has no coflow"};
      case STANDING:
        return standingTicket(words);
      case ENCRYPTS:
        someHostEncrypts |= (boolean) words[1];
        return someHostEncrypts;
      case IN_USE:
        for (int[] attempt : (int[][]) words[1]) {
          coflows.inUse(attempt[0], attempt[1]);
        }
        return null;
      case GIVE_BACK:
        coflows.givenBack((int) words[1], (int) words[2], Arrays.asList((String[]) words[3]));
        return null;
      case CANCEL:
        cancel((int) words[1], (String) words[2]);
        return null;
      case COUNT:
        metrics.add((Map<?, ?>) words[1]);
        return null;
      case WARN:
        warnOnce((String) words[1]);
        return null;
      default:
        throw new IllegalArgumentException("executor and driver run different plugin jars");
    }
  }

  private String[] ticket(Object[] words) {
    try {
      Origin origin = whole((int) words[1], new Origin((String[]) words[3]));
      Ticket ticket = coflows.ticket((int) words[1], (int) words[2], origin, (String) words[4]);
      return new String[] {TICKET, ticket.text, ticket.standingText};
    } catch (Failure failure) {
      return new String[] {failure.reason.code(), failure.getMessage()};
    }
  }

  private String[] standingTicket(Object[] words) {
    try {
      String standing = tenants.named(whole((int) words[1], new Origin((String[]) words[3])).tenant).standingTicket;
      return standing == null
          ? new String[] {Failure.Reason.NO_COORDINATOR.code(), "the tenant has no standing ticket yet"}
          : new String[] {TICKET, standing, standing};
    } catch (Failure failure) {
      return new String[] {failure.reason.code(), failure.getMessage()};
    }
  }

  private void cancel(int stage, String why) {
    try {
      spark.cancelStage(stage, "(shufflefair: " + why + ")");
    } catch (RuntimeException stopping) { // Spark ends a JVM in which any thread throws.
      LOG.debug("shufflefair: cannot cancel stage {}", stage, stopping);
    }
  }

  private void warnOnce(String problem) {
    if (warnings.put(problem, true) == null) {
      LOG.warn("{}", problem);
    }
  }

  @Override
  public void shutdown() {
    if (coflows != null) {
      coflows.endAll();
    }
    clock.stop();
  }
}
