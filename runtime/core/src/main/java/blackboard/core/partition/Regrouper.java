package blackboard.core.partition;

import blackboard.core.engine.tuples.Context;
import blackboard.core.ledger.Ledger;
import blackboard.core.ledger.Regrouped;
import blackboard.core.room.LeadersRoom;
import blackboard.core.room.Surroundings;
import blackboard.core.room.Surroundings.Code;
import blackboard.core.verbs.Regrouping;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Readies a leader's store for a new program, by a batch of {@link Regrouping} at a time. Until the
 * last, the leader has no engine and enters no phase, so no version holds a half regrouped bag.
 */
final class Regrouper {
  /** So much growth needs no room, so that noting its place cannot stop it on a full node. */
  private static final int FREE_GROWTH_BYTES = 64 << 10;

  /** The deploy found room for short errors, so whole ones may take only a little of it. */
  private static final int SIZES_FOR_WHOLE_ERRORS = 16;

  private final Context context;
  private final Ledger ledger;
  private final Surroundings surroundings;
  private final LeadersRoom room;
  private @Nullable Code coming;
  private boolean isUnderWay;
  private long startBytes;
  private Optional<String> stall = Optional.empty();

  Regrouper(Context context, Ledger ledger, Surroundings surroundings, LeadersRoom room) {
    this.context = context;
    this.ledger = ledger;
    this.surroundings = surroundings;
    this.room = room;
    isUnderWay = Regrouped.isUnderWay(context.store);
  }

  boolean isUnderWay() {
    return isUnderWay;
  }

  /** Why it cannot go on, if it lacks room. */
  Optional<String> stall() {
    return stall;
  }

  void expect(Code code) {
    coming = code;
    startBytes = context.store.sizeBytes();
  }

  /** Does a batch's worth, and gives the expected code once its engine may see the store. */
  Optional<Code> work(long startNanos) {
    Code code = coming;
    if (code == null) {
      return Optional.empty();
    }
    // All of a node's partitions regroup at once, so they share one batch's bytes.
    long mostBytes = room.shareOf(surroundings.limits().batchBytes());
    // Merges that would grow it fail before this, but their errors take room too.
    stall =
        context.store.sizeBytes() - startBytes <= FREE_GROWTH_BYTES || room.isWithinLimit()
            ? Optional.empty()
            : Optional.of(
                "a bag's new merge makes more than it takes, as by failing, and " + room.whyNot());
    if (stall.isPresent()) {
      return Optional.empty();
    }
    var batch = new Batch(surroundings, context.store, startNanos, 0);
    long endBytes = context.store.putBytes() + mostBytes;
    prepare(code);
    Regrouping.advance(
        context,
        code.schema(),
        room.freeBytes() <= 0
            || room.shareOfFreeBytes() < SIZES_FOR_WHOLE_ERRORS * room.sizeBytes(),
        room::chargeMerge,
        () -> {
          batch.step();
          return batch.hasRoom() && context.store.putBytes() < endBytes;
        });
    // What has just ended may have been begun for another program.
    prepare(code);
    isUnderWay = Regrouped.isUnderWay(context.store);
    coming = isUnderWay ? code : null;
    return isUnderWay ? Optional.empty() : Optional.of(code);
  }

  private void prepare(Code code) {
    Regrouping.prepare(context, code.schema(), code.spec().revision(), ledger.version());
  }
}
