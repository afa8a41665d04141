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

  private static final long NANOS_PER_JIFFY = 10_000_000;

  private record Jiffies(long busy, long stolen) {}

  private final Path stat;
  private Jiffies last;

  HostSteal(Path stat) {
    this.stat = stat;
    last = read();
  }

  /**
   * The stolen share of the time that the cores were wanted, since the last call. Each waking of an
   * idle core loses a little, so at least one core counts as wanted.
   */
  int takePercent(long elapsedNanos) {
    Jiffies before = last;
    last = read();
    long stolen = last.stolen - before.stolen;
    long wanted = Math.max(last.busy - before.busy + stolen, elapsedNanos / NANOS_PER_JIFFY);
    return Math.clamp(100 * stolen / Math.max(1, wanted), 0, 100);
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
        return new Jiffies(all[0] + all[1] + all[2] + all[5] + all[6], all[7]);
      }
    } catch (IOException | NumberFormatException _) {
      // Not Linux.
    }
    return new Jiffies(0, 0);
  }
}
