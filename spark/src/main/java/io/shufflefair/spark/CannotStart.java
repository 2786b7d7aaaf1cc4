package io.shufflefair.spark;

/**
 * Stops a driver or an executor that would otherwise shuffle unscheduled. It has no stack trace.
 */
final class CannotStart extends RuntimeException {
  CannotStart(String why) {
    super("shufflefair: " + why, null, false, false);
  }
}
