package meridian.service;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;

/** What a service's heap holds after a full collection. */
final class LiveHeap {
  private LiveHeap() {}

  static String histogram(Shell.Served service) throws IOException {
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    Process counting =
        new ProcessBuilder(jcmd, "" + service.process().pid(), "GC.class_histogram").start();
    String text = new String(counting.getInputStream().readAllBytes(), UTF_8).strip();
    assertThat(counting.onExit().join().exitValue()).as(text).isZero();
    return text;
  }

  static long liveBytes(String histogram) {
    return Long.parseLong(histogram.substring(histogram.lastIndexOf(' ') + 1));
  }
}
