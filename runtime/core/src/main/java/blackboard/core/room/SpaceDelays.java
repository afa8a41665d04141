package blackboard.core.room;

import blackboard.wire.DelayHistogram;
import blackboard.wire.Timeline;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The delays that one space's leaders on a node have seen. Nothing depends on them. */
public final class SpaceDelays {
  /** A program may have any number of stages, and each histogram is twenty series. */
  private static final int LAST_OWN_STAGE = 15;

  /** Stages after {@value #LAST_OWN_STAGE} count as that one. */
  public record Stage(int tier, int stage) {}

  /** Each lasts from the proposal of an entry until its leader hears that it has committed. */
  public final DelayHistogram commits = new DelayHistogram();

  /** Each lasts from a leader's first work for a run, or its start, until the run ends. */
  public final DelayHistogram runs = new DelayHistogram();

  /** Each lasts from the coordinator's opening of a stage until it hears that all are done. */
  public final Map<Stage, DelayHistogram> stages = new ConcurrentHashMap<>();

  public final Timeline timeline;

  public SpaceDelays(Timeline timeline) {
    this.timeline = timeline;
  }

  public void noteStage(int tier, long run, int stage, long nanos) {
    var counted = new Stage(tier, Math.min(stage, LAST_OWN_STAGE));
    stages.computeIfAbsent(counted, _ -> new DelayHistogram()).note(nanos);
    timeline.note("stage", tier, run, stage, nanos / 1000);
  }
}
