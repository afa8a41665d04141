package blackboard.sim;

import blackboard.core.compression.Compressed;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.ledger.EntryHeader;
import blackboard.core.store.Delta;
import blackboard.wire.FormatLevel;
import blackboard.wire.Group;
import blackboard.wire.codec.Since;
import java.lang.reflect.AnnotatedElement;
import java.util.Set;

/**
 * Fails a simulation in which anything is written above the cluster's first level, until the
 * operator asks for the upgrade to be finalized.
 */
final class LevelAudit {
  /**
   * The kinds of rows that the last release keeps up in a partition's first tree, beside the
   * entries of indexes, whose kinds are negative. It would ignore others.
   */
  private static final Set<Long> RELEASED_META_ROWS =
      Set.of(
          0L, 1L, 2L, 4L, 5L, 9L, 16L, 24L, 32L, 33L, 34L, 35L, 39L, 40L, 41L, 42L, 43L, 56L, 64L,
          65L, 80L, 81L, 82L, 83L, 96L, 120L, 147L, 148L, 160L, 161L, 168L, 176L, 177L, 178L, 200L,
          232L);

  private final World world;
  private FormatLevel allowed;

  LevelAudit(World world, FormatLevel first) {
    this.world = world;
    allowed = first;
    world.timeline().witnessNewForms(this::written);
  }

  void allowNewForms() {
    allowed = FormatLevel.NEWEST;
  }

  private void written(AnnotatedElement form) {
    if (form.getAnnotation(Since.class).value() > allowed.number()) {
      fail(form.toString());
    }
  }

  void compressed(String what) {
    world.coverage().count("log: " + what + " was compressed");
    written(Compressed.class);
  }

  void proposed(Group group, byte[] entry) {
    if (group.equals(Group.CONTROL)) {
      return;
    }
    if (EntryHeader.isCompressed(entry)) {
      compressed("an entry");
    }
    if (allowed.isAtLeast(FormatLevel.NEWEST)) {
      return;
    }
    world.coverage().count("levels: an entry was held to " + allowed);
    // As in the last release, a revival that precedes every other entry names no level.
    int format = EntryHeader.formatOf(entry);
    if (format < FormatLevel.UNNAMED.number() || format > allowed.number()) {
      fail("an entry of format " + format);
    }
    Delta.readAllButPatches(
        EntryHeader.deltaOf(entry),
        (tree, high, _, _, _) -> {
          if (tree == Trees.META && !isReleasedRow(high)) {
            fail("the row " + high + " of a partition's first tree");
          }
        });
  }

  private static boolean isReleasedRow(long kind) {
    return kind < 0 || RELEASED_META_ROWS.contains(kind);
  }

  /** It fails in an event of its own, since a future or a task would swallow what is thrown. */
  private void fail(String what) {
    var failure = new SimulationFailure(what + " was written before the upgrade was finalized");
    world
        .timeline()
        .after(
            0,
            () -> {
              throw failure;
            });
  }
}
