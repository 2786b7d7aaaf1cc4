package io.shufflefair.spark;

import java.lang.reflect.Method;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.apache.spark.Dependency;
import org.apache.spark.SparkContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.scheduler.ActiveJob;
import org.apache.spark.scheduler.DAGScheduler;

/**
 * Finds the SQL session behind a job that runs a DataFrame as an RDD. Spark copies no settings into
 * such a job's properties, but leaves them in the RDD that the DataFrame has become.
 */
final class Sessions {
  private static final String FROM_SQL = "org.apache.spark.sql.execution.SQLExecutionRDD";

  /** The scheduler's maps have no lock, so a look-up can miss while one grows. */
  private static final int LOOKS = 3;

  private Sessions() {}

  /** Returns that session's settings. They are empty if there is none, or the stage has ended. */
  static UnaryOperator<String> settingsOf(SparkContext spark, int stage) throws ReflectiveOperationException {
    RDD<?> last = null;
    for (int look = 0; look < LOOKS && last == null; look++) {
      last = lastRddOfJob(spark.dagScheduler(), stage);
    }
    RDD<?> fromSql = last == null ? null : nearestFromSql(last);
    if (fromSql == null) {
      return key -> null;
    }
    Method getter = fromSql.getClass().getDeclaredMethod("sqlConfigs");
    getter.setAccessible(true);
    @SuppressWarnings("unchecked")
    scala.collection.Map<String, String> settings = (scala.collection.Map<String, String>) getter.invoke(fromSql);
    return key -> settings.contains(key) ? settings.apply(key) : null;
  }

  private static RDD<?> lastRddOfJob(DAGScheduler scheduler, int id) {
    scala.Option<org.apache.spark.scheduler.Stage> stage = scheduler.stageIdToStage().get(id);
    if (stage.isEmpty()) {
      return null;
    }
    scala.Option<ActiveJob> job = scheduler.jobIdToActiveJob().get(stage.get().firstJobId());
    return (job.isEmpty() ? stage.get() : job.get().finalStage()).rdd();
  }

  private static RDD<?> nearestFromSql(RDD<?> last) throws ReflectiveOperationException {
    Method dependencies = RDD.class.getMethod("dependencies"); // Its type differs between the versions of Scala.
    Set<Integer> seen = new HashSet<>();
    Deque<RDD<?>> next = new ArrayDeque<>();
    for (RDD<?> rdd = last; rdd != null; rdd = next.poll()) {
      if (rdd.getClass().getName().equals(FROM_SQL)) {
        return rdd;
      }
      scala.collection.Iterator<?> parents = ((scala.collection.Iterable<?>) dependencies.invoke(rdd)).iterator();
      while (parents.hasNext()) {
        RDD<?> parent = ((Dependency<?>) parents.next()).rdd();
        if (parent != null && seen.add(parent.id())) {
          next.add(parent);
        }
      }
    }
    return null;
  }
}
