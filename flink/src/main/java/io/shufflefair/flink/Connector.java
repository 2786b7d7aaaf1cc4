package io.shufflefair.flink;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.flink.configuration.BatchExecutionOptions;
import org.apache.flink.configuration.ConfigOption;
import org.apache.flink.configuration.ConfigOptions;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.configuration.DeploymentOptions;
import org.apache.flink.configuration.IllegalConfigurationException;
import org.apache.flink.core.execution.JobExecutionStatusEvent;
import org.apache.flink.core.execution.JobStatusChangedListener;
import org.apache.flink.core.execution.JobStatusChangedListenerFactory;
import org.apache.flink.runtime.io.network.NettyShuffleServiceFactory;
import org.apache.flink.runtime.io.network.partition.ResultPartition;
import org.apache.flink.runtime.io.network.partition.ResultPartitionManager;
import org.apache.flink.runtime.io.network.partition.consumer.SingleInputGate;
import org.apache.flink.runtime.shuffle.NettyShuffleDescriptor;
import org.apache.flink.runtime.shuffle.NettyShuffleMaster;
import org.apache.flink.runtime.shuffle.ShuffleEnvironment;
import org.apache.flink.runtime.shuffle.ShuffleEnvironmentContext;
import org.apache.flink.runtime.shuffle.ShuffleMasterContext;
import org.apache.flink.runtime.shuffle.ShuffleServiceFactory;
import org.apache.flink.runtime.taskmanager.NettyShuffleEnvironmentConfiguration;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.databind.JsonNode;

/**
 * Makes each blocking exchange of a Flink job a coflow. docs/connectors.md is the guide, and
 * journal/decisions/connectors.md has the reasons.
 */
public final class Connector
    implements ShuffleServiceFactory<NettyShuffleDescriptor, ResultPartition, SingleInputGate>, JobStatusChangedListenerFactory {
  static final ConfigOption<String> AGENT = ConfigOptions.key("shufflefair.agent").stringType().defaultValue("127.0.0.1:7404");
  static final ConfigOption<String> TOKEN_FILE = ConfigOptions.key("shufflefair.token-file").stringType().noDefaultValue();
  static final ConfigOption<String> URGENCY = ConfigOptions.key("shufflefair.urgency").stringType().defaultValue("normal");

  @Override
  public NettyShuffleMaster createShuffleMaster(ShuffleMasterContext context) {
    Configuration settings = context.getConfiguration();
    ConfigOption<List<String>> listeners = DeploymentOptions.JOB_STATUS_CHANGED_LISTENERS;
    if (!settings.getOptional(listeners).orElse(List.of()).contains(getClass().getName())) {
      throw new IllegalConfigurationException("shufflefair: add " + getClass().getName() + " to " + listeners.key());
    }
    if (!settings.contains(TOKEN_FILE)) {
      throw new IllegalConfigurationException("shufflefair: set " + TOKEN_FILE.key());
    }
    if (settings.get(BatchExecutionOptions.JOB_RECOVERY_ENABLED)) { // A recovered partition would carry a cancelled coflow's ticket.
      throw new IllegalConfigurationException("shufflefair: turn off " + BatchExecutionOptions.JOB_RECOVERY_ENABLED.key());
    }
    if (!settings.get(URGENCY).matches("urgent|normal|background")) {
      throw new IllegalConfigurationException("shufflefair: set " + URGENCY.key() + " to urgent, normal or background");
    }
    Agent agent = agent(settings, Path.of(settings.get(TOKEN_FILE)));
    return new Master(context, agent, greet(agent));
  }

  @Override
  public ShuffleEnvironment<ResultPartition, SingleInputGate> createShuffleEnvironment(ShuffleEnvironmentContext context) {
    NettyShuffleEnvironmentConfiguration network =
        NettyShuffleEnvironmentConfiguration.fromConfiguration(
            context.getConfiguration(), context.getNetworkMemorySize(), context.isLocalCommunicationOnly(), context.getHostAddress());
    if (network.nettyConfig() == null) {
      return new NettyShuffleServiceFactory().createShuffleEnvironment(context);
    }
    Agent agent = agent(context.getConfiguration(), null);
    greet(agent);
    ResultPartitionManager partitions =
        new ResultPartitionManager(network.getPartitionRequestListenerTimeout(), context.getScheduledExecutor());
    JobManagers jobManagers = new JobManagers();
    return jobManagers.notingTasks(
        NettyShuffleServiceFactory.createNettyShuffleEnvironment(
            network,
            context.getTaskExecutorResourceId(),
            context.getEventPublisher(),
            partitions,
            new Connections(agent, jobManagers, partitions, context.getEventPublisher(), network),
            context.getParentMetricGroup(),
            context.getIoExecutor(),
            context.getNumberOfSlots(),
            context.getTmpDirPaths()));
  }

  @Override
  public JobStatusChangedListener createListener(Context context) {
    return event -> {
      if (event instanceof JobExecutionStatusEvent) {
        Master.statusChanged(event.jobId(), event.jobName(), ((JobExecutionStatusEvent) event).newStatus());
      }
    };
  }

  private static Agent agent(Configuration settings, Path tokenFile) {
    return new Agent(System.getenv().getOrDefault("SHUFFLEFAIR_TUNNEL_API", settings.get(AGENT)), tokenFile);
  }

  /** Fails for a missing agent or a wrong token. */
  private static JsonNode greet(Agent agent) {
    try {
      return Agent.persist(Agent.RESTART, () -> agent.call("/v1/hello", Map.of()));
    } catch (IOException | InterruptedException e) {
      throw new IllegalConfigurationException(e.getMessage(), e);
    }
  }
}
