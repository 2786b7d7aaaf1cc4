package io.shufflefair.spark;

import com.codahale.metrics.Counter;
import com.codahale.metrics.MetricRegistry;
import io.shufflefair.spark.Failure.Reason;
import io.shufflefair.spark.Failure.Remedy;
import java.util.HashMap;
import java.util.Map;

/** The plugin's counters. An executor has its own, and the driver has their sums. */
final class Metrics {
  final Counter tunnelledBytes;
  final Counter inPlaceBytes;
  final Counter unregisteredBytes;
  final Counter bypassedBytes;
  final Counter brokenTunnels;
  final Counter connections;
  final Counter handOvers;
  private final MetricRegistry registry;
  private final Map<String, Long> reported = new HashMap<>();

  Metrics(MetricRegistry registry) {
    this.registry = registry;
    tunnelledBytes = registry.counter("tunnelledBytes");
    inPlaceBytes = registry.counter("inPlaceBytes");
    unregisteredBytes = registry.counter("unregisteredBytes");
    bypassedBytes = registry.counter("bypassedBytes");
    brokenTunnels = registry.counter("brokenTunnels");
    connections = registry.counter("connections");
    handOvers = registry.counter("handOvers");
    // Spark publishes only the counters that exist at start-up.
    for (Reason reason : Reason.values()) {
      waitMs(reason);
      if (reason.remedy == Remedy.BY_SETTING) {
        fallbacks(reason);
      }
    }
  }

  Counter waitMs(Reason reason) {
    return registry.counter("waitMs." + reason.code());
  }

  Counter fallbacks(Reason reason) {
    return registry.counter("fallbacks." + reason.code());
  }

  /** Returns how much each counter has grown since the last call. */
  synchronized HashMap<String, Long> growth() {
    HashMap<String, Long> growth = new HashMap<>();
    for (Map.Entry<String, Counter> counter : registry.getCounters().entrySet()) {
      long count = counter.getValue().getCount();
      long before = reported.getOrDefault(counter.getKey(), 0L);
      if (count != before) {
        growth.put(counter.getKey(), count - before);
        reported.put(counter.getKey(), count);
      }
    }
    return growth;
  }

  void add(Map<?, ?> growth) {
    growth.forEach((name, more) -> registry.counter((String) name).inc((Long) more));
  }
}
