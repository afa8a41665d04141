package blackboard.topics;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The first records that a group has yet to deal with in each partition, and which may go now. */
final class Backlogs {
  /** The key of a record that has none, and so no order. */
  static final long NO_KEY = 0;

  /** A record, with {@link Partitioner#hashesOf} its key. */
  record Entry(int partition, long offset, long key, long timestamp) {
    boolean isPlacedBy(Partitioner partitioner, int partitions) {
      return partitioner.partitionOf(key, partitions) == partition;
    }
  }

  private static final Entry NEVER = new Entry(Integer.MAX_VALUE, 0, NO_KEY, Long.MAX_VALUE);

  /** Most keys that move go to an added partition, so within a millisecond the lower is first. */
  private static final Comparator<Entry> BY_AGE =
      Comparator.comparingLong(Entry::timestamp).thenComparingInt(Entry::partition);

  /** A key that changes its partition more often in a second is not placed by its hash at all. */
  private static final int MOST_MOVES_PER_SECOND = 10;

  /** Twice the time after which Kafka's producers usually look at a topic again. */
  static final Duration PRODUCERS_LAG = Duration.ofMinutes(10);

  /** A key that makes one move more often, for longer than that, has producers that disagree. */
  private static final int MOST_RETURNS = 3;

  private static final class Backlog {
    final ArrayDeque<Entry> entries = new ArrayDeque<>();
    long lastTimestamp = Long.MIN_VALUE;
    boolean isWhole;
  }

  /** A key's oldest record, and its oldest in any other partition than that one's. */
  private static final class Oldest {
    Entry first = NEVER;
    Entry second = NEVER;

    void add(Entry entry) {
      if (BY_AGE.compare(entry, first) < 0) {
        if (entry.partition != first.partition) second = first;
        first = entry;
      } else if (entry.partition != first.partition && BY_AGE.compare(entry, second) < 0) {
        second = entry;
      }
    }
  }

  /** What one pass over all entries shows of some keys, and up to when it saw each partition. */
  private record Survey(Map<Long, Oldest> byKey, long[] seenUntil) {
    Entry rivalOf(Entry entry) {
      Oldest oldest = Objects.requireNonNull(byKey.get(entry.key));
      return oldest.first.partition == entry.partition ? oldest.second : oldest.first;
    }

    long seenOutside(int partition) {
      return IntStream.range(0, seenUntil.length)
          .filter(it -> it != partition)
          .mapToLong(it -> seenUntil[it])
          .min()
          .orElse(Long.MAX_VALUE);
    }
  }

  private final List<Backlog> all;
  private final Set<Long> scatteredKeys = new HashSet<>();
  private final int mostEntriesEach;
  private final Supplier<Optional<Partitioner>> partitioner;

  /** It doubles, so a rare circle costs little order, and constant ones cost little time. */
  private int freedByCircle = 1;

  /**
   * @param partitioner that of the topic's producers, if it is a known one
   */
  Backlogs(int partitions, int mostEntriesEach, Supplier<Optional<Partitioner>> partitioner) {
    this.partitioner = partitioner;
    all = Stream.generate(Backlog::new).limit(partitions).toList();
    this.mostEntriesEach = mostEntriesEach;
  }

  void add(Entry entry) {
    Backlog backlog = all.get(entry.partition);
    backlog.entries.add(entry);
    backlog.lastTimestamp = entry.timestamp;
  }

  void dropBefore(int partition, long offset) {
    var entries = all.get(partition).entries;
    while (!entries.isEmpty() && entries.element().offset < offset) entries.remove();
  }

  /** Says whether a partition's entries reach to the end of its log. */
  void setWhole(int partition, boolean isWhole) {
    all.get(partition).isWhole = isWhole;
  }

  boolean wantsMore(int partition) {
    Backlog backlog = all.get(partition);
    return !backlog.isWhole && backlog.entries.size() < mostEntriesEach;
  }

  private boolean isAnyUnread() {
    return IntStream.range(0, all.size()).anyMatch(this::wantsMore);
  }

  /**
   * For some partitions' next records, how many overtake no older one of their key. Judging many
   * together takes hardly longer than one.
   */
  List<Integer> mayGo(List<List<Entry>> batches) {
    // The group may not have heard yet that these are done, and they would feign a circle.
    batches.forEach(it -> dropBefore(it.getFirst().partition, it.getFirst().offset));
    Survey survey = survey(batches.stream().flatMap(List::stream));
    return batches.stream().map(it -> mayGo(it, survey)).toList();
  }

  private Survey survey(Stream<Entry> asked) {
    var survey = new Survey(new HashMap<>(), new long[all.size()]);
    asked.forEach(it -> survey.byKey.computeIfAbsent(it.key, _ -> new Oldest()));
    for (int partition = 0; partition < all.size(); partition++) {
      Backlog backlog = all.get(partition);
      long newest = backlog.lastTimestamp;
      for (Entry entry : backlog.entries) {
        newest = Math.max(newest, entry.timestamp);
        Oldest oldest = survey.byKey.get(entry.key);
        if (oldest != null) oldest.add(entry);
      }
      survey.seenUntil[partition] = backlog.isWhole ? Long.MAX_VALUE : newest;
    }
    return survey;
  }

  private int mayGo(List<Entry> next, Survey survey) {
    int free = free(next, survey);
    if (free > 0 || !mustBreakCircle(next.getFirst())) return free;
    int count = Math.min(freedByCircle, next.size());
    freedByCircle = Math.max(freedByCircle, 2 * count);
    return count;
  }

  private int free(List<Entry> next, Survey survey) {
    int own = next.getFirst().partition;
    long seenUntil = survey.seenOutside(own);
    // Whatever its timestamp says, a record is no newer than those that follow it in its log.
    int inSight = next.size();
    while (inSight > 0 && next.get(inSight - 1).timestamp > seenUntil) inSight--;
    Map<Long, Entry> following = null;
    int count = 0;
    for (Entry it : next) {
      if (it.key != NO_KEY) {
        Entry rival = survey.rivalOf(it);
        if (count >= inSight) break;
        boolean isOlder = rival.timestamp < it.timestamp;
        if (rival.timestamp == it.timestamp) {
          if (following == null)
            following =
                firstAfter(
                    next.stream()
                        .collect(Collectors.toMap(Entry::key, survey::rivalOf, (a, _) -> a)));
          isOlder = isAnyUnread() || winsTie(rival, it, following.getOrDefault(it.key, NEVER));
        }
        if (isOlder && !isScattered(rival)) break;
      }
      count++;
    }
    return count;
  }

  /** For each of these records, the first of its key in a later millisecond. */
  private Map<Long, Entry> firstAfter(Map<Long, Entry> records) {
    Map<Long, Entry> firsts = new HashMap<>();
    // Every process of a group must see the same ones, or two could wait for each other.
    all.stream()
        .flatMap(it -> it.entries.stream().limit(mostEntriesEach))
        .filter(it -> it.timestamp > records.getOrDefault(it.key, it).timestamp)
        .forEach(it -> firsts.merge(it.key, it, BinaryOperator.minBy(BY_AGE)));
    return firsts;
  }

  /**
   * Whether a key was in one partition before the other, within a millisecond. It has moved to
   * where it is found next, or else to where a later count of partitions would place it.
   */
  private boolean winsTie(Entry one, Entry other, Entry following) {
    if (following.partition == one.partition) return false;
    if (following.partition == other.partition) return true;
    Optional<Partitioner> known = partitioner.get();
    int count = known.map(it -> lastCountThatPlaces(one, it)).orElse(0);
    int otherCount = known.map(it -> lastCountThatPlaces(other, it)).orElse(0);
    return (count > 0 && otherCount > 0) ? count < otherCount : BY_AGE.compare(one, other) < 0;
  }

  private int lastCountThatPlaces(Entry entry, Partitioner known) {
    int count = all.size();
    while (count > 0 && !entry.isPlacedBy(known, count)) count--;
    return count;
  }

  /** Such a key has no order to keep, and its partitions would take turns at every record. */
  private boolean isScattered(Entry from) {
    if (scatteredKeys.contains(from.key)) return true;
    List<Entry> history =
        all.stream()
            .flatMap(it -> it.entries.stream())
            .filter(it -> it.key == from.key)
            .sorted(BY_AGE)
            .toList();
    Map<List<Integer>, LongSummaryStatistics> timesByMove = new HashMap<>();
    int movesNearby = 0;
    for (int i = 1; i < history.size(); i++) {
      Entry before = history.get(i - 1);
      Entry after = history.get(i);
      if (before.partition == after.partition) continue;
      if (Math.abs(after.timestamp - from.timestamp) < 1000) movesNearby++;
      timesByMove
          .computeIfAbsent(
              List.of(before.partition, after.partition), _ -> new LongSummaryStatistics())
          .accept(after.timestamp);
    }
    boolean keepsReturning =
        timesByMove.values().stream()
            .anyMatch(it ->
                it.getCount() > MOST_RETURNS
                    && it.getMax() - it.getMin() > PRODUCERS_LAG.toMillis());
    return (movesNearby > MOST_MOVES_PER_SECOND || keepsReturning) && scatteredKeys.add(from.key);
  }

  /** Timestamps that contradict the logs' order can make all wait. The oldest then goes. */
  private boolean mustBreakCircle(Entry head) {
    if (isAnyUnread()) return false;
    List<Entry> others =
        all.stream()
            .flatMap(it -> Stream.ofNullable(it.entries.peek()))
            .filter(it -> it.partition != head.partition)
            .toList();
    if (others.stream().anyMatch(it -> BY_AGE.compare(it, head) < 0)) return false;
    Survey survey = survey(others.stream());
    return others.stream().allMatch(it -> free(List.of(it), survey) == 0);
  }
}
