package io.shufflefair.agent;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.Socket;
import java.util.Map;
import java.util.TreeMap;

/**
 * One call of the agent's API. The JDK's clients cannot serve: they take no socket, and connect
 * again unasked. In HTTP/1.0 an answer has a stated length, after which its connection is kept for
 * the next call, or else simply ends with the connection. No request is ever sent twice.
 */
public final class Exchange implements AutoCloseable {
  private static final String PROTOCOL = "Shufflefair-Protocol";

  private static final int LONGEST_LINE = 1 << 20;

  private volatile Socket socket; // null once it is kept for another call
  private InputStream answer;
  private final boolean succeeded;
  private final boolean fromAgent;

  /** Posts the JSON, and returns once the answer has begun. The token may be null. */
  public Exchange(String address, String path, String protocols, String token, String json, int timeoutMs)
      throws IOException {
    if (token != null && !token.matches("[!-~]*")) {
      throw new IOException("the token must be one word");
    }
    try {
      socket = KeptSockets.take(address);
      if (socket == null) {
        socket = new Socket(Proxy.NO_PROXY);
        AgentPort.connect(socket, address, timeoutMs);
      }
      socket.setSoTimeout(timeoutMs);
      String request =
          ("POST " + path + " HTTP/1.0\r\nConnection: keep-alive\r\n")
              + (PROTOCOL + ": " + protocols + "\r\n")
              + (token == null ? "" : "Authorization: Bearer " + token + "\r\n")
              + ("Content-Length: " + json.getBytes(UTF_8).length + "\r\n\r\n" + json);
      socket.getOutputStream().write(request.getBytes(UTF_8));
      answer = new BufferedInputStream(socket.getInputStream());
      succeeded = readLine().matches("HTTP/1\\.. 200.*");
      Map<String, String> headers = readHeaders();
      fromAgent = headers.containsKey(PROTOCOL);
      String length = headers.getOrDefault("Content-Length", "");
      if (fromAgent && "keep-alive".equalsIgnoreCase(headers.get("Connection")) && length.matches("\\d{1,6}")) {
        byte[] whole = new byte[Integer.parseInt(length)];
        new DataInputStream(answer).readFully(whole);
        answer = new ByteArrayInputStream(whole);
        KeptSockets.keep(address, socket);
        socket = null;
      }
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  private Map<String, String> readHeaders() throws IOException {
    Map<String, String> headers = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    for (String header; !(header = readLine()).isEmpty(); ) {
      String[] parts = header.split(":", 2);
      headers.put(parts[0], parts[parts.length - 1].trim());
    }
    return headers;
  }

  public boolean succeeded() {
    return succeeded;
  }

  /** Reports whether the answer names a protocol, as every agent's does. */
  public boolean isFromAgent() {
    return fromAgent;
  }

  public String readLine() throws IOException {
    ByteArrayOutputStream line = new ByteArrayOutputStream();
    int next;
    while ((next = answer.read()) >= 0 && next != '\n') {
      if (line.size() == LONGEST_LINE) {
        throw new IOException("a line of its answer is too long");
      }
      line.write(next);
    }
    if (next < 0 && line.size() == 0) {
      throw new IOException("its answer has ended");
    }
    return new String(line.toByteArray(), UTF_8).trim();
  }

  @Override
  public void close() {
    KeptSockets.close(socket);
  }
}
