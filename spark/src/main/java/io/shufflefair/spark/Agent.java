package io.shufflefair.spark;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.shufflefair.spark.Trouble.Reason;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.charset.StandardCharsets;

/** The tunnel API of the agent on this host. docs/tunnels.md describes it. */
class Agent {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final int TIMEOUT_MS = 15_000;
  private static final long PATIENCE_AT_START_MS = 5_000;

  private final String address;
  private final String token;

  /** Executors have no token: tickets are all that they need. */
  Agent(String address, String token) {
    this.address = address;
    this.token = token;
  }

  /** Returns the agent's host and allowed ports, and checks the token. It sits out a restart. */
  JsonNode greet() throws Trouble {
    long deadline = Clock.ms() + PATIENCE_AT_START_MS;
    while (true) {
      try {
        return call("/v1/hello", JSON.createObjectNode());
      } catch (Trouble trouble) {
        if (trouble.reason.remedy == Trouble.Remedy.NONE || Clock.ms() > deadline) {
          throw trouble;
        }
      }
      try {
        Thread.sleep(250);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw down(e);
      }
    }
  }

  /** Returns the coflow's id and ticket. It is safe to repeat. */
  JsonNode register(String name, String continues, long idleMs) throws Trouble {
    return call(
        "/v1/register",
        JSON.createObjectNode()
            .put("name", name)
            .put("continues", continues)
            .put("idle_ms", idleMs));
  }

  void seal(long id) throws Trouble {
    call("/v1/seal", JSON.createObjectNode().put("id", id));
  }

  /** Opens a local port that takes one connection, and carries it to a port on another host. */
  Entrance open(String ticket, String host, int port) throws Trouble {
    ObjectNode request = JSON.createObjectNode().put("ticket", ticket).put("once", true);
    try {
      return new Entrance(post("/v1/tunnel", request.put("host", host).put("port", port)));
    } catch (IOException e) {
      throw down(e);
    }
  }

  /** A tunnel's local port. The agent keeps it, and tells what befalls it, until it is closed. */
  final class Entrance {
    final String host;
    final int port;
    private final HttpURLConnection http;
    private final BufferedReader events;

    private Entrance(HttpURLConnection http) throws IOException {
      this.http = http;
      events =
          new BufferedReader(new InputStreamReader(http.getInputStream(), StandardCharsets.UTF_8));
      JsonNode listening = next();
      host = listening.path("host").asText();
      port = listening.path("port").asInt();
    }

    /** Once the connection has ended, throws unless one of its two own ends is the cause. */
    void checkBlameless() throws Trouble {
      try {
        while (true) {
          JsonNode event = next();
          String error = event.path("error").asText();
          if (error.equals("target_failed") || error.equals("client_failed")) {
            return;
          }
          switch (event.path("event").asText()) {
            case "finished":
              return;
            case "broken":
            case "closed":
              throw trouble(event);
            default:
          }
        }
      } catch (IOException e) {
        throw down(e);
      }
    }

    void close() {
      http.disconnect();
    }

    private JsonNode next() throws IOException {
      String line = events.readLine();
      if (line == null) {
        throw new IOException("it hung up");
      }
      return JSON.readTree(line);
    }
  }

  private JsonNode call(String path, ObjectNode request) throws Trouble {
    try (InputStream answer = post(path, request).getInputStream()) {
      return JSON.readTree(answer);
    } catch (IOException e) {
      throw down(e);
    }
  }

  private HttpURLConnection post(String path, ObjectNode request) throws IOException, Trouble {
    HttpURLConnection http =
        (HttpURLConnection)
            URI.create("http://" + address + path).toURL().openConnection(Proxy.NO_PROXY);
    http.setConnectTimeout(TIMEOUT_MS);
    http.setReadTimeout(TIMEOUT_MS);
    http.setDoOutput(true);
    http.setRequestProperty("Content-Type", "application/json");
    if (token != null) {
      http.setRequestProperty("Authorization", "Bearer " + token);
    }
    try (OutputStream body = http.getOutputStream()) {
      JSON.writeValue(body, request);
    }
    if (http.getResponseCode() == HttpURLConnection.HTTP_OK) {
      return http;
    }
    try (InputStream refusal = http.getErrorStream()) {
      if (refusal == null) {
        throw new IOException("it answered " + http.getResponseCode());
      }
      throw trouble(JSON.readTree(refusal));
    }
  }

  private static Trouble trouble(JsonNode error) {
    return new Trouble(Reason.of(error.path("error").asText()), error.path("message").asText());
  }

  private Trouble down(Exception cause) {
    return new Trouble(
        Reason.AGENT_DOWN,
        String.format(
            "no agent answers at %s (%s): start 'shufflefair agent' on this host, or set %s",
            address, cause.getMessage(), Settings.AGENT));
  }
}
