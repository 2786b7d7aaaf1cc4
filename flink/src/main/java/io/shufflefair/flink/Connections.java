package io.shufflefair.flink;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.flink.runtime.io.network.ConnectionID;
import org.apache.flink.runtime.io.network.PartitionRequestClient;
import org.apache.flink.runtime.io.network.TaskEventPublisher;
import org.apache.flink.runtime.io.network.netty.NettyConnectionManager;
import org.apache.flink.runtime.io.network.netty.ShufflefairAccess;
import org.apache.flink.runtime.io.network.partition.ResultPartitionProvider;
import org.apache.flink.runtime.taskmanager.NettyShuffleEnvironmentConfiguration;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.databind.JsonNode;
import org.apache.flink.shaded.netty4.io.netty.channel.Channel;
import org.apache.flink.shaded.netty4.io.netty.channel.ChannelFuture;
import org.apache.flink.util.NetUtils;
import org.apache.flink.util.concurrent.ExecutorThreadFactory;

/** A TaskManager's part: the readers of one exchange share a connection to each producer, which belongs to its coflow. */
final class Connections extends NettyConnectionManager {
  /** A refused standing ticket is asked for again so often, a second apart, while the JobManager gets another. */
  private static final int RENEWAL_TRIES = 15;

  private final Agent agent;
  private final JobManagers jobManagers;
  private final Map<List<Object>, Shared> shared = new HashMap<>(); // by the job, the exchange, the ticket and the producer's address
  private final ExecutorService endings = Executors.newCachedThreadPool(new ExecutorThreadFactory("shufflefair"));

  private static final class Shared {
    final ReentrantLock dialling = new ReentrantLock();
    volatile Channel channel;
    int readers; // guarded by the map
  }

  Connections(
      Agent agent, JobManagers jobManagers, ResultPartitionProvider partitions, TaskEventPublisher events, NettyShuffleEnvironmentConfiguration network) {
    super(partitions, events, network.nettyConfig(), network.isConnectionReuseEnabled());
    this.agent = agent;
    this.jobManagers = jobManagers;
  }

  @Override
  public PartitionRequestClient createPartitionRequestClient(ConnectionID peer) throws IOException, InterruptedException {
    if (!(peer.getAddress() instanceof Ticketed)) {
      return super.createPartitionRequestClient(peer);
    }
    Ticketed producer = (Ticketed) peer.getAddress();
    List<Object> key = Arrays.asList(producer.job, producer.exchange, producer.ticket, producer);
    Shared connection = hold(key);
    try {
      connection.dialling.lockInterruptibly();
      try {
        if (connection.channel == null || !ShufflefairAccess.isSound(connection.channel)) {
          connection.channel = producer.ticket != null ? open(producer.ticket, producer) : openWithPresentTicket(producer);
        }
        return ShufflefairAccess.client(this, connection.channel, peer, () -> release(key));
      } finally {
        connection.dialling.unlock();
      }
    } catch (IOException | InterruptedException | RuntimeException e) {
      release(key);
      throw e;
    }
  }

  private Shared hold(List<Object> key) {
    synchronized (shared) {
      Shared connection = shared.computeIfAbsent(key, k -> new Shared());
      connection.readers++;
      return connection;
    }
  }

  private void release(List<Object> key) {
    synchronized (shared) {
      Shared connection = shared.get(key);
      if (--connection.readers == 0) {
        shared.remove(key);
        if (connection.channel != null) {
          ShufflefairAccess.close(connection.channel);
        }
      }
    }
  }

  /** A standing ticket ends with its token, which may have been replaced. */
  private Channel openWithPresentTicket(Ticketed producer) throws IOException, InterruptedException {
    String ticket = "";
    for (int tries = 0; ; tries++) {
      ticket = jobManagers.ticketFor(producer, ticket);
      try {
        return open(ticket, producer);
      } catch (Agent.Refusal refusal) {
        if (!refusal.code.equals("bad_token") || tries > RENEWAL_TRIES) {
          throw refusal;
        }
      }
      Thread.sleep(tries == 0 ? 0 : 1000);
    }
  }

  private Channel open(String ticket, InetSocketAddress producer) throws IOException, InterruptedException {
    Channel channel = dial(producer);
    Map<String, String> claim = Map.of("ticket", ticket, "local", format((InetSocketAddress) channel.localAddress()), "remote", format(producer));
    try {
      Agent.persist(Agent.OUTAGE, () -> agent.call("/v1/claim", claim));
      return channel;
    } catch (Agent.Refusal refusal) {
      if (refusal.code.equals("same_host")) {
        return channel;
      }
      channel.close();
      if (!refusal.code.equals("not_in_place")) {
        throw refusal;
      }
    } catch (InterruptedException e) {
      channel.close();
      throw e;
    }
    return throughTunnel(ticket, producer);
  }

  private Channel throughTunnel(String ticket, InetSocketAddress producer) throws IOException, InterruptedException {
    Map<String, ?> request = Map.of("ticket", ticket, "host", producer.getAddress().getHostAddress(), "port", producer.getPort(), "once", true);
    Map.Entry<Agent.Answer, JsonNode> opened =
        Agent.persist(
            Agent.OUTAGE,
            () -> {
              Agent.Answer answer = agent.open("/v1/tunnel?despite_drain=true", request);
              return Map.entry(answer, answer.next());
            });
    Agent.Answer events = opened.getKey();
    try {
      InetSocketAddress entrance = new InetSocketAddress(opened.getValue().get("host").asText(), opened.getValue().get("port").asInt());
      Channel channel = dial(new Tunnelled(producer, entrance));
      awaitAcceptance(events, channel);
      channel.closeFuture().addListener(closed -> endings.execute(() -> awaitEnd(events)));
      return channel;
    } catch (IOException | InterruptedException e) {
      events.close();
      throw e;
    }
  }

  /** Only the agent's word shows that a connection has reached this tunnel, and not whatever took its port. */
  private static void awaitAcceptance(Agent.Answer events, Channel channel) throws IOException {
    try {
      InetSocketAddress own = (InetSocketAddress) channel.localAddress();
      JsonNode event = events.next();
      if (own == null || !event.path("event").asText().equals("accepted") || !event.path("from").asText().equals(format(own))) {
        throw new IOException("shufflefair: the tunnel has not taken the connection from " + own + ": " + event);
      }
    } catch (IOException e) {
      channel.close();
      throw e;
    }
  }

  private static void awaitEnd(Agent.Answer events) {
    try (events) {
      while (!events.next().path("event").asText().equals("finished")) {
        continue;
      }
    } catch (Agent.Refusal broken) {
      // Flink has seen the reset, if it still had a reader.
    }
  }

  private Channel dial(InetSocketAddress address) throws IOException, InterruptedException {
    ChannelFuture connecting = ShufflefairAccess.connect(this, Tunnelled.RESOLVERS, address);
    try {
      if (!connecting.await().isSuccess()) {
        throw new IOException("connecting to " + address + " has failed", connecting.cause());
      }
    } catch (InterruptedException e) {
      connecting.channel().close();
      throw e;
    }
    return connecting.channel();
  }

  private static String format(InetSocketAddress address) {
    return NetUtils.ipAddressAndPortToUrlString(address.getAddress(), address.getPort());
  }
}
