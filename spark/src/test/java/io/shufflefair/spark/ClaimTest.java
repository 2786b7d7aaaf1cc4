package io.shufflefair.spark;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.fasterxml.jackson.databind.JsonNode;
import io.shufflefair.spark.Failure.Reason;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ClaimTest {
  /** EE1. */
  @Test
  void aStageDoesNotInheritTheRefusalOfAStandingTicket() throws Exception {
    assertEquals(Reason.STALE, endAfterARefusal(true));
  }

  @Test
  void aStageHearsTheRefusalOfItsOwnTicket() throws Exception {
    assertEquals(Reason.BAD_TOKEN, endAfterARefusal(false));
  }

  /** The agent refuses the second order, after another stage has taken the connection. */
  private static Reason endAfterARefusal(boolean parks) throws Exception {
    Clock clock = new Clock();
    try (ServerSocket agent = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.1"))) {
      Pool pool = new Pool(new Agent("127.0.0.1:" + agent.getLocalPort(), null), clock);
      try (Socket conversation = agent.accept()) {
        BufferedReader orders = new BufferedReader(new InputStreamReader(conversation.getInputStream(), UTF_8));
        PrintStream events = new PrintStream(conversation.getOutputStream(), true, "UTF-8");
        events.print("HTTP/1.1 101 Switching Protocols\r\n\r\n");
        Claim claim = new Claim(() -> pool, new Ticket("first", "standing"), "h1", 7337);
        InetSocketAddress unused = new InetSocketAddress("127.0.0.1", 1);
        claim.connected(unused, unused);
        events.printf("{\"event\":\"claimed\",\"id\":%s}%n", nextId(orders));
        claim.move(new Ticket("first", "standing")).get();
        if (parks) {
          claim.park();
        }
        claim.move(new Ticket("second", "standing"));
        events.printf("{\"event\":\"broken\",\"error\":\"bad_token\",\"id\":%s}%n", nextId(orders));
        return ((Failure) claim.endCause.get()).reason;
      }
    } finally {
      clock.stop();
    }
  }

  private static JsonNode nextId(BufferedReader orders) throws IOException {
    return Agent.JSON.readTree(orders.lines().filter(line -> line.startsWith("{")).findFirst().get()).get("id");
  }
}
