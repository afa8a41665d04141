package meridian.index.release;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import meridian.index.traffic.EdgeCopies.Row;
import meridian.rules.Stamp;
import org.junit.jupiter.api.Test;

/** A copy races a feed, which writes each fact to the car and, some steps later, to the profile. */
class SharedTrafficTest {
  private static final class Race implements SharedTraffic.EdgeFacts<Integer> {
    final Map<Integer, Row> car = new HashMap<>(Map.of(0, row(1, 0), 1, row(2, 0), 2, row(3, 1)));
    final Map<Integer, Row> profile = new HashMap<>();
    final Map<Integer, Optional<Row>> onTheWay = new HashMap<>();
    final Random random;
    final int mostSteps;
    int now = 1;

    Race(int seed) {
      random = new Random(seed);
      mostSteps = 1 + random.nextInt(30);
    }

    void feed() {
      for (int steps = random.nextInt(mostSteps + 1); steps > 0; steps--) {
        int key = random.nextInt(4);
        if (onTheWay.containsKey(key)) {
          put(profile, key, onTheWay.remove(key));
        } else {
          Optional<Row> fact =
              Optional.of(random.nextInt(4))
                  .filter(it -> it > 0)
                  .map(it -> row(it, random.nextBoolean() ? 0 : ++now));
          put(car, key, fact);
          onTheWay.put(key, fact);
        }
      }
    }

    static Row row(int weight, long observed) {
      return new Row(0, 0, weight, new Stamp(0, observed));
    }

    /** As a cell does, it ignores an older measurement, and remembers the newest one's time. */
    static Row after(Row old, Row next) {
      long known = old.stamp().observedMillis();
      long given = next.stamp().observedMillis();
      return given != 0 && given < known ? old : row(next.weight(), Math.max(known, given));
    }

    static List<Integer> weights(Map<Integer, Row> facts) {
      return IntStream.range(0, 4)
          .mapToObj(key -> facts.getOrDefault(key, row(0, 0)).weight())
          .toList();
    }

    static void put(Map<Integer, Row> facts, int key, Optional<Row> fact) {
      fact.ifPresentOrElse(it -> facts.merge(key, it, Race::after), () -> facts.remove(key));
    }

    @Override
    public Map<Integer, Row> cars() {
      feed();
      return Map.copyOf(car);
    }

    @Override
    public Map<Integer, Row> own(Set<Integer> keys) {
      feed();
      return Map.copyOf(profile);
    }

    @Override
    public void write(Map<Integer, Optional<Row>> facts) {
      feed();
      facts.forEach((key, fact) -> put(profile, key, fact));
    }
  }

  @Test
  void bothEndAlikeWhateverTheOrder() {
    for (int seed = 0; seed < 50_000; seed++) {
      var race = new Race(seed);
      SharedTraffic.settle(
          race, (cars, own) -> cars.stamp().observedMillis() > own.stamp().observedMillis());
      race.onTheWay.forEach((key, fact) -> Race.put(race.profile, key, fact));
      assertThat(Race.weights(race.profile)).as("seed %d", seed).isEqualTo(Race.weights(race.car));
    }
  }
}
