import blackboard.api.*;
import blackboard.client.*;
import java.util.*;
import java.util.stream.*;

public class MirrorHeap {
  public static class Hall implements Program {
    public enum State {
      FREE,
      SOLD
    }

    public record Show(long id, Map<String, State> seats, byte[] poster) {}

    public void define(Rules rules) {
      rules.table(Show.class, rules.hashed(Long.class), Show::id);
    }
  }

  static final int SHOWS = 8000;
  static final long BUDGET = 16 << 20;

  static long live() {
    System.gc();
    System.gc();
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }

  /** A service whose heap is eight times the mirror's budget. */
  public static class Service {
    public static void main(String[] args) {
      Mirror mirror =
          Blackboard.connect(args[0]).space("hall").mirror(BUDGET, List.of(Hall.Show.class));
      for (int id = 0; id < SHOWS; id++) read(mirror, id);
      System.exit(0);
    }
  }

  static void read(Mirror mirror, int id) {
    mirror
        .latest()
        .compute(
            view -> {
              if (id % 20 == 0)
                view.prefetch(Hall.Show.class, LongStream.range(id, id + 20).toArray());
              return view.get(Hall.Show.class, id).id();
            })
        .join();
  }

  public static void main(String[] args) {
    Lab.judge(
        300,
        () -> {
          Blackboard cluster = Lab.cluster(1);
          cluster.deploy("hall", Hall.class, Deployment.withPartitions(2));
          Space hall = cluster.space("hall");
          // The control's rows have as many stored bytes, in one array.
          Map<String, Hall.State> seats =
              IntStream.range(0, Lab.CONTROL ? 0 : 300)
                  .boxed()
                  .collect(
                      Collectors.toMap(
                          i -> (char) ('A' + i / 20) + "" + (i % 20 + 1), _ -> Hall.State.FREE));
          for (int from = 0; from < SHOWS; from += 500) {
            hall.write(
                IntStream.range(from, from + 500)
                    .mapToObj(id -> new Hall.Show(id, seats, new byte[Lab.CONTROL ? 1400 : 0]))
                    .toList());
          }
          long before = live();
          Mirror mirror = hall.mirror(BUDGET, List.of(Hall.Show.class));
          for (int id = 0; id < SHOWS; id++) read(mirror, id);
          long held = live() - before;
          Lab.say(
              "budget %d MiB; sizeBytes() says %d MiB; the live heap grew by %d MiB"
                  .formatted(BUDGET >> 20, mirror.sizeBytes() >> 20, held >> 20));
          ProcessBuilder service =
              Lab.jvm("128m", Service.class, Lab.everyone)
                  .redirectOutput(ProcessBuilder.Redirect.INHERIT);
          service.command().add(1, "-XX:+ExitOnOutOfMemoryError");
          Process process = Lab.spawn(service);
          Lab.say(
              "a service with a heap of 128 MiB "
                  + (process.waitFor(Lab.seconds(60))
                      ? "exited with " + process.exitValue()
                      : "did not end in 60 s"));
          return held > 3 * BUDGET;
        });
  }
}
