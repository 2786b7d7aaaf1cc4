package io.shufflefair.spark;

import java.util.LinkedHashMap;
import java.util.Map;

/** A map that forgets the entry used longest ago, so that a streaming job can run for ever. */
final class LruMap<K, V> extends LinkedHashMap<K, V> {
  private static final int LIMIT = 4096;

  LruMap() {
    super(16, 0.75f, true);
  }

  @Override
  protected boolean removeEldestEntry(Map.Entry<K, V> eldest) {
    return size() > LIMIT;
  }
}
