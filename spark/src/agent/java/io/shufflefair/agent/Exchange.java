package io.shufflefair.agent;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Proxy;
import java.net.Socket;

/**
 * One call of the agent's API, on a connection of its own. The JDK's clients cannot serve: they
 * take no socket, and connect again unasked. In HTTP/1.0 the answer simply ends with the connection.
 */
public final class Exchange implements AutoCloseable {
  private static final String PROTOCOL = "Shufflefair-Protocol:";

  private final Socket socket = new Socket(Proxy.NO_PROXY);
  private final BufferedReader answer;
  private final boolean succeeded;
  private boolean fromAgent;

  /** Posts the JSON, and returns once the answer has begun. The token may be null. */
  public Exchange(String address, String path, String protocols, String token, String json, int timeoutMs)
      throws IOException {
    try {
      if (token != null && !token.matches("[!-~]*")) {
        throw new IOException("the token must be one word");
      }
      AgentPort.connect(socket, address, timeoutMs);
      socket.setSoTimeout(timeoutMs);
      String request =
          ("POST " + path + " HTTP/1.0\r\n")
              + (PROTOCOL + " " + protocols + "\r\n")
              + (token == null ? "" : "Authorization: Bearer " + token + "\r\n")
              + ("Content-Length: " + json.getBytes(UTF_8).length + "\r\n\r\n" + json);
      socket.getOutputStream().write(request.getBytes(UTF_8));
      answer = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
      succeeded = readLine().matches("HTTP/1\\.. 200.*");
      for (String header; !(header = readLine()).isEmpty(); ) {
        fromAgent |= header.regionMatches(true, 0, PROTOCOL, 0, PROTOCOL.length());
      }
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  public boolean succeeded() {
    return succeeded;
  }

  /** Reports whether the answer names a protocol, as every agent's does. */
  public boolean isFromAgent() {
    return fromAgent;
  }

  public String readLine() throws IOException {
    String line = answer.readLine();
    if (line == null) {
      throw new IOException("its answer has ended");
    }
    return line;
  }

  @Override
  public void close() {
    try {
      socket.close();
    } catch (IOException e) {
      // Nothing is left to send.
    }
  }
}
