package meridian.bench;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Delays by the second in which each request was due. The warm-up's are dropped. */
final class DelaysBySecond {
  private final List<Latencies> seconds;

  DelaysBySecond(int length) {
    seconds = Stream.generate(Latencies::new).limit(length).toList();
  }

  void add(double due, double delay, int count) {
    if (due >= 0) {
      seconds.get((int) due).add(delay, count);
    }
  }

  List<Latencies.Packed> packed() {
    return seconds.stream().map(Latencies::packed).toList();
  }

  void add(List<Latencies.Packed> other) {
    for (int i = 0; i < seconds.size(); i++) {
      seconds.get(i).add(other.get(i));
    }
  }

  Latencies.Summary between(int from, int to) {
    return during(IntStream.range(from, Math.min(to, seconds.size())));
  }

  Latencies.Summary during(IntStream some) {
    var sum = new Latencies();
    some.forEach(second -> sum.add(seconds.get(second)));
    return sum.summary();
  }
}
