package blackboard.topics;

import blackboard.topics.Bookmark.FormerLog;
import blackboard.topics.Bookmark.Start;
import blackboard.topics.Bookmark.Witness;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * Decides where a partition's new owner begins. Any of its three memories may be missing or behind:
 * Kafka forgets a group's note, the readers of 0.5.0 keep no bookmark, and Meridian's space is
 * asked only after a restore.
 *
 * @param first the bookmark of partition 0, whose owner begins a group
 */
record Resumption(
    int partition, Optional<GroupNote> note, Optional<Bookmark> own, Optional<Bookmark> first) {
  static final String PREDATES_LOG =
      "the backup is from before Kafka lost the end of this log, or the topic was made again, so some records that it lacks may be gone";

  /** The partition as it is now. */
  record Log(String topicId, int partitions, long oldest, long end, Predicate<Witness> holds) {}

  /** Empty if the topic was made again, and no operator has said where to go on. */
  Optional<Bookmark> decide(String purpose, Log log, ToLongFunction<String> savedBelow) {
    if (note.filter(GroupNote::isOperators).isPresent()) {
      return Optional.of(afterReset(purpose, log, savedBelow));
    }
    if (own.isEmpty()) return Optional.of(withoutBookmark(purpose, log, savedBelow));
    Bookmark last = own.get();
    if (!last.start().topicId().equals(log.topicId)) {
      if (!wasFirstReset(log)) return Optional.empty();
      // That reset counts here too, or the old topic's bookmark would outrank this one.
      var start = new Start(purpose, log.topicId, log.topicId, last.start().resets() + 1, 1, 0, 0);
      long done = Math.max(notedOffset(), savedBelow.applyAsLong(log.topicId));
      return Optional.of(
          new Bookmark(start.after(last.logsSoFar()), done, done, null, 0, false, false));
    }
    if (!last.start().isFor(purpose)) {
      return Optional.of(afterRestore(last, purpose, log, savedBelow));
    }
    long done = Math.max(last.done(), savedBelow.applyAsLong(last.start().log()));
    return Optional.of(
        new Bookmark(
            last.start(),
            Math.max(done, notedOffset()),
            last.offeredEnd(),
            last.witness(),
            last.settledPartitions(),
            !isIntact(last, log),
            last.hasUncounted()));
  }

  /** Words for the records that go unread since an operator has set the offset, if any do. */
  Optional<String> passedOver(Bookmark decided, Log log, ToLongFunction<String> savedBelow) {
    if (note.filter(GroupNote::isOperators).isEmpty()) return Optional.empty();
    if (notedOffset() < decided.done()) {
      return Optional.of(
          "the group's offset was set to %d, but reading goes on at %d, since the space has come so far. If records between were skipped, only a new --group can read them"
              .formatted(notedOffset(), decided.done()));
    }
    // A restored space may be far behind its group, so only its own progress counts.
    var withoutReset = new Resumption(partition, Optional.empty(), own, first);
    return own.flatMap(_ -> withoutReset.decide(decided.start().purpose(), log, savedBelow))
        .flatMap(it ->
            it.done() < decided.done()
                ? Optional.of(
                    "skipping offsets %d to %d, since the group's offset was set beyond them"
                        .formatted(it.done(), decided.done() - 1))
                : Optional.of(PREDATES_LOG).filter(_ -> it.start().predatesLog()));
  }

  /** The first record that was skipped in that reading, and has since been asked for, if any. */
  long withdrawnFrom(int reading) {
    List<Jump> jumps = own.map(it -> it.start().jumps()).orElse(List.of());
    long noted = note.filter(GroupNote::isOperators).map(GroupNote::offset).orElse(Long.MAX_VALUE);
    long lowest =
        jumps.stream()
            .filter(it -> it.isLowering() && it.reading() > reading)
            .mapToLong(Jump::to)
            .reduce(noted, Math::min);
    return Jump.firstSkipped(jumps, reading, lowest);
  }

  /**
   * A restored space may hold any part of the batch that was open at its backup, along with that
   * batch's name. So it gets just that batch first, under that name.
   */
  Bookmark repeating(Bookmark decided, int reading, Destination.Offer last) {
    Start start = decided.start();
    long done = decided.done();
    if (done != Math.max(last.done(), start.origin())
        || last.end() <= done
        || withdrawnFrom(reading) < last.end()) {
      return decided;
    }
    return new Bookmark(
        start.with(new Jump(start.resets(), done, done, false, start.namesOf(reading))),
        done,
        last.end(),
        decided.witness(),
        decided.settledPartitions(),
        decided.isBroken(),
        decided.hasUncounted());
  }

  /** A restored space goes on from where its backup ended, however far the group had come. */
  private static Bookmark afterRestore(
      Bookmark last, String purpose, Log log, ToLongFunction<String> savedBelow) {
    Start was = last.start();
    long saved = savedBelow.applyAsLong(was.log());
    long done = Math.max(saved, was.origin());
    boolean predatesLog = saved == 0 && !was.log().equals(log.topicId);
    for (FormerLog former : saved == 0 ? was.formerLogs().reversed() : List.<FormerLog>of()) {
      long had = savedBelow.applyAsLong(former.log());
      long lacksFrom = Math.max(had, former.origin());
      predatesLog |= lacksFrom < former.done();
      if (former.topicId().equals(log.topicId)) done = Math.min(done, lacksFrom);
      if (had > 0) break;
    }
    var start =
        new Start(
            purpose,
            log.topicId,
            was.log(),
            was.resets() + 1,
            was.partitions(),
            was.end(),
            was.origin(),
            was.jumps(),
            was.formerLogs(),
            predatesLog);
    boolean isIntact = isIntact(last, log);
    // A lost witness shows where the new records begin.
    Witness lost = isIntact ? null : last.witness();
    return new Bookmark(start, done, done, lost, 0, predatesLog || !isIntact, last.hasUncounted());
  }

  /** Nothing says which partitions a topic had at that reset, so it counts for all that it left. */
  private boolean wasFirstReset(Log log) {
    return first
        .map(Bookmark::start)
        .filter(it -> it.topicId().equals(log.topicId) && it.resets() > 0)
        .isPresent();
  }

  private Bookmark afterReset(String purpose, Log log, ToLongFunction<String> savedBelow) {
    int resets = own.map(it -> it.start().resets() + 1).orElse(1);
    Optional<Bookmark> inTopic = own.filter(it -> it.start().topicId().equals(log.topicId));
    Optional<Bookmark> inLog = inTopic.filter(it -> isIntact(it, log));
    String name =
        inLog
            .map(it -> it.start().log())
            .orElse(inTopic.isEmpty() ? log.topicId : log.topicId + "/" + resets);
    long saved = savedBelow.applyAsLong(name);
    long done = Math.max(notedOffset(), saved);
    long origin = Math.min(done, inLog.map(it -> it.start().origin()).orElse(saved > 0 ? 0 : done));
    long from = inLog.filter(it -> it.start().isFor(purpose)).map(Bookmark::done).orElse(saved);
    boolean isLowering = inLog.filter(it -> done < it.done()).isPresent();
    List<Jump> jumps = inLog.map(it -> it.start().jumps()).orElse(List.of());
    List<FormerLog> formerLogs =
        inLog
            .map(it -> it.start().formerLogs())
            .or(() -> own.map(Bookmark::logsSoFar))
            .orElse(List.of());
    var start =
        new Start(
            purpose,
            log.topicId,
            name,
            resets,
            log.partitions,
            log.end,
            origin,
            jumps,
            formerLogs,
            false);
    if (isLowering || from < done)
      start = start.with(new Jump(resets, from, done, isLowering, resets));
    return new Bookmark(
        start,
        done,
        done,
        inLog.map(Bookmark::witness).orElse(null),
        0,
        false,
        inLog.filter(Bookmark::hasUncounted).isPresent());
  }

  private Bookmark withoutBookmark(String purpose, Log log, ToLongFunction<String> savedBelow) {
    long saved = savedBelow.applyAsLong(log.topicId);
    long done = Math.max(notedOffset(), saved);
    boolean wasAdded = partition >= first.map(it -> it.start().partitions()).orElse(1);
    boolean isNewGroup = note.isEmpty() && done == 0 && !wasAdded;
    if (isNewGroup) {
      var start =
          new Start(purpose, log.topicId, log.topicId, 0, log.partitions, log.end, log.oldest);
      return new Bookmark(start, log.oldest, log.oldest, null, 0, false, false);
    }
    // An older group has begun every partition that it knew, so any other counts as added.
    var start = new Start(purpose, log.topicId, log.topicId, 0, 1, 0, 0);
    // Nothing says which records it has skipped, so any may be among them.
    if (saved < done) start = start.with(new Jump(0, saved, done, false, 0));
    return new Bookmark(start, done, done, null, 0, false, false);
  }

  private long notedOffset() {
    return note.map(GroupNote::offset).orElse(0L);
  }

  private static boolean isIntact(Bookmark bookmark, Log log) {
    Witness witness = bookmark.witness();
    return !bookmark.isBroken() && (witness == null || log.holds.test(witness));
  }
}
