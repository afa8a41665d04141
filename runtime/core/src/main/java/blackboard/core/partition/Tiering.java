package blackboard.core.partition;

import blackboard.core.engine.tuples.Trees;
import blackboard.core.ledger.Meta;
import blackboard.core.progress.Phase;
import blackboard.core.room.Surroundings.Loaded;
import blackboard.core.store.Store;
import blackboard.program.Layout;
import blackboard.program.Schema;
import blackboard.wire.codec.Codec;
import blackboard.wire.space.PartitionTable;
import blackboard.wire.space.SpaceSpec;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * When a partition takes up tiers that its space gains by a deploy. It does so on leaving the
 * revision in which the deploy held the space, and stores the fact in the same entry. All
 * partitions have logged that hold, and the coordinator leaves it only once nothing is in flight,
 * so no chunk is sent under one table and accepted under the other.
 */
final class Tiering {
  /**
   * Stored once the tiers are taken up, since a later leader's node may have an older map.
   *
   * @param lastJointRun the last run with work that was accepted without regard to tiers, or {@link
   *     #NO_END} once a joint run has been seen under a program that leaves them out
   */
  record Gained(List<Integer> shares, long lastJointRun) {}

  private static final long NO_END = Long.MAX_VALUE;

  private static final Codec<Gained> CODEC = Codec.of(Gained.class);

  private final Store store;
  private PartitionTable table;
  private @Nullable Gained gained;

  /** The spec may be of any revision. */
  Tiering(Store store, SpaceSpec spec) {
    this.store = store;
    table = Layout.tableOf(spec);
    byte[] stored = stored(store).orElse(null);
    if (stored != null) {
      gained = CODEC.decode(stored);
      table = new PartitionTable(gained.shares(), spec.partitions(), true);
    } else if (table.inPlace() && Meta.of(store, spec.firstVersion()).phase().revision() == 0) {
      save(new Gained(table.shares(), -1));
    } else if (table.inPlace()) {
      table = new PartitionTable(PartitionTable.ONE_TIER, spec.partitions());
    }
  }

  static Optional<byte[]> stored(Store store) {
    return Optional.ofNullable(store.get(Trees.META, Trees.META_TIERS, 0, 0));
  }

  /** Takes up the tiers that another partition has {@link #stored}. */
  static void adopt(Store store, byte[] gained) {
    store.put(Trees.META, Trees.META_TIERS, 0, 0, gained);
  }

  PartitionTable table() {
    return table;
  }

  /** Whether a mail must count as lost, because it may end a hold with tiers that are unknown. */
  boolean cannotFollow(Phase ours, Phase theirs, Optional<Loaded> loaded) {
    if (!ours.paused() || theirs.revision() <= ours.revision() || table.shares().size() > 1) {
      return false;
    }
    return loaded
        .map(it ->
            it.schema().inRuns()
                && it.spec().revision() < theirs.revision()
                && (it.spec().revision() != ours.revision() || it.spec().isHeld()))
        .orElse(true);
  }

  /** Called as a new revision is entered. Returns whether the table has changed. */
  boolean follow(Phase entered, Loaded loaded) {
    if (table.shares().size() > 1) {
      return false;
    }
    PartitionTable declared = Layout.tableOf(loaded.spec());
    if (declared.inPlace()) {
      table = declared;
      save(new Gained(table.shares(), entered.nextRun()));
    }
    return declared.inPlace();
  }

  /**
   * Notes the program of a batch. One that leaves the tiers out has only joint runs from its first
   * on, so leases may then be completed to any tier. The run that takes in the last of those
   * completions is joint too, though the tiers may be back by then.
   *
   * @param isPresent whether it is the program that the phase names, and not a newer one
   */
  void review(Phase phase, Schema schema, boolean isPresent) {
    if (gained == null) {
      return;
    }
    long last = gained.lastJointRun();
    if (isPresent && schema.leavesTiersOut()) {
      last = phase.joint() ? NO_END : last;
    } else if (staysJoint() || (!isPresent && phase.joint())) {
      last = phase.nextRun();
    }
    if (last != gained.lastJointRun()) {
      save(new Gained(gained.shares(), last));
    }
  }

  boolean staysJoint() {
    return gained != null && gained.lastJointRun() == NO_END;
  }

  /** Whether it cannot know that all runs are joint until it has seen one. */
  boolean awaitsJointRun(Schema schema) {
    return table.tiers() > 1 && schema.leavesTiersOut() && !staysJoint();
  }

  /** Whether the next run must be joint, as far as this partition knows. */
  boolean wantsJoint(Phase phase, Optional<Schema> schema) {
    return (gained != null && phase.nextRun() <= gained.lastJointRun())
        || schema.filter(this::wantsJoint).isPresent();
  }

  private boolean wantsJoint(Schema schema) {
    return (gained != null && schema.joiners().isEmpty())
        || schema.joiners().stream().anyMatch(type -> !store.isEmpty(Trees.tuples(type.id())));
  }

  private void save(Gained now) {
    gained = now;
    adopt(store, CODEC.encode(now));
  }
}
