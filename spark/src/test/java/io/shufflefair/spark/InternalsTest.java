package io.shufflefair.spark;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InternalsTest {
  @ParameterizedTest
  @ValueSource(strings = {"3.5.0", "3.5.10", "4.0.1", "4.3.0-vendor.1"})
  void acceptsSupportedVersions(String version) {
    new Internals(version);
  }

  @ParameterizedTest
  @ValueSource(strings = {"3.4.4", "3.50.0", "4.4.0", "4.10.0", "5.0.0"})
  void refusesOthersByName(String version) {
    String message = assertThrows(CannotStart.class, () -> new Internals(version)).getMessage();
    assertTrue(message.contains("Spark " + version + " is not supported"), message);
  }
}
