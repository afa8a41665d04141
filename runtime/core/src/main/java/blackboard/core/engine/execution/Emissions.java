package blackboard.core.engine.execution;

import blackboard.program.InputDef;
import blackboard.program.RuleDef;
import blackboard.program.Schema;
import java.util.BitSet;

/** Which types each rule has been seen to emit. A program does not declare that. */
public final class Emissions {
  private final Schema schema;
  private final boolean[][] emits;
  private final BitSet[] fedBy;
  private boolean hasNews = true;

  public Emissions(Schema schema) {
    this.schema = schema;
    emits = new boolean[schema.rules().size()][Schema.MAX_TYPES];
    fedBy = new BitSet[schema.rules().size()];
  }

  void note(RuleDef rule, int type) {
    if (!emits[rule.index()][type]) {
      emits[rule.index()][type] = true;
      hasNews = true;
    }
  }

  /** For an attempt that may not commit. */
  void note(Attempt attempt) {
    for (int i = 0; i < attempt.outputs.emittedCount(); i++) {
      note(attempt.task.rule, attempt.outputs.emitted(i).type);
    }
  }

  boolean haveTypeInCommon(RuleDef one, RuleDef other) {
    return schema.types().stream().anyMatch(type -> has(one, type.id()) && has(other, type.id()));
  }

  boolean has(RuleDef rule, int type) {
    return emits[rule.index()][type];
  }

  /** Whether a rule emits another's triggers, or its own, directly or by way of other rules. */
  boolean feeds(RuleDef rule, RuleDef other) {
    if (hasNews) {
      hasNews = false;
      for (RuleDef each : schema.rules()) {
        fedBy[each.index()] = new BitSet();
        addFedBy(each, fedBy[each.index()]);
      }
    }
    return fedBy[rule.index()].get(other.index());
  }

  /** Whether another rule's tasks consume what a rule emits, or what becomes of that. */
  boolean supplies(RuleDef rule, RuleDef other) {
    return feeds(rule, other)
        || schema.rules().stream()
            .filter(maker -> maker.index() == rule.index() || feeds(rule, maker))
            .anyMatch(maker ->
                other.inputs().stream().anyMatch(it -> takes(it) && has(maker, it.type().id())));
  }

  private static boolean takes(InputDef input) {
    return switch (input.kind()) {
      case TAKE, TAKE_ANY, GATHER -> true;
      case EXISTING, SLOT, ROWS, READ, ALL -> false;
    };
  }

  private void addFedBy(RuleDef rule, BitSet fed) {
    for (RuleDef next : schema.rules()) {
      if (has(rule, next.trigger().id()) && !fed.get(next.index())) {
        fed.set(next.index());
        addFedBy(next, fed);
      }
    }
  }
}
