package blackboard.node.process;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;

/** Reads the time for which a virtual machine's host has kept its cores waiting, from Linux. */
final class HostSteal {
  static final Path STAT = Path.of("/proc/stat");

  private record Jiffies(long all, long stolen) {}

  private final Path stat;
  private Jiffies last;

  HostSteal(Path stat) {
    this.stat = stat;
    last = read();
  }

  /**
   * The stolen share of all the cores' time, since the last call. Each waking of an idle core loses
   * a little, so its share of the busy time would be large on any machine with little to do.
   */
  int takePercent() {
    Jiffies before = last;
    last = read();
    long stolen = last.stolen - before.stolen;
    return Math.clamp(100 * stolen / Math.max(1, last.all - before.all), 0, 100);
  }

  private Jiffies read() {
    try (BufferedReader lines = Files.newBufferedReader(stat)) {
      // user, nice, system, idle, iowait, irq, softirq, steal
      long[] all =
          Arrays.stream(Objects.requireNonNullElse(lines.readLine(), "").split(" +", -1))
              .skip(1)
              .limit(8)
              .mapToLong(Long::parseLong)
              .toArray();
      if (all.length == 8) {
        return new Jiffies(Arrays.stream(all).sum(), all[7]);
      }
    } catch (IOException | NumberFormatException _) {
      // Not Linux.
    }
    return new Jiffies(0, 0);
  }
}
