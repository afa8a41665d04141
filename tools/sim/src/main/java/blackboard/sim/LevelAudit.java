package blackboard.sim;

import blackboard.core.engine.tuples.Trees;
import blackboard.core.ledger.EntryHeader;
import blackboard.core.store.Delta;
import blackboard.wire.FormatLevel;
import blackboard.wire.Group;
import blackboard.wire.codec.Input;
import java.lang.reflect.AnnotatedElement;
import java.util.Set;

/**
 * Fails a simulation in which anything is written that 0.4.0 could not read, until the operator
 * asks for the upgrade to be finalized.
 */
final class LevelAudit {
  /** The kinds of rows that 0.4.0 keeps up in a partition's first tree. It would ignore others. */
  private static final Set<Long> RELEASED_META_ROWS =
      Set.of(0L, 1L, 2L, 4L, 5L, 9L, 16L, 24L, 32L, 33L, 34L, 35L, 39L, 40L, 41L, 42L, 43L, 56L);

  private final World world;
  private boolean allowsNewForms;

  LevelAudit(World world, FormatLevel first) {
    this.world = world;
    allowsNewForms = first.isAtLeast(FormatLevel.V5);
    world.timeline().witnessNewForms(this::written);
  }

  void allowNewForms() {
    allowsNewForms = true;
  }

  private void written(AnnotatedElement form) {
    if (!allowsNewForms) {
      fail(form.toString());
    }
  }

  void proposed(Group group, byte[] entry) {
    if (allowsNewForms || group.equals(Group.CONTROL)) {
      return;
    }
    world.coverage().count("levels: an entry was held to 0.4.0's format");
    if (entry[0] != FormatLevel.V4.number()) {
      fail("an entry of format " + entry[0]);
    }
    var in = new Input(entry);
    var _ = EntryHeader.read(in);
    Delta.readAllButPatches(
        in,
        (tree, high, _, _, _) -> {
          if (tree == Trees.META && !RELEASED_META_ROWS.contains(high)) {
            fail("the row " + high + " of a partition's first tree");
          }
        });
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
