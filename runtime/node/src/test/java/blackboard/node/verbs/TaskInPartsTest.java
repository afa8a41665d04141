package blackboard.node.verbs;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.InPlace;
import blackboard.api.Part;
import blackboard.api.Program;
import blackboard.api.ReadOnlyInts;
import blackboard.api.Rules;
import blackboard.client.Deployment;
import blackboard.client.Match;
import blackboard.client.Space;
import blackboard.node.Embedded;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A node's own threads help a task that reads and changes several rows in place. */
class TaskInPartsTest {
  private static final int ROWS = 4;
  private static final int LENGTH = 20_000;

  record Series(long key, long row, int[] values) {}

  record Step(long key) {}

  /** Adds the sum of the next row to every third value of each. */
  public static class Sums implements Program {
    @Override
    public void define(Rules rules) {
      var keys = rules.hashed(Long.class);
      rules
          .rule("step", rules.bag(Step.class, keys, Step::key))
          .with(rules.table(Series.class, keys, Series::key, Series::row).rows())
          .fire((_, rows, out) -> {
            List<InPlace.Ints> stored = new ArrayList<>();
            List<Part> parts = new ArrayList<>();
            int[][] sums = new int[ROWS][1];
            for (int row = 0; row < ROWS; row++) {
              stored.add(rows.inPlace(row).ints(Series::values));
              ReadOnlyInts values = ReadOnlyInts.of(stored.getLast());
              int[] sum = sums[row];
              parts.add(() -> {
                for (int at = 0; at < values.length(); at++) {
                  sum[0] += values.get(at);
                }
              });
            }
            out.inParts(parts);
            for (int row = 0; row < ROWS; row++) {
              for (int at = 0; at < LENGTH; at += 3) {
                stored.get(row).add(at, 1, sums[(row + 1) % ROWS][0]);
              }
            }
          });
    }
  }

  @Test
  void theRowsEndAsOnOneThread() {
    int[][] model = new int[ROWS][LENGTH];
    try (Embedded node = Embedded.start()) {
      Space space = node.deploy("sums", new Sums(), Deployment.withPartitions(1));
      for (int row = 0; row < ROWS; row++) {
        model[row][1] = row + 1;
        space.write(new Series(0, row, model[row]));
      }
      for (int step = 0; step < 40; step++) {
        space.write(new Step(0));
        int[] sums = Arrays.stream(model).mapToInt(row -> Arrays.stream(row).sum()).toArray();
        for (int row = 0; row < ROWS; row++) {
          for (int at = 0; at < LENGTH; at += 3) {
            model[row][at] += sums[(row + 1) % ROWS];
          }
        }
      }
      assertThat(space.await(Duration.ofMinutes(2)).parked()).isZero();
      assertThat(space.readAll(Match.of(Series.class)))
          .hasSize(ROWS)
          .allMatch(series -> Arrays.equals(series.values, model[(int) series.row]));
    }
  }
}
