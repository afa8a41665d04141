package blackboard.node.data;

import static java.util.stream.Collectors.toMap;

import blackboard.client.AsyncSpace;
import blackboard.client.Stats;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A space's figures, summed over the partitions that answered. They are for watching, and do not
 * come from one snapshot.
 *
 * @param tuples by type
 */
public record SpaceFigures(
    long version,
    long sizeBytes,
    long backlog,
    long oldestWaitMs,
    long parked,
    long inDoubt,
    Map<String, Long> tuples,
    List<RuleFigures> rules,
    List<HotKey> hotKeys,
    List<PartitionFigures> partitions) {
  private static final int HOT_KEYS = 10;

  /**
   * One rule.
   *
   * @param fired the tasks that the partitions that answered have ever committed
   * @param backlog tasks that can fire
   * @param blocked triggers that wait for something
   * @param retriedInVain how often a waiting trigger was tried again and could not fire
   * @param advice what to do if that is most of its work, or else empty
   */
  public record RuleFigures(
      String name,
      long fired,
      long backlog,
      long blocked,
      long retriedInVain,
      String advice,
      List<String> emits) {
    private static final long FEW_RETRIES = 1000;
    private static final long FEW_RETRIES_PER_TASK = 10;

    static RuleFigures of(
        String name, long fired, long backlog, long blocked, long inVain, List<String> emits) {
      String advice =
          inVain <= Math.max(FEW_RETRIES, FEW_RETRIES_PER_TASK * fired)
              ? ""
              : ("The guard of '%s' was retried in vain %d times, for %d tasks that fired. Key its"
                      + " trigger like the input that it waits for, and compare one field of each.")
                  .formatted(name, inVain, fired);
      return new RuleFigures(name, fired, backlog, blocked, inVain, advice, emits);
    }

    RuleFigures plus(RuleFigures other) {
      List<String> both =
          Stream.concat(emits.stream(), other.emits.stream()).distinct().sorted().toList();
      return of(
          name,
          fired + other.fired,
          backlog + other.backlog,
          blocked + other.blocked,
          retriedInVain + other.retriedInVain,
          both);
    }
  }

  /** A key and its share of its partition's recent tasks. */
  public record HotKey(String type, String key, int partition, double share) {}

  /**
   * One partition. If it did not answer, {@code waitsFor} says why and the figures are zero.
   *
   * @param firedByRule for the rules that have fired
   */
  public record PartitionFigures(
      int partition,
      boolean answered,
      long term,
      int stage,
      long sizeBytes,
      long busyNanos,
      long fired,
      Map<String, Long> firedByRule,
      long backlog,
      String waitsFor) {}

  public static CompletableFuture<SpaceFigures> gather(AsyncSpace space) {
    return gather(IntStream.range(0, space.spec().partitions()).boxed().toList(), space::stats);
  }

  public static CompletableFuture<SpaceFigures> gather(
      List<Integer> partitions, Function<Integer, CompletableFuture<Stats>> ask) {
    List<CompletableFuture<Stats>> calls = partitions.stream().map(ask).toList();
    return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
        .handle((_, _) -> sum(partitions, calls));
  }

  private static SpaceFigures sum(List<Integer> numbers, List<CompletableFuture<Stats>> calls) {
    List<Stats> answers = new ArrayList<>();
    List<PartitionFigures> partitions = new ArrayList<>();
    Map<String, Long> tuples = new LinkedHashMap<>();
    Map<String, RuleFigures> rules = new LinkedHashMap<>();
    // By tasks, or the only key of an idle partition would outrank a really hot one.
    Map<HotKey, Double> tasksByKey = new LinkedHashMap<>();
    for (int i = 0; i < calls.size(); i++) {
      int number = numbers.get(i);
      if (calls.get(i).isCompletedExceptionally()) {
        String why = String.valueOf(calls.get(i).exceptionNow().getMessage());
        partitions.add(new PartitionFigures(number, false, 0, 0, 0, 0, 0, Map.of(), 0, why));
        continue;
      }
      Stats stats = calls.get(i).join();
      answers.add(stats);
      long fired = stats.fired();
      partitions.add(
          new PartitionFigures(
              number,
              true,
              stats.term(),
              stats.stage(),
              stats.sizeBytes(),
              stats.busyNanos(),
              fired,
              stats.rules().stream()
                  .filter(rule -> rule.fired() > 0)
                  .collect(toMap(Stats.RuleStats::rule, Stats.RuleStats::fired)),
              stats.backlog(),
              stats.waitsFor()));
      stats.types().forEach(type -> tuples.merge(type.type(), type.tuples(), Long::sum));
      for (Stats.RuleStats rule : stats.rules()) {
        rules.merge(
            rule.rule(),
            RuleFigures.of(
                rule.rule(),
                rule.fired(),
                rule.backlog(),
                rule.blocked(),
                rule.retriedInVain(),
                rule.emits()),
            RuleFigures::plus);
      }
      for (Stats.HotKey hot : stats.hotKeys()) {
        tasksByKey.put(new HotKey(hot.type(), hot.key(), number, hot.share()), hot.share() * fired);
      }
    }
    return new SpaceFigures(
        answers.stream().mapToLong(Stats::version).max().orElse(0),
        answers.stream().mapToLong(Stats::sizeBytes).sum(),
        answers.stream().mapToLong(Stats::backlog).sum(),
        answers.stream().mapToLong(Stats::oldestWaitMillis).max().orElse(0),
        answers.stream().mapToLong(Stats::parked).sum(),
        answers.stream().mapToLong(Stats::inDoubt).sum(),
        tuples,
        List.copyOf(rules.values()),
        tasksByKey.entrySet().stream()
            .sorted(Map.Entry.<HotKey, Double>comparingByValue().reversed())
            .limit(HOT_KEYS)
            .map(Map.Entry::getKey)
            .toList(),
        partitions);
  }
}
