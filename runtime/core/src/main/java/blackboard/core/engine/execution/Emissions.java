package blackboard.core.engine.execution;

import blackboard.program.RuleDef;
import blackboard.program.Schema;
import java.util.BitSet;

/** Which types each rule has been seen to emit. A program does not declare that. */
public final class Emissions {
  private final Schema schema;
  private final boolean[][] emits;
  private final BitSet feedingThemselves = new BitSet();
  private boolean hasNews;

  public Emissions(Schema schema) {
    this.schema = schema;
    emits = new boolean[schema.rules().size()][Schema.MAX_TYPES];
  }

  void note(RuleDef rule, int type) {
    if (!emits[rule.index()][type]) {
      emits[rule.index()][type] = true;
      hasNews = true;
    }
  }

  boolean has(RuleDef rule, int type) {
    return emits[rule.index()][type];
  }

  /** Whether a rule emits its own triggers, directly or by way of other rules. */
  boolean feedsItself(RuleDef rule) {
    if (hasNews) {
      hasNews = false;
      for (RuleDef each : schema.rules()) {
        var fed = new BitSet();
        addFedBy(each, fed);
        feedingThemselves.set(each.index(), fed.get(each.index()));
      }
    }
    return feedingThemselves.get(rule.index());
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
