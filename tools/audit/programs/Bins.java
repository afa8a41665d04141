import blackboard.api.Program;
import blackboard.api.Rules;

/** A rule changes large rows in place, and blobs fill the log. */
public class Bins implements Program {
  record Histogram(long id, long[] counts) {}

  record Sample(long id, int from, int to, long add) {}

  record Blob(long id, String text) {}

  @Override
  public void define(Rules rules) {
    var ids = rules.hashed(Long.class);
    var histograms = rules.table(Histogram.class, ids, Histogram::id);
    rules.table(Blob.class, ids, Blob::id);
    rules
        .rule("count", rules.bag(Sample.class, ids, Sample::id))
        .with(histograms.existing(Sample::id))
        .fire((sample, histogram, _) -> {
          var counts = histogram.inPlace().longs(Histogram::counts);
          for (int bin = sample.from(); bin < sample.to(); bin++) {
            counts.set(bin, counts.get(bin) + sample.add());
          }
        });
  }
}
