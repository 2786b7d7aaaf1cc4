package io.shufflefair.agent;

import java.io.BufferedReader;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.Paths;
import java.util.Map;

/**
 * Connects to the agent's port only if the kernel shows that no stranger has it. Both jars are
 * built with this package, and internal/net/sock/agentport.go has the same rule. See
 * journal/decisions/knowing-the-agent.md.
 */
public final class AgentPort {
  private static final String USER_VARIABLE = "SHUFFLEFAIR_AGENT_UID";
  private static final Path USUAL_HOME = Paths.get("/var/lib/shufflefair");

  /** In a user namespace, this stands for everyone outside. */
  private static final String UNMAPPED_USER = "65534";

  /** The columns of /proc/net/tcp, which lists listeners first. */
  private static final int LOCAL = 1, STATE = 3, USER = 7, INODE = 9;

  private static final String LISTENING = "0A";

  private AgentPort() {}

  /** Throws {@link ConnectException} if a stranger has the port. The caller closes the socket. */
  public static void connect(Socket socket, String address, int timeoutMs) throws IOException {
    URI uri = URI.create("http://" + address);
    if (uri.getPort() < 0) {
      throw new ConnectException("its address must be a host and a port");
    }
    InetAddress ip = InetAddress.getByName(uri.getHost());
    if (ip.isAnyLocalAddress()) {
      ip = InetAddress.getByName(ip.getAddress().length == 4 ? "127.0.0.1" : "::1");
    }
    InetSocketAddress at = new InetSocketAddress(ip, uri.getPort());
    if ("any".equals(System.getenv(USER_VARIABLE))) {
      socket.connect(at, timeoutMs);
      return;
    }
    if (!System.getProperty("os.name").equals("Linux") || !ip.isLoopbackAddress()) {
      throw new ConnectException(
          "nothing was sent, since only Linux's loopback shows who listens; if no other user can take that port, set "
              + USER_VARIABLE
              + "=any");
    }
    String[] before = listenerAt(at);
    if (!isTrusted(before[USER])) {
      throw new ConnectException(
          String.format(
              "user %s has the port, and was sent nothing; if the agent runs as that user, set %s=%1$s",
              before[USER], USER_VARIABLE));
    }
    socket.connect(at, timeoutMs);
    String[] after = listenerAt(at);
    if (!after[INODE].equals(before[INODE]) || !after[USER].equals(before[USER])) {
      throw new ConnectException("the port has changed hands");
    }
  }

  private static String[] listenerAt(InetSocketAddress at) throws IOException {
    for (String name : new String[] {"tcp", "tcp6"}) {
      Path table = Paths.get("/proc/net", name);
      if (name.equals("tcp6") && !Files.exists(table)) {
        break;
      }
      try (BufferedReader lines = Files.newBufferedReader(table)) {
        lines.readLine();
        for (String line; (line = lines.readLine()) != null; ) {
          String[] row = line.trim().split(" +");
          if (!row[STATE].equals(LISTENING)) {
            break;
          }
          if (serves(row[LOCAL], at)) {
            return row;
          }
        }
      }
    }
    throw new ConnectException("Connection refused");
  }

  private static boolean serves(String local, InetSocketAddress at) throws IOException {
    String[] parts = local.split(":");
    ByteBuffer bytes = ByteBuffer.allocate(parts[0].length() / 2).order(ByteOrder.nativeOrder());
    for (int i = 0; bytes.hasRemaining(); i += 8) {
      bytes.putInt(Integer.parseUnsignedInt(parts[0].substring(i, i + 8), 16));
    }
    InetAddress ip = InetAddress.getByAddress(bytes.array());
    return Integer.parseInt(parts[1], 16) == at.getPort()
        && (ip.isAnyLocalAddress() || ip.equals(at.getAddress()));
  }

  private static boolean isTrusted(String user) {
    Map<String, String> settings = System.getenv();
    if (user.equals("0") || owns(user, Paths.get("/proc/self")) || user.equals(settings.get(USER_VARIABLE))) {
      return true;
    }
    String file = settings.getOrDefault("SHUFFLEFAIR_AGENT", settings.get("SHUFFLEFAIR_CONFIG"));
    return !user.equals(UNMAPPED_USER)
        && (owns(user, USUAL_HOME) || file != null && owns(user, Paths.get(file).resolveSibling(".")));
  }

  private static boolean owns(String user, Path path) {
    try {
      return user.equals(Integer.toUnsignedString((Integer) Files.getAttribute(path, "unix:uid")));
    } catch (IOException absent) {
      return false;
    }
  }
}
