package blackboard.check;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** For each promise, how many facts were checked and the first few that broke it. */
public final class Verdict {
  private static final int KEPT_VIOLATIONS = 5;

  private final long[] checked = new long[Promise.values().length];
  private final Map<Promise, List<String>> violations = new EnumMap<>(Promise.class);

  /** Counts one fact, and returns whether it holds. */
  public boolean check(Promise promise, boolean holds, Supplier<String> otherwise) {
    checked[promise.number() - 1]++;
    if (!holds) {
      List<String> kept = violations.computeIfAbsent(promise, _ -> new ArrayList<>());
      if (kept.size() < KEPT_VIOLATIONS) {
        kept.add(otherwise.get());
      }
    }
    return holds;
  }

  public void add(Verdict other) {
    for (Promise promise : Promise.values()) {
      List<String> broken = other.violations(promise);
      broken.forEach(violation -> check(promise, false, () -> violation));
      checked[promise.number() - 1] += other.checked(promise) - broken.size();
    }
  }

  public boolean passed() {
    return violations.isEmpty();
  }

  public long checked(Promise promise) {
    return checked[promise.number() - 1];
  }

  public List<String> violations(Promise promise) {
    return violations.getOrDefault(promise, List.of());
  }

  /** One line for each promise, each followed by its violations. */
  @Override
  public String toString() {
    StringBuilder text = new StringBuilder();
    for (Promise promise : Promise.values()) {
      String result =
          violations.containsKey(promise) ? "BROKEN" : checked(promise) > 0 ? "held" : "untested";
      text.append(
          "promise %d  %-8s %,12d checks  %s\n"
              .formatted(promise.number(), result, checked(promise), promise.words()));
      violations(promise).forEach(line -> text.append("    ").append(line).append('\n'));
    }
    return text.toString();
  }
}
