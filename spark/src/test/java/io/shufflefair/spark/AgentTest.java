package io.shufflefair.spark;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import org.junit.jupiter.api.Test;

class AgentTest {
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
