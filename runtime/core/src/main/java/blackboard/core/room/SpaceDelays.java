package blackboard.core.room;

import blackboard.wire.DelayHistogram;

/** The delays that one space's leaders on a node have seen. Nothing depends on them. */
public final class SpaceDelays {
  /** Each lasts from the proposal of an entry until its leader hears that it has committed. */
  public final DelayHistogram commits = new DelayHistogram();

  /** Each lasts from a leader's first work for a run, or its start, until the run ends. */
  public final DelayHistogram runs = new DelayHistogram();
}
