package io.shufflefair.flink;

import java.lang.reflect.Field;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.flink.api.common.JobID;
import org.apache.flink.api.common.JobStatus;
import org.apache.flink.runtime.io.network.partition.ResultPartitionType;
import org.apache.flink.runtime.jobgraph.IntermediateDataSetID;
import org.apache.flink.runtime.jobmaster.JobMasterGateway;
import org.apache.flink.runtime.shuffle.JobShuffleContext;
import org.apache.flink.runtime.shuffle.NettyShuffleDescriptor;
import org.apache.flink.runtime.shuffle.NettyShuffleMaster;
import org.apache.flink.runtime.shuffle.PartitionDescriptor;
import org.apache.flink.runtime.shuffle.ProducerDescriptor;
import org.apache.flink.runtime.shuffle.ShuffleMasterContext;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.databind.JsonNode;
import org.apache.flink.util.concurrent.ExecutorThreadFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The JobManager's part: it registers a coflow for each blocking exchange, and ends it with its job. */
final class Master extends NettyShuffleMaster {
  private static final Logger LOG = LoggerFactory.getLogger(Master.class);

  /** So many characters of a job's name fit the agent's limit in any script. */
  private static final int MAX_NAME = 50;

  /** Flink makes the listener apart from the master, so they meet here. */
  private static final Map<JobID, Job> JOBS = new ConcurrentHashMap<>();

  private static final class Job {
    final Map<IntermediateDataSetID, Coflow> coflows = new ConcurrentHashMap<>();
    volatile String name = "";
    volatile boolean finished;
    volatile JobMasterGateway gateway;
    volatile Master master;
  }

  private final Agent agent;
  private final String urgency;
  private final ExecutorService calls = Executors.newCachedThreadPool(new ExecutorThreadFactory("shufflefair"));

  /** For partitions that cannot wait for their coflow. With no ticket at all, they would be neither scheduled nor encrypted. */
  private volatile String standingTicket;

  private final AtomicBoolean renewing = new AtomicBoolean();

  Master(ShuffleMasterContext context, Agent agent, JsonNode hello) {
    super(context);
    standingTicket = hello.get("standing_ticket").asText();
    this.agent = agent;
    urgency = context.getConfiguration().get(Connector.URGENCY);
  }

  static void statusChanged(JobID id, String name, JobStatus status) {
    if (status == JobStatus.RUNNING) {
      int[] kept = name.codePoints().filter(c -> !Character.isISOControl(c)).limit(MAX_NAME).toArray();
      JOBS.computeIfAbsent(id, unknown -> new Job()).name = new String(kept, 0, kept.length);
    } else if (status == JobStatus.FINISHED) {
      Optional.ofNullable(JOBS.get(id)).ifPresent(job -> job.finished = true);
    }
  }

  @Override
  public CompletableFuture<NettyShuffleDescriptor> registerPartitionWithProducer(
      JobID job, PartitionDescriptor partition, ProducerDescriptor producer) {
    CompletableFuture<NettyShuffleDescriptor> stock = super.registerPartitionWithProducer(job, partition, producer);
    // Any other kind may never end, or is read by later jobs.
    if (partition.getPartitionType() != ResultPartitionType.BLOCKING || producer.getDataPort() < 0) {
      return stock;
    }
    Job known = JOBS.computeIfAbsent(job, id -> new Job());
    // An exchange's ID is new in each run, while its producer's follows from the job's graph.
    String recurring = "flink/" + known.name + "/" + producer.getProducerExecutionId().getJobVertexId();
    Coflow coflow = known.coflows.computeIfAbsent(partition.getResultId(), exchange -> begin(job, known, exchange, recurring));
    return stock.thenCombine(
        coflow.ticket(), (descriptor, ticket) -> new Ticketed(producer, job, partition.getResultId(), ticket.orElse(null)).describe(descriptor, producer));
  }

  /** Returns an exchange's own ticket, or else the standing one, which is renewed if it has been refused. It does not block. */
  static String presentTicket(JobID id, IntermediateDataSetID exchange, String refused) {
    Job job = JOBS.get(id);
    Optional<String> own = job.coflows.get(exchange).ticket().exceptionally(failure -> Optional.empty()).getNow(Optional.empty());
    String standing = job.master.standingTicket;
    if (standing.equals(refused)) {
      job.master.calls.execute(job.master::renewStandingTicket);
    }
    return own.orElse(standing);
  }

  private Coflow begin(JobID id, Job job, IntermediateDataSetID exchange, String recurring) {
    Coflow coflow = new Coflow(agent, "flink/" + id + "/" + exchange, recurring, urgency, why -> cancel(id, job, why));
    calls.execute(coflow);
    return coflow;
  }

  private static void cancel(JobID id, Job job, String why) {
    LOG.warn("Cancelling job {}, because {}", id, why);
    job.gateway.cancel(Agent.RESTART); // If this fails, the coflow's next look repeats it.
  }

  /** Flink gives a shuffle master no public way to stop a job. */
  @Override
  public void registerJob(JobShuffleContext context) {
    super.registerJob(context);
    calls.execute(this::renewStandingTicket);
    try {
      Field gateway = context.getClass().getDeclaredField("jobMasterGateway");
      gateway.setAccessible(true);
      Job job = JOBS.computeIfAbsent(context.getJobId(), id -> new Job());
      job.gateway = (JobMasterGateway) gateway.get(context);
      job.master = this;
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("shufflefair: the connector does not fit this release of Flink", e);
    }
  }

  private void renewStandingTicket() {
    if (!renewing.compareAndSet(false, true)) {
      return;
    }
    try {
      standingTicket = agent.call("/v1/hello", Map.of()).get("standing_ticket").asText();
    } catch (Agent.Refusal refusal) {
      LOG.debug("The last standing ticket stays in use", refusal);
    } finally {
      renewing.set(false);
    }
  }

  /** A recovered partition would carry a cancelled coflow's ticket. */
  @Override
  public boolean supportsBatchSnapshot() {
    return false;
  }

  @Override
  public void unregisterJob(JobID id) {
    super.unregisterJob(id);
    Job job = JOBS.remove(id);
    if (job != null) {
      job.coflows.values().forEach(coflow -> calls.execute(() -> coflow.end(job.finished)));
    }
  }

  @Override
  public void close() throws Exception {
    calls.shutdown();
    calls.awaitTermination(Agent.RESTART.toSeconds(), TimeUnit.SECONDS);
    super.close();
  }
}
