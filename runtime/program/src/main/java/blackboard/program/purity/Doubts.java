package blackboard.program.purity;

import blackboard.program.bytecode.ProgramCode;
import java.lang.classfile.MethodModel;
import java.util.BitSet;
import java.util.Map;
import java.util.Set;

/**
 * The instructions that may change a shared default, as in {@code slot.orElse(EMPTY).items().add}.
 * Whether one ever does depends on the tuples, so only a task that runs can tell.
 */
public final class Doubts {
  public static final Doubts NONE = new Doubts(Map.of(), Set.of());

  /** An instruction, by its place among those of its method. */
  record Site(MethodModel method, int index) {}

  /** Each with the slots of the operands that it changes. */
  final Map<Site, BitSet> changes;

  /** The calls whose result leads into their receiver, such as {@code subList}. */
  final Set<Site> views;

  Doubts(Map<Site, BitSet> changes, Set<Site> views) {
    this.changes = changes;
    this.views = views;
  }

  public static Doubts in(ProgramCode code) {
    return HiddenState.findDoubts(code);
  }

  public boolean isEmpty() {
    return changes.isEmpty();
  }
}
