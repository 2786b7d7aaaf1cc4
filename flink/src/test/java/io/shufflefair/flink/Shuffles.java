package io.shufflefair.flink;

import java.io.BufferedReader;
import java.io.File;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.SplittableRandom;
import java.util.zip.CRC32;
import org.apache.flink.api.common.RuntimeExecutionMode;
import org.apache.flink.api.common.accumulators.LongCounter;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.functions.RichMapFunction;
import org.apache.flink.configuration.GlobalConfiguration;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.util.ExceptionUtils;

/** For each line "MEGABYTES [fail|held|skewed]", shuffles so much, and prints a checksum of all that arrived. It knows nothing of the connector. */
public final class Shuffles {
  private Shuffles() {}

  private static final int PARALLELISM = 3;

  /** Its tasks wait for each other, so each has a slot of its own. Otherwise one host could run them all, with no network. */
  private abstract static class Spread<I, O> extends RichMapFunction<I, O> {
    @Override
    public void open(OpenContext context) throws Exception {
      File started = new File(System.getProperty("java.io.tmpdir"), getRuntimeContext().getJobInfo().getJobId() + getClass().getName());
      Files.createDirectories(started.toPath().resolve("task" + getRuntimeContext().getTaskInfo().getIndexOfThisSubtask()));
      while (started.list().length < PARALLELISM) {
        Thread.sleep(10);
      }
    }

    /** Notes this task in a directory, and waits for as long as that exists. */
    void waitIn(String name) throws InterruptedException {
      File directory = new File(System.getProperty("java.io.tmpdir"), name);
      new File(directory, "task" + getRuntimeContext().getTaskInfo().getIndexOfThisSubtask()).mkdir();
      while (directory.exists()) {
        Thread.sleep(10);
      }
    }
  }

  private static final class Generate extends Spread<Long, byte[]> {
    @Override
    public void open(OpenContext context) throws Exception {
      super.open(context);
      waitIn("producing");
    }

    @Override
    public byte[] map(Long seed) {
      byte[] record = new byte[1000];
      new SplittableRandom(seed).nextBytes(record);
      return record;
    }
  }

  private static final class Check extends Spread<byte[], Integer> {
    private final LongCounter sum = new LongCounter();
    private final boolean fails;
    private int seen;

    Check(boolean fails) {
      this.fails = fails;
    }

    @Override
    public void open(OpenContext context) throws Exception {
      super.open(context);
      getRuntimeContext().addAccumulator("sum", sum);
    }

    @Override
    public Integer map(byte[] record) {
      if (fails && ++seen == 1000) {
        throw new IllegalStateException("the job was told to fail");
      }
      CRC32 checksum = new CRC32();
      checksum.update(record);
      sum.add(checksum.getValue() * (1 + getRuntimeContext().getTaskInfo().getIndexOfThisSubtask()));
      return record.length;
    }

    @Override
    public void close() throws Exception {
      waitIn("held");
    }
  }

  public static void main(String[] arguments) throws Exception {
    BufferedReader orders = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
    for (String order; (order = orders.readLine()) != null; ) {
      StreamExecutionEnvironment flink =
          StreamExecutionEnvironment.createRemoteEnvironment(arguments[0], 8081, GlobalConfiguration.loadConfiguration());
      flink.setRuntimeMode(RuntimeExecutionMode.BATCH).setParallelism(PARALLELISM);
      boolean skewed = order.endsWith("skewed");
      flink
          .fromSequence(1, 1000 * Long.parseLong(order.split(" ")[0]))
          .map(new Generate())
          .keyBy(record -> skewed && Math.floorMod(record[2], 10) < 7 ? 0 : record[0] * 256 + record[1])
          .map(new Check(order.endsWith("fail")));
      try {
        System.out.println("RESULT " + flink.execute("nightly").getAllAccumulatorResults());
      } catch (Exception e) {
        System.out.println("RESULT failed: " + ExceptionUtils.stringifyException(e).replace('\n', ' '));
      }
    }
  }
}
