package io.shufflefair.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.net.httpserver.HttpServer;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;

class AgentTest {
  /** U22. Flink's jar makes its calls with the same classes. */
  @Test
  void sendsNothingToAStrangerOnTheAgentsPort() throws IOException {
    assumeTrue(System.getProperty("user.name").equals("root"), "only root can act as another user");
    String script =
        "import os, select, socket, sys; os.setuid(4242); s = socket.socket(); s.bind(('127.0.0.1', 0));"
            + "s.listen(); print(s.getsockname()[1], flush=True); sys.stdin.read();"
            + "print(len(select.select([s], [], [], 0)[0]), 'callers')";
    Process stranger = new ProcessBuilder("python3", "-c", script).start();
    try (BufferedReader told = new BufferedReader(new InputStreamReader(stranger.getInputStream(), "UTF-8"));
        Socket pool = new Socket()) {
      String port = told.readLine();
      for (String host : new String[] {"127.0.0.1", "0.0.0.0"}) {
        Agent agent = new Agent(host + ":" + port, () -> "token");
        String message = assertThrows(Failure.class, agent::hello).getMessage();
        assertTrue(message.contains("user 4242 has the port"), message);
        assertThrows(ConnectException.class, () -> agent.connect(pool));
      }
      stranger.getOutputStream().close();
      assertEquals("0 callers", told.readLine());
    } finally {
      stranger.destroy();
    }
  }

  /** A call to an agent that has stopped must be known as unsent, or a registration would wait for a leader. */
  @Test
  void keepsItsConnectionUntilTheAgentStops() throws IOException, Failure {
    Set<InetSocketAddress> callers = ConcurrentHashMap.newKeySet();
    HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext(
        "/",
        call -> {
          callers.add(call.getRemoteAddress());
          call.getResponseHeaders().add("Shufflefair-Protocol", Agent.PROTOCOLS);
          call.sendResponseHeaders(200, 2);
          call.getResponseBody().write(new byte[] {'{', '}'});
          call.close();
        });
    server.start();
    Agent agent = new Agent("127.0.0.1:" + server.getAddress().getPort(), () -> "token");
    try {
      for (int i = 0; i < 5; i++) {
        agent.hello();
      }
    } finally {
      server.stop(0);
    }
    assertEquals(1, callers.size());
    assertTrue(assertThrows(Failure.class, agent::hello).unsent);
  }

  /** Such an agent greets a driver, and then refuses each executor that the driver starts. */
  @Test
  void refusesAnAgentThatStatesNoProtocol() throws IOException {
    HttpServer earlier = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    earlier.createContext(
        "/",
        call -> {
          call.sendResponseHeaders(200, 2);
          call.getResponseBody().write(new byte[] {'{', '}'});
          call.close();
        });
    earlier.start();
    try {
      Agent agent = new Agent("127.0.0.1:" + earlier.getAddress().getPort(), () -> "token");
      String message = assertThrows(Failure.class, () -> agent.greet(null)).getMessage();
      assertTrue(message.contains("upgrade the agent"), message);
    } finally {
      earlier.stop(0);
    }
  }
}
