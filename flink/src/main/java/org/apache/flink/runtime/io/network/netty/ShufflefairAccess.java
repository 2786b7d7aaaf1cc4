package org.apache.flink.runtime.io.network.netty;

import java.io.IOException;
import java.net.InetSocketAddress;
import org.apache.flink.runtime.io.network.ConnectionID;
import org.apache.flink.runtime.io.network.NetworkClientHandler;
import org.apache.flink.runtime.io.network.PartitionRequestClient;
import org.apache.flink.runtime.io.network.partition.consumer.RemoteInputChannel;
import org.apache.flink.shaded.netty4.io.netty.channel.Channel;
import org.apache.flink.shaded.netty4.io.netty.channel.ChannelFuture;
import org.apache.flink.shaded.netty4.io.netty.channel.ChannelFutureListener;
import org.apache.flink.shaded.netty4.io.netty.resolver.AddressResolverGroup;

/** The parts of Flink's network stack that only its own package can reach. */
public final class ShufflefairAccess {
  private ShufflefairAccess() {}

  /** Callers take turns, because Flink keeps the address for TLS in its one bootstrap. */
  public static synchronized ChannelFuture connect(NettyConnectionManager manager, AddressResolverGroup<?> resolvers, InetSocketAddress address) {
    manager.getClient().getBootstrap().resolver(resolvers);
    return manager.getClient().connect(address);
  }

  /** Returns one reader's client on a connection that others may share. Closing it runs {@code release}. */
  public static PartitionRequestClient client(NettyConnectionManager manager, Channel channel, ConnectionID peer, Runnable release) {
    PartitionRequestClientFactory keepsOpen = new PartitionRequestClientFactory(manager.getClient(), true);
    return new NettyPartitionRequestClient(channel, handler(channel), peer, keepsOpen) {
      @Override
      public void close(RemoteInputChannel reader) throws IOException {
        try {
          super.close(reader);
        } finally {
          release.run();
        }
      }
    };
  }

  public static boolean isSound(Channel channel) {
    NetworkClientHandler handler = handler(channel);
    return channel.isActive() && handler != null && !handler.hasChannelError();
  }

  /** Asks the server to close the connection, once all earlier messages have been sent. */
  public static void close(Channel channel) {
    channel.writeAndFlush(new NettyMessage.CloseRequest()).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
  }

  private static NetworkClientHandler handler(Channel channel) {
    return channel.pipeline().get(NetworkClientHandler.class);
  }
}
