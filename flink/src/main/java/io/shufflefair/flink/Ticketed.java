package io.shufflefair.flink;

import java.net.InetSocketAddress;
import org.apache.flink.runtime.shuffle.NettyShuffleDescriptor;
import org.apache.flink.runtime.shuffle.NettyShuffleDescriptor.NetworkPartitionConnectionInfo;
import org.apache.flink.runtime.shuffle.ProducerDescriptor;

/**
 * A producer's address, with the ticket that its readers need. Flink refuses any descriptor but its
 * own, and the address is the part of it that reaches the code which connects.
 */
final class Ticketed extends InetSocketAddress {
  private static final long serialVersionUID = 1;

  final String ticket;

  private Ticketed(ProducerDescriptor producer, String ticket) {
    super(producer.getAddress(), producer.getDataPort());
    this.ticket = ticket;
  }

  static NettyShuffleDescriptor describe(NettyShuffleDescriptor stock, ProducerDescriptor producer, String ticket) {
    return new NettyShuffleDescriptor(
        producer.getProducerLocation(),
        new NetworkPartitionConnectionInfo(new Ticketed(producer, ticket), stock.getConnectionId().getConnectionIndex()),
        stock.getResultPartitionID(),
        stock.getTierShuffleDescriptors());
  }
}
