package meridian.index.release;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A copy races a feed, which writes each fact to the car and, some steps later, to the profile. */
class SharedTrafficTest {
  private static final class Race implements SharedTraffic.Facts<Integer, Integer> {
    final Map<Integer, Integer> car = new HashMap<>(Map.of(0, 1, 1, 2, 2, 3));
    final Map<Integer, Integer> profile = new HashMap<>();
    final Map<Integer, Optional<Integer>> onTheWay = new HashMap<>();
    final Random random;
    final int mostSteps;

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
          Optional<Integer> fact = Optional.of(random.nextInt(4)).filter(it -> it > 0);
          put(car, key, fact);
          onTheWay.put(key, fact);
        }
      }
    }

    static void put(Map<Integer, Integer> facts, int key, Optional<Integer> fact) {
      fact.ifPresentOrElse(it -> facts.put(key, it), () -> facts.remove(key));
    }

    @Override
    public Map<Integer, Integer> cars() {
      feed();
      return Map.copyOf(car);
    }

    @Override
    public Map<Integer, Integer> own(Set<Integer> keys) {
      feed();
      return Map.copyOf(profile);
    }

    @Override
    public void write(Map<Integer, Optional<Integer>> facts) {
      feed();
      facts.forEach((key, fact) -> put(profile, key, fact));
    }
  }

  @Test
  void bothEndAlikeWhateverTheOrder() {
    for (int seed = 0; seed < 50_000; seed++) {
      var race = new Race(seed);
      SharedTraffic.settle(race, (_, _) -> false);
      race.onTheWay.forEach((key, fact) -> Race.put(race.profile, key, fact));
      assertThat(race.profile).as("seed %d", seed).isEqualTo(race.car);
    }
  }
}
