package blackboard.core.verbs;

import blackboard.core.engine.Engine;
import blackboard.core.room.LeadersRoom;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Tuple;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Refuses the triggers of a run that would probably outgrow its space. Takes wait for a run, so
 * once one has stalled for room, no user can make any. It goes by what the last two runs with such
 * triggers added, so that one large step of a load is no reason to refuse the next.
 */
final class RunGrowth {
  /** The run that is under way may have yet to add its part. */
  private static final int RUNS_AHEAD = 2;

  /** What the space gained on this node in a run with so many triggers of a type from clients. */
  private record Sample(long triggers, long grownBytes) {
    /** Other partitions' triggers had their part in it, so it says nothing of larger runs. */
    long expectedBytes(long otherTriggers) {
      return (long) (grownBytes * Math.min(1, (double) otherTriggers / triggers));
    }
  }

  private record Recent(Sample last, Sample beforeLast) {}

  private static final Sample NONE = new Sample(1, 0);

  private final LeadersRoom room;

  // These are by type.
  private final Map<Integer, Recent> recent = new HashMap<>();
  private Map<Integer, Long> waiting = new HashMap<>();
  private Map<Integer, Long> running = Map.of();

  private long bytesAtAdmission;

  RunGrowth(LeadersRoom room) {
    this.room = room;
  }

  void refuseIfRunMayNotFit(List<Tuple> tuples, int partition) {
    long freeBytes = room.freeBytesWithSpareAtRest();
    for (var each : recent.entrySet()) {
      Recent runs = each.getValue();
      if (RUNS_AHEAD * runs.last.grownBytes <= freeBytes) {
        continue;
      }
      long added = tuples.stream().filter(it -> it.type() == each.getKey()).count();
      long triggers = added + waiting.getOrDefault(each.getKey(), 0L);
      long expectedBytes =
          Math.min(runs.last.expectedBytes(triggers), runs.beforeLast.expectedBytes(triggers));
      if (added > 0 && expectedBytes > 0 && RUNS_AHEAD * expectedBytes > freeBytes) {
        throw new Refusal(
            Reply.Why.FULL,
            "partition %d has no room for two more runs that add %d bytes, as recent ones did: %s"
                .formatted(partition, expectedBytes, room.whyNot()));
      }
    }
  }

  void noteSaved(List<Tuple> tuples, Engine engine) {
    for (int from = 0, to; from < tuples.size(); from = to) {
      int type = tuples.get(from).type();
      to = from + 1;
      while (to < tuples.size() && tuples.get(to).type() == type) {
        to++;
      }
      if (engine.schema().countTriggers(tuples.subList(from, from + 1)) > 0) {
        waiting.merge(type, (long) to - from, Long::sum);
      }
    }
  }

  void runAdmitted() {
    long bytes = room.spaceBytes();
    long grownBytes = Math.max(0, bytes - bytesAtAdmission);
    running.forEach((type, triggers) -> {
      Recent before = recent.get(type);
      recent.put(
          type, new Recent(new Sample(triggers, grownBytes), before == null ? NONE : before.last));
    });
    bytesAtAdmission = bytes;
    running = waiting;
    waiting = new HashMap<>();
  }
}
