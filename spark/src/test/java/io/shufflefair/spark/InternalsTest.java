package io.shufflefair.spark;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InternalsTest {
  @ParameterizedTest
  @ValueSource(strings = {"3.5.0", "3.5.10", "4.0.1", "4.3.0-vendor.1", "3.50.0", "4.4.0", "4.10.0", "5.0.0"})
  void acceptsLaterVersionsThatFit(String version) throws Unfit {
    new Internals(version);
  }

  @ParameterizedTest
  @ValueSource(strings = {"2.4.8", "3.0.0", "3.4.4"})
  void refusesEarlierOnesByName(String version) {
    String message = assertThrows(CannotStart.class, () -> new Internals(version)).getMessage();
    assertTrue(message.contains("Spark " + version + " is not supported"), message);
  }

  @Test
  void runsNothingUnscheduledOnAHostThatEncrypts() {
    Unfit unfit = new Unfit("it lacks a field");
    assertTrue(unfit.warning(false).contains("unscheduled, because it lacks a field"));
    String message = assertThrows(CannotStart.class, () -> unfit.warning(true)).getMessage();
    assertTrue(message.contains("encrypt_payload"), message);
  }

  @Test
  void findsAMethodThatAStandInDoesNotPassOn() {
    class Partial extends java.io.StringWriter {}
    assertThrows(NoSuchMethodException.class, () -> Linkage.checkOverrides(Partial.class));
  }
}
