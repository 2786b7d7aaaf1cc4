package io.shufflefair.spark;

import java.util.Arrays;
import java.util.function.UnaryOperator;

/**
 * Whose work a stage is. Spark SQL copies a session's {@code spark.*} settings into the properties
 * of its jobs, so a server that many users share can tell their stages apart.
 */
final class Origin {
  /** Each is empty if the job does not say. */
  final String tenant;

  final String user;
  final String query;
  final String urgency;

  Origin(String[] words) {
    tenant = words[0];
    user = words[1];
    query = words[2];
    urgency = words[3];
  }

  static Origin of(UnaryOperator<String> property) {
    return new Origin(
        new String[] {
          first(property, Settings.TENANT),
          first(property, Settings.USER, "kyuubi.session.user"),
          first(property, "spark.sql.execution.id"),
          first(property, Settings.URGENCY)
        });
  }

  /** Returns this origin, with another's words wherever it does not say. */
  Origin or(Origin other) {
    String[] words = words();
    String[] others = other.words();
    Arrays.setAll(words, i -> words[i].isEmpty() ? others[i] : words[i]);
    return new Origin(words);
  }

  /** Returns what the constructor takes, for a message to the driver. */
  String[] words() {
    return new String[] {tenant, user, query, urgency};
  }

  private static String first(UnaryOperator<String> property, String... keys) {
    for (String key : keys) {
      String value = property.apply(key);
      if (value != null) {
        return value;
      }
    }
    return "";
  }
}
