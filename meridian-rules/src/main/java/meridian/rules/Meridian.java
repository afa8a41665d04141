package meridian.rules;

import blackboard.api.Program;
import blackboard.api.Rules;

/** Signatures only, so far. */
public final class Meridian implements Program {
  @Override
  public void define(Rules rules) {
    rules.inRuns();
  }
}
