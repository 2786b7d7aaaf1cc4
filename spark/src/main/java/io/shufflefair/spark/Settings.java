package io.shufflefair.spark;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.Paths;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.apache.spark.SparkConf;

/** The {@code spark.shufflefair.*} settings. */
final class Settings {
  /** What a fetch does when no tunnel can be had. */
  enum WhenUnavailable {
    WAIT,
    DIRECT,
    FAIL
  }

  static final String AGENT = "spark.shufflefair.agent";
  static final String TOKEN_FILE = "spark.shufflefair.tokenFile";
  static final String TOKEN_DIR = "spark.shufflefair.tokenDir";
  static final String TENANT = "spark.shufflefair.tenant";
  static final String USER = "spark.shufflefair.user";
  static final String JOB = "spark.shufflefair.job";
  static final String URGENCY = "spark.shufflefair.urgency";
  static final String WHEN_UNAVAILABLE = "spark.shufflefair.whenUnavailable";
  static final String MAX_WAIT = "spark.shufflefair.maxWait";

  final String agent;
  final WhenUnavailable whenUnavailable;
  final long maxWaitMs;
  final boolean awaitsAdmission; // however long that takes
  final boolean sparkEncrypts; // its own connections

  Settings(SparkConf conf) {
    // The environment comes first because it can differ from host to host.
    String fromHost = System.getenv("SHUFFLEFAIR_TUNNEL_API");
    agent = fromHost != null ? fromHost : conf.get(AGENT, "127.0.0.1:7404");
    awaitsAdmission = true;
    sparkEncrypts =
        conf.getBoolean("spark.authenticate", false) && conf.getBoolean("spark.network.crypto.enabled", false)
            || conf.getBoolean("spark.ssl.rpc.enabled", false) && !org.apache.spark.package$.MODULE$.SPARK_VERSION().startsWith("3.");
    maxWaitMs = conf.getTimeAsMs(MAX_WAIT, "10min");
    // "direct" lets queries go on past a dead agent: they took 0.41 to 0.47 s. It is off because
    // those bytes pass no gate, and so are outside the promise on port capacity. Turn it on where a
    // waiting job is worse than an overfilled port. See journal/decisions/warm-connections.md.
    String choice = conf.get(WHEN_UNAVAILABLE, "wait");
    try {
      whenUnavailable = WhenUnavailable.valueOf(choice.toUpperCase(Locale.ROOT));
    } catch (IllegalArgumentException e) {
      throw new CannotStart(WHEN_UNAVAILABLE + " is '" + choice + "': use wait, direct or fail");
    }
  }

  /** Returns what is wrong with an urgency, or null. An empty one is normal. */
  static String problemOfUrgency(String urgency) {
    if (urgency.matches("|urgent|normal|background")) {
      return null;
    }
    return URGENCY + " is '" + urgency + "': use urgent, normal or background";
  }

  private Settings(Settings usual) {
    agent = usual.agent;
    maxWaitMs = usual.maxWaitMs;
    awaitsAdmission = false;
    sparkEncrypts = usual.sparkEncrypts;
    whenUnavailable = WhenUnavailable.DIRECT;
  }

  /** Returns these settings for fetches that never wait for an agent, and only briefly for a coflow. */
  Settings goingDirect() {
    return new Settings(this);
  }

  /** The token itself is no setting, since Spark hands every setting to every executor. */
  static Supplier<String> token(SparkConf conf) {
    if (conf.contains(TOKEN_FILE)) {
      try {
        return follow(Paths.get(conf.get(TOKEN_FILE)));
      } catch (IOException e) {
        throw new CannotStart("the driver cannot read " + TOKEN_FILE + ": " + e);
      }
    }
    String token = System.getenv("SHUFFLEFAIR_TOKEN");
    if (token == null) {
      throw new CannotStart(
          "no token: set " + TOKEN_FILE + ", or SHUFFLEFAIR_TOKEN in the driver's environment");
    }
    try {
      String checked = tokenIn(token, "SHUFFLEFAIR_TOKEN");
      return () -> checked;
    } catch (IOException e) {
      throw new CannotStart(e.getMessage());
    }
  }

  /** Reads the file at each use, since a token that expires is replaced there. */
  static Supplier<String> follow(Path file) throws IOException {
    AtomicReference<String> last = new AtomicReference<>(readToken(file));
    return () -> {
      try {
        last.set(readToken(file));
      } catch (IOException beingReplaced) {
        // The last token stays in use.
      }
      return last.get();
    };
  }

  private static String readToken(Path file) throws IOException {
    if (!Files.exists(file) && file.toString().matches("(?s)(sf_|eyJ)[\\w-]{16}.*")) {
      throw new IOException("it is set to a token, and must name a file that holds one");
    }
    return tokenIn(new String(Files.readAllBytes(file), StandardCharsets.UTF_8), file.toString());
  }

  /** Its error quotes none of the text, as that of an HTTP header would. */
  private static String tokenIn(String text, String source) throws IOException {
    String token = text.replaceFirst("^\uFEFF", "").trim();
    if (token.isEmpty()) {
      throw new IOException(source + " is empty");
    } else if (token.matches("(?s).*[^\\s!-~].*")) {
      throw new IOException(source + " has characters that no token has: save it as UTF-8");
    } else if (token.matches("(?s).*\\s.*")) {
      throw new IOException(source + " has several lines or words: leave only the token in it");
    }
    return token;
  }

  /** Returns null if there is none. */
  static Path tokenDir(SparkConf conf) {
    return conf.contains(TOKEN_DIR) ? Paths.get(conf.get(TOKEN_DIR)) : null;
  }
}
