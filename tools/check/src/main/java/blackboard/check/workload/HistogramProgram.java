package blackboard.check.workload;

import blackboard.api.Program;
import blackboard.api.Rules;

/** Changes a few large rows in place, over and over, so that their patches far outweigh them. */
public record HistogramProgram(boolean inRuns) implements Program {
  static final int ROWS = 8;
  static final int BINS = 64;

  /** Adds an amount to one bin of a row, and then to so many more in the rows after it. */
  public record Sample(long row, int bin, long amount, int hops) {}

  public record Counts(long row, long[] bins) {}

  @Override
  public void define(Rules rules) {
    if (inRuns) {
      rules.inRuns();
    }
    var keys = rules.ranged(ROWS);
    var samples = rules.bag(Sample.class, keys, Sample::row);
    var counts = rules.table(Counts.class, keys, Counts::row);
    rules
        .rule("count", samples)
        .with(counts.slot())
        .fire((sample, row, out) -> {
          if (!row.exists()) {
            row.set(new Counts(sample.row(), new long[BINS]));
          }
          var bins = row.inPlace().longs(Counts::bins);
          bins.set(sample.bin(), bins.get(sample.bin()) + sample.amount());
          if (sample.hops() > 0) {
            long next = (sample.row() + 3) % ROWS;
            int bin = (sample.bin() + 1) % BINS;
            out.emit(samples, new Sample(next, bin, sample.amount(), sample.hops() - 1));
          }
        });
  }
}
