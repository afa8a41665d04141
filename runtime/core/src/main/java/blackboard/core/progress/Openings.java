package blackboard.core.progress;

import blackboard.wire.space.PartitionTable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * What each tier's open stage is owed, from the dues that senders report.
 *
 * <p>Earlier tiers may be runs ahead. What they send waits for the opening of its own run, since an
 * earlier one would have its receiver store it, in an entry for which that run would wait.
 *
 * <p>None of it is stored. A coordinator that finds a stage open which it did not open asks every
 * partition anew, and decides nothing until all have answered. Each answer names all deferred
 * chunks that may not have been accepted, so together they are the opening of any stage.
 */
final class Openings {
  private record Channel(int from, int to) {}

  private static final long ANY_RUN = Long.MIN_VALUE;

  private final int[] tierOf;

  /** Reports repeat their dues, and only a higher count is news. */
  private final Map<Channel, Due> known = new LinkedHashMap<>();

  private final Map<Channel, Due> untold = new LinkedHashMap<>();
  private final List<Optional<List<Due>>> openings;

  /** For each tier, by run, what earlier tiers had sent it when they ended that run. */
  private final List<NavigableMap<Long, List<Due>>> fromEarlierTiers = new ArrayList<>();

  /** The phases as this coordinator left them; none before its first look. */
  private List<Phase> phases = List.of();

  private long lastQuestion;
  private boolean asking;

  Openings(PartitionTable table, long term) {
    tierOf = IntStream.range(0, table.partitions()).map(table::tierOf).toArray();
    lastQuestion = Signal.beforeQuestionsOf(term);
    openings = new ArrayList<>(Collections.nCopies(table.tiers(), Optional.empty()));
    openings.forEach(_ -> fromEarlierTiers.add(new TreeMap<>()));
  }

  void heard(List<Due> dues) {
    for (Due due : dues) {
      var channel = new Channel(due.from(), due.to());
      Due before = known.get(channel);
      if (before == null || before.count() < due.count()) {
        known.put(channel, due);
        untold.put(channel, due);
      }
    }
  }

  /** The question to put now, given whether all have answered the last one. */
  long ask(CoordinatorState standing, boolean answered) {
    if (!isAsLeft(standing)) {
      phases = standing.phases();
      Collections.fill(openings, Optional.empty());
      lastQuestion++;
      asking = true;
    } else if (asking && answered) {
      asking = false;
      // Some were sent in the open stage, so the next must be told of them too.
      untold.putAll(known);
      for (int tier = 0; tier < openings.size(); tier++) {
        int to = tier;
        setAside(tier, ANY_RUN);
        openings.set(
            tier,
            Optional.of(known.values().stream().filter(due -> tierOf[due.to()] == to).toList()));
      }
    }
    return asking ? lastQuestion : Signal.NO_QUESTION;
  }

  private boolean isAsLeft(CoordinatorState standing) {
    for (int tier = 0; tier < phases.size(); tier++) {
      if (!phases.get(tier).isSameStage(standing.phases().get(tier))) {
        return false;
      }
    }
    return !phases.isEmpty();
  }

  /** The number of the next question, whoever asks it. */
  long nextQuestion() {
    return lastQuestion + 1;
  }

  /** Takes that number for another purpose. */
  long takeQuestion() {
    return ++lastQuestion;
  }

  boolean isAsking() {
    return asking;
  }

  /** Notes the coordinator's decision, which may open stages, and gives each tier's opening. */
  List<Optional<List<Due>>> decided(CoordinatorState next) {
    for (int tier = 0; tier < phases.size(); tier++) {
      Phase before = phases.get(tier);
      Phase after = next.phases().get(tier);
      if (after.closed() > before.closed()) {
        setAside(tier, after.closed());
      }
      if (!after.isSealed()) {
        openings.set(tier, Optional.empty());
      } else if (!after.isSameStage(before)) {
        openings.set(tier, Optional.of(take(tier, before, after)));
      }
    }
    phases = next.phases();
    return List.copyOf(openings);
  }

  /** Keeps what a tier has sent to later ones for their openings of a run. */
  private void setAside(int tier, long run) {
    for (Due due : takeUntold(it -> tierOf[it.from()] == tier && isForLaterTier(it))) {
      fromEarlierTiers.get(tierOf[due.to()]).computeIfAbsent(run, _ -> new ArrayList<>()).add(due);
    }
  }

  private boolean isForLaterTier(Due due) {
    return tierOf[due.to()] > tierOf[due.from()];
  }

  /** In mid-run, what earlier tiers send belongs to a later run. */
  private List<Due> take(int tier, Phase before, Phase after) {
    List<Due> taken =
        takeUntold(it -> tierOf[it.to()] == tier && (after.joint() || !isForLaterTier(it)));
    if (after.joint() || after.nextSealedRun() > before.nextSealedRun()) {
      var sent = fromEarlierTiers.get(tier).headMap(after.version(), true);
      sent.values().forEach(taken::addAll);
      sent.clear();
    }
    return taken;
  }

  private List<Due> takeUntold(Predicate<Due> isWanted) {
    var taken = new ArrayList<Due>();
    untold.values().removeIf(due -> isWanted.test(due) && taken.add(due));
    return taken;
  }
}
