package io.shufflefair.flink;

import java.net.InetSocketAddress;
import org.apache.flink.api.common.JobID;
import org.apache.flink.runtime.jobgraph.IntermediateDataSetID;
import org.apache.flink.runtime.shuffle.NettyShuffleDescriptor;
import org.apache.flink.runtime.shuffle.NettyShuffleDescriptor.NetworkPartitionConnectionInfo;
import org.apache.flink.runtime.shuffle.ProducerDescriptor;

/**
 * A producer's address, with the ticket that its readers need. Flink refuses any descriptor but its
 * own, and the address is the part of it that reaches the code which connects.
 */
final class Ticketed extends InetSocketAddress {
  private static final long serialVersionUID = 1;

  final JobID job;
  final IntermediateDataSetID exchange;

  /** Null if the exchange had no coflow yet. Its readers then ask the JobManager. */
  final String ticket;

  Ticketed(ProducerDescriptor producer, JobID job, IntermediateDataSetID exchange, String ticket) {
    super(producer.getAddress(), producer.getDataPort());
    this.job = job;
    this.exchange = exchange;
    this.ticket = ticket;
  }

  NettyShuffleDescriptor describe(NettyShuffleDescriptor stock, ProducerDescriptor producer) {
    return new NettyShuffleDescriptor(
        producer.getProducerLocation(),
        new NetworkPartitionConnectionInfo(this, stock.getConnectionId().getConnectionIndex()),
        stock.getResultPartitionID(),
        stock.getTierShuffleDescriptors());
  }
}
