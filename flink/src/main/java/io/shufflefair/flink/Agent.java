package io.shufflefair.flink;

import io.shufflefair.agent.Exchange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Set;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.databind.JsonNode;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.databind.ObjectMapper;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The HTTP API of the agent on this host. docs/reference/agent-api.md describes it. */
final class Agent {
  private static final Logger LOG = LoggerFactory.getLogger(Agent.class);

  /** The range of protocols that this release speaks. The agent refuses one that it does not share. */
  private static final String PROTOCOLS = "15";

  /** An agent that is away for this long is not merely restarting. */
  static final Duration RESTART = Duration.ofSeconds(5);

  /** How long an outage or a full queue is waited for. */
  static final Duration OUTAGE = Duration.ofMinutes(10);

  private static final int TIMEOUT_MS = 15_000;
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Set<String> PASSING =
      Set.of("no_agent", "no_coordinator", "not_admitted", "agent_full", "peer_down", "peer_unreachable");

  /** The agent's refusal of a call, or its absence. */
  static final class Refusal extends IOException {
    final String code;

    Refusal(String code, String message) {
      super("shufflefair: " + code + ": " + message);
      this.code = code;
    }

    boolean mayPass() {
      return PASSING.contains(code);
    }
  }

  /** One try at something that is safe to repeat. */
  interface Attempt<T> {
    T run() throws Refusal;
  }

  /** The lines of JSON with which the agent answers one request. */
  final class Answer implements AutoCloseable {
    private final Exchange exchange;

    private Answer(Exchange exchange) throws IOException {
      this.exchange = exchange;
      if (!exchange.isFromAgent()) {
        close();
        throw new IOException("what answers there is no agent");
      }
    }

    /** Returns the next line, or closes the answer and throws the error that the line tells of. It skips other users' connections. */
    JsonNode next() throws Refusal {
      JsonNode line;
      try {
        do {
          line = JSON.readTree(exchange.readLine());
        } while (line.path("event").asText().equals("refused") && line.path("error").asText().equals("wrong_user"));
      } catch (IOException e) {
        close();
        throw absent(e.getMessage());
      }
      if (line.isObject() && !line.has("error")) {
        return line;
      }
      close();
      throw line.isObject() ? new Refusal(line.get("error").asText(), line.path("message").asText()) : absent("its answer has ended");
    }

    @Override
    public void close() {
      exchange.close();
    }
  }

  private final String address;
  private final Path tokenFile;
  private String lastToken;
  private boolean warned;

  /** A TaskManager has no token file, since tickets are all that it needs. */
  Agent(String address, Path tokenFile) {
    this.address = address;
    this.tokenFile = tokenFile;
  }

  static <T> T persist(Duration patience, Attempt<T> attempt) throws Refusal, InterruptedException {
    Instant deadline = Instant.now().plus(patience);
    for (long pauseMs = 10; ; pauseMs = Math.min(2 * pauseMs, 1000)) {
      try {
        return attempt.run();
      } catch (Refusal refusal) {
        if (!refusal.mayPass() || Instant.now().isAfter(deadline)) {
          throw refusal;
        }
      }
      Thread.sleep(pauseMs);
    }
  }

  JsonNode call(String path, Map<String, ?> body) throws Refusal {
    try (Answer answer = open(path, body)) {
      return answer.next();
    }
  }

  Answer open(String path, Map<String, ?> body) throws Refusal {
    String token = tokenFile == null ? null : token();
    try {
      return new Answer(new Exchange(address, path, PROTOCOLS, token, JSON.writeValueAsString(body), TIMEOUT_MS));
    } catch (IOException e) {
      throw (Refusal) absent(e.getMessage()).initCause(e);
    }
  }

  /** Reads the file for each call, so that it can be replaced. While it is being written, the last token stays in use. */
  private synchronized String token() throws Refusal {
    try {
      lastToken = readToken();
      warned = false;
    } catch (Refusal refusal) {
      if (lastToken == null) {
        throw refusal;
      } else if (!warned) {
        LOG.warn("The last token stays in use: {}", refusal.getMessage());
        warned = true;
      }
    }
    return lastToken;
  }

  /** No error quotes the file. */
  private String readToken() throws Refusal {
    String token;
    try {
      token = Files.readString(tokenFile).replace("\uFEFF", "").strip();
    } catch (IOException e) {
      throw new Refusal("bad_token", "the file in " + Connector.TOKEN_FILE.key() + " cannot be read: " + e.getClass().getSimpleName());
    }
    if (!token.matches("[!-~]+")) {
      throw new Refusal("bad_token", tokenFile + " must hold one token and nothing else, in UTF-8");
    }
    return token;
  }

  private Refusal absent(String why) {
    return new Refusal("no_agent", "no agent answers at " + address + " (" + why + "): start it, or set " + Connector.AGENT.key());
  }
}
