package io.shufflefair.flink;

import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.Map;
import java.util.WeakHashMap;
import org.apache.flink.api.common.JobID;
import org.apache.flink.api.common.functions.AggregateFunction;
import org.apache.flink.runtime.io.network.NettyShuffleEnvironment;
import org.apache.flink.runtime.io.network.partition.ResultPartition;
import org.apache.flink.runtime.io.network.partition.consumer.SingleInputGate;
import org.apache.flink.runtime.jobgraph.IntermediateDataSetID;
import org.apache.flink.runtime.shuffle.ShuffleEnvironment;
import org.apache.flink.runtime.taskexecutor.GlobalAggregateManager;
import org.apache.flink.runtime.taskmanager.Task;

/**
 * How a TaskManager asks for an exchange's present ticket. Flink gives a shuffle service no call to
 * the JobManager, so this uses a task's own, which runs an aggregate's function there.
 */
final class JobManagers {
  private final Map<Task, GlobalAggregateManager> byTask = new WeakHashMap<>();

  private static final class Question implements AggregateFunction<String, String, String> {
    private static final long serialVersionUID = 1;

    private final JobID job;
    private final IntermediateDataSetID exchange;

    Question(Ticketed producer) {
      job = producer.job;
      exchange = producer.exchange;
    }

    @Override
    public String createAccumulator() {
      return "";
    }

    @Override
    public String add(String refused, String lastAnswer) {
      return Master.presentTicket(job, exchange, refused);
    }

    @Override
    public String getResult(String answer) {
      return answer;
    }

    @Override
    public String merge(String earlier, String later) {
      return later;
    }
  }

  /** Returns an environment that acts as the stock one, and notes each task that is about to read. */
  @SuppressWarnings("unchecked")
  ShuffleEnvironment<ResultPartition, SingleInputGate> notingTasks(NettyShuffleEnvironment stock) {
    InvocationHandler handler =
        (proxy, method, arguments) -> {
          if (method.getName().equals("createInputGates")) {
            note((Task) arguments[1]);
          }
          try {
            return method.invoke(stock, arguments);
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        };
    return (ShuffleEnvironment<ResultPartition, SingleInputGate>)
        Proxy.newProxyInstance(ShuffleEnvironment.class.getClassLoader(), new Class<?>[] {ShuffleEnvironment.class}, handler);
  }

  private synchronized void note(Task task) {
    try {
      Field manager = Task.class.getDeclaredField("aggregateManager");
      manager.setAccessible(true);
      byTask.put(task, (GlobalAggregateManager) manager.get(task));
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("shufflefair: the connector does not fit this release of Flink", e);
    }
  }

  /** {@code refused} is the last answer if an agent has refused that, and otherwise empty. */
  String ticketFor(Ticketed producer, String refused) throws IOException {
    return managerOf(producer.job).updateGlobalAggregate("shufflefair", refused, new Question(producer));
  }

  /** A task that has been stopped may be that of an earlier JobManager. */
  private synchronized GlobalAggregateManager managerOf(JobID job) throws IOException {
    return byTask.entrySet().stream()
        .filter(entry -> isRunning(entry.getKey(), job))
        .map(Map.Entry::getValue)
        .findAny()
        .orElseThrow(() -> new IOException("shufflefair: no task of job " + job + " runs here any more"));
  }

  private static boolean isRunning(Task task, JobID job) {
    return task.getJobID().equals(job) && !task.isCanceledOrFailed() && !task.getExecutionState().isTerminal();
  }
}
