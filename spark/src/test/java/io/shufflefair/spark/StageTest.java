package io.shufflefair.spark;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.concurrent.TimeUnit;
import org.apache.spark.TaskContext$;
import org.junit.jupiter.api.Test;

class StageTest {
  /** QC6. A coflow that is idle for ten minutes fails. */
  @Test
  void aTaskThatOnlyComputesLetsItsCoflowGo() {
    Stage stage = new Stage(new Executor(), TaskContext$.MODULE$.empty());
    stage.fetching(TaskContext$.MODULE$.empty());
    assertTrue(stage.usesItsCoflow(Clock.ms() + TimeUnit.MINUTES.toMillis(1)));
    assertFalse(stage.usesItsCoflow(Clock.ms() + TimeUnit.MINUTES.toMillis(8)));
  }

  /** ZE10. */
  @Test
  void aBlockThatArrivesIsAUse() throws InterruptedException {
    Stage stage = new Stage(new Executor(), TaskContext$.MODULE$.empty());
    stage.fetching(TaskContext$.MODULE$.empty());
    long lapsesBy = Clock.ms() + Coflows.IDLE_MS / 2;
    assertFalse(stage.usesItsCoflow(lapsesBy));
    Thread.sleep(5);
    stage.blockArrived();
    assertTrue(stage.usesItsCoflow(lapsesBy));
  }
}
