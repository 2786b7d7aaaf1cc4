package io.shufflefair.spark;

import com.codahale.metrics.Counter;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandler.Sharable;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.FileRegion;
import org.apache.spark.network.client.TransportClient;
import org.apache.spark.network.client.TransportClientBootstrap;

/**
 * Counts what crosses the connections that Spark opens for blocks by itself: broadcasts, cached
 * blocks, results, migrations, pushes, and fetches that went direct. Only the end that connects
 * counts, so nothing is counted twice.
 */
@Sharable
final class Bypass extends ChannelDuplexHandler implements TransportClientBootstrap {
  private final Counter bytes;

  Bypass(Counter bytes) {
    this.bytes = bytes;
  }

  @Override
  public void doBootstrap(TransportClient client, Channel channel) {
    channel.pipeline().addFirst(this);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object data) {
    count(data);
    context.fireChannelRead(data);
  }

  @Override
  public void write(ChannelHandlerContext context, Object data, ChannelPromise written) {
    count(data);
    context.write(data, written);
  }

  private void count(Object data) {
    if (data instanceof ByteBuf) {
      bytes.inc(((ByteBuf) data).readableBytes());
    } else if (data instanceof FileRegion) {
      bytes.inc(((FileRegion) data).count());
    }
  }
}
