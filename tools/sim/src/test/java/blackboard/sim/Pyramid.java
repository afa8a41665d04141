package blackboard.sim;

import blackboard.api.Program;
import blackboard.api.Rules;
import java.time.Duration;

/** A change climbs a tree of five levels, one stage for each, which lie in three tiers. */
record Pyramid() implements Program {
  private static final int FAN_IN = 8;

  record Low(long cell) {}

  record Middle(long cell, int stage) {}

  record High(long cell, int stage) {}

  @Override
  public void define(Rules rules) {
    var tiers = rules.inTiers(8, 3, 1);
    rules.pace(Duration.ofMillis(250));
    var low = rules.bag(Low.class, tiers.in(0, rules.hashed(Long.class)), Low::cell);
    var middle =
        rules
            .bag(Middle.class, tiers.in(1, rules.hashed(Long.class)), Middle::cell)
            .merge((one, _) -> one);
    var high =
        rules
            .bag(High.class, tiers.in(2, rules.hashed(Long.class)), High::cell)
            .merge((one, _) -> one);
    rules.rule("low", low).fire((it, out) -> out.emit(middle, new Middle(it.cell / FAN_IN, 0)));
    rules
        .rule("middle", middle)
        .stage(Middle::stage)
        .fire((it, out) -> {
          if (it.stage == 0) {
            out.emit(middle, new Middle(it.cell / FAN_IN, 1));
          } else {
            out.emit(high, new High(it.cell / FAN_IN, 0));
          }
        });
    rules
        .rule("high", high)
        .stage(High::stage)
        .fire((it, out) -> {
          if (it.stage == 0) {
            out.emit(high, new High(it.cell / FAN_IN, 1));
          }
        });
  }
}
