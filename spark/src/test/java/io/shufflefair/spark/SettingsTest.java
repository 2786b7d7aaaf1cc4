package io.shufflefair.spark;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.Paths;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SettingsTest {
  private static final String TOKEN = "sf_ABCDEFGHIJKLMNOPQRSTUVWXYZ234567ABCDEFGH";

  @TempDir Path directory;

  @Test
  void aTokenFileFromWindowsIsOrdinary() throws IOException {
    assertEquals(TOKEN, Settings.follow(file(("\uFEFF" + TOKEN + "\r\n").getBytes(UTF_8))).get());
  }

  @Test
  void otherContentGetsACauseThatHidesTheToken() throws IOException {
    refuse(file(new byte[0]), "is empty");
    refuse(file(("# etl\n" + TOKEN).getBytes(UTF_8)), "several lines");
    refuse(file(TOKEN.getBytes(UTF_16)), "UTF-8");
    refuse(Paths.get(TOKEN), "must name a file");
  }

  private Path file(byte[] content) throws IOException {
    return Files.write(directory.resolve("token"), content);
  }

  private static void refuse(Path file, String cause) {
    String message = assertThrows(IOException.class, () -> Settings.follow(file)).toString();
    assertTrue(message.contains(cause) && !message.contains(TOKEN), message);
  }
}
