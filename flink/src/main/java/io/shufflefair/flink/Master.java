package io.shufflefair.flink;

import java.net.ConnectException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.apache.flink.api.common.JobID;
import org.apache.flink.api.common.JobStatus;
import org.apache.flink.runtime.io.network.partition.ResultPartitionType;
import org.apache.flink.runtime.jobgraph.IntermediateDataSetID;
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

  /** An exchange is idle for as long as its producers compute. Only a dead JobManager's coflows reach this time-out. */
  private static final long IDLE_MS = Duration.ofHours(24).toMillis();

  /** So many characters of a job's name fit the agent's limit in any script. */
  private static final int MAX_NAME = 50;

  /** Flink makes the listener apart from the master, so they meet here. */
  private static final Map<JobID, Job> JOBS = new ConcurrentHashMap<>();

  private static final class Job {
    final Map<IntermediateDataSetID, Coflow> coflows = new ConcurrentHashMap<>();
    volatile String name = "";
    volatile boolean finished;
  }

  private final Agent agent;
  private final ExecutorService calls = Executors.newCachedThreadPool(new ExecutorThreadFactory("shufflefair"));

  Master(ShuffleMasterContext context, Agent agent) {
    super(context);
    this.agent = agent;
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
    Coflow coflow = known.coflows.computeIfAbsent(partition.getResultId(), exchange -> new Coflow("flink/" + job + "/" + exchange, recurring));
    return stock.thenCombine(
        coflow.admission,
        (descriptor, admitted) ->
            admitted.isEmpty() ? descriptor : Ticketed.describe(descriptor, producer, admitted.get().get("ticket").asText()));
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

  private final class Coflow {
    private final String name;
    private final String job;
    private boolean sent; // An agent that has restarted would take a provisional repeat for a new call.
    private final CompletableFuture<Optional<JsonNode>> admission;

    /** The suffix keeps the name new when a job runs again under its ID. */
    Coflow(String exchange, String job) {
      this.job = job;
      name = exchange + "." + UUID.randomUUID().toString().substring(0, 8);
      admission = CompletableFuture.supplyAsync(this::register, calls);
    }

    /** Flink fails a task whose partitions take 10 s to register, so an exchange that cannot be admitted goes without. */
    private Optional<JsonNode> register() {
      try {
        return Optional.of(Agent.persist(Agent.RESTART, this::registerOnce));
      } catch (Agent.Refusal refusal) {
        if (!refusal.mayPass()) {
          throw new CompletionException(refusal);
        }
        LOG.warn("Exchange {} has no coflow, so its connections are unclaimed: {}", name, refusal.getMessage());
        return Optional.empty();
      } catch (InterruptedException e) {
        throw new CompletionException(e);
      }
    }

    private JsonNode registerOnce() throws Agent.Refusal {
      try {
        return agent.call("/v1/register?entrances=any", Map.of("name", name, "job", job, "idle_ms", IDLE_MS, "provisional", !sent));
      } catch (Agent.Refusal refusal) {
        sent |= !(refusal.getCause() instanceof ConnectException);
        throw refusal;
      }
    }

    /** A job that has finished has read all that it needs of each exchange, whatever broke on the way. */
    void end(boolean finished) {
      Optional<JsonNode> id = admission.exceptionally(failure -> Optional.empty()).join().map(admitted -> admitted.get("id"));
      try {
        Agent.persist(
            Agent.OUTAGE,
            () -> {
              if (id.isEmpty()) { // It may have been queued.
                return agent.call("/v1/cancel", Map.of("name", name, "reason", "it was not admitted in time"));
              }
              return finished
                  ? agent.call("/v1/seal", Map.of("id", id.get(), "received", true, "accept_broken", true, "provisional", true))
                  : agent.call("/v1/cancel", Map.of("id", id.get(), "reason", "the job did not finish"));
            });
      } catch (Agent.Refusal | InterruptedException e) {
        if (id.isPresent()) {
          LOG.warn("Coflow {} could not be ended: {}", name, e.getMessage());
        }
      }
    }
  }
}
