package blackboard.core.partition;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.core.room.SpaceDelays;
import blackboard.wire.Group;
import blackboard.wire.Timeline;
import blackboard.wire.codec.Codec;
import blackboard.wire.space.Key;
import blackboard.wire.space.Request;
import blackboard.wire.space.RequestId;
import blackboard.wire.space.Tuple;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What a run's stage is said to have taken, and where its leader is said to have spent that. */
class StageTimesTest {
  private static final int COMMIT_MILLIS = 7;

  record Job(long millis) {}

  private final Program jobs =
      rules -> {
        rules.inRuns();
        var bag = rules.bag(Job.class, rules.hashed(Long.class), Job::millis);
        rules.rule("work", bag).fire((job, _) -> this.alone.pass(job.millis()));
      };

  private final Alone alone = new Alone(jobs);
  private final Map<String, List<List<Long>>> lines = new HashMap<>();
  private int calls;
  private int committed;

  @Test
  void aShareSaysHowLongItsLeaderWorkedAndHowLongItsEntryTook() {
    alone.delays =
        new SpaceDelays(
            new Timeline() {
              @Override
              public boolean isKept() {
                return true;
              }

              @Override
              public void note(String kind, long... figures) {
                lines
                    .computeIfAbsent(kind, _ -> new ArrayList<>())
                    .add(Arrays.stream(figures).boxed().toList());
              }
            });
    var partition = new Partition(new Group(1, 0), Alone.SPEC, alone);
    partition.lead(alone);
    run(partition, 1);
    run(partition, 30);

    List<Long> stage = lines.getOrDefault("stage", List.of()).getLast();
    List<Long> share = lines.getOrDefault("share", List.of()).getLast();
    assertThat(share.subList(0, 3)).isEqualTo(stage.subList(0, 3));
    assertThat(stage.getLast()).isGreaterThanOrEqualTo(30_000);
    assertThat(share.get(5)).as("worked").isEqualTo(30_000);
    assertThat(share.getLast()).as("the commit").isEqualTo(COMMIT_MILLIS * 1000);
  }

  @Test
  void stagesAreCountedWithoutATimeline() {
    var partition = new Partition(new Group(1, 0), Alone.SPEC, alone);
    partition.lead(alone);
    run(partition, 1);
    run(partition, 300);
    assertThat(alone.delays.stages)
        .hasEntrySatisfying(
            new SpaceDelays.Stage(0, 0),
            times -> assertThat(times.sumSeconds()).isBetween(0.3, 0.4));
  }

  private void run(Partition partition, long millis) {
    var job = new Tuple(0, alone.schema.types().getFirst().codec().encode(new Job(millis)));
    var write = new Request.Write(new RequestId(new Key(1, 1), calls++, 0, 0), List.of(job));
    partition.call(alone.answers::add, Codec.of(Request.class).encode(write));
    while (partition.step() == 0 || committed < alone.entries.size()) {
      alone.pass(COMMIT_MILLIS);
      for (; committed < alone.entries.size(); committed++) {
        partition.committed();
      }
    }
  }
}
