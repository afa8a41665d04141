package blackboard.wire.control;

import blackboard.wire.Group;
import blackboard.wire.codec.Since;
import blackboard.wire.memory.Account;
import blackboard.wire.space.SpaceSpec;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * What one node sees.
 *
 * @param cpuNanos the processor time that its process has used
 * @param problems what is wrong at this node, in words for a user
 */
public record NodeStatus(
    long cluster,
    Incarnation self,
    long mapVersion,
    long cpuNanos,
    NodeLoad load,
    List<String> problems,
    List<Replica> replicas,
    Memory memory,
    Fitness fitness,
    @Since(7) List<Unloaded> unloaded) {
  private static final Pattern NEED = Pattern.compile("space \\S+ needs its operator: ");

  /** The problem of a space that neither room nor another node would mend. */
  public static String needOf(String space, String why) {
    return "space %s needs its operator: %s".formatted(space, why);
  }

  /** Without those of single spaces, which any other node would have too. */
  public List<String> ownProblems() {
    return problems.stream()
        .filter(it -> !memory.ofSpaces().contains(it) && !NEED.matcher(it).lookingAt())
        .toList();
  }

  /** The newest revision of a space, whose program this node has failed to load. */
  public record Unloaded(int space, int revision) {}

  public boolean failsToLoad(SpaceSpec spec) {
    return unloaded.contains(new Unloaded(spec.id(), spec.revision()));
  }

  public int node() {
    return self.node();
  }

  /** How much more a space may hold here before it reaches its quota; negative past it. */
  public long roomBytes(int space) {
    long own = 0;
    long others = 0;
    for (Replica replica : replicas) {
      own += replica.group().space() == space ? replica.sizeBytes() : 0;
      others += replica.group().space() == space ? 0 : replica.sizeBytes();
    }
    int times = Account.QUOTA_TIMES_FREE;
    return load.holdings().capacityBytes() - own - others / (times + 1) * times;
  }

  /**
   * The node's account of its memory.
   *
   * @param refusals how often readers were refused memory
   * @param ofSpaces those of the node's problems that are one space's lack of room
   */
  public record Memory(long limitBytes, List<Held> held, long refusals, List<String> ofSpaces) {
    public static final Memory UNKNOWN = new Memory(0, List.of(), 0, List.of());
  }

  /**
   * How well the node keeps its part in consensus.
   *
   * @param elections how often one of its replicas has replaced a leader that was lost
   * @param handovers how often one has been handed the lead
   * @param ailment why it is {@link #unfit} if it is stalled, and otherwise its {@link #slowness}
   * @param stalled whether it can acknowledge nothing: it is unfit, or its disk has hung or has no
   *     room
   */
  public record Fitness(long elections, long handovers, Optional<String> ailment, boolean stalled) {
    public static final Fitness UNKNOWN = new Fitness(0, 0, Optional.empty(), false);

    /** How it is slow, in words for a user, while it is too slow to lead. */
    public Optional<String> slowness() {
      return stalled ? Optional.empty() : ailment;
    }

    /** Why it has withdrawn and counts as dead, in words for a user, if it has. */
    public Optional<String> unfit() {
      return stalled ? ailment : Optional.empty();
    }
  }

  /** What is charged for one use. */
  public record Held(String use, long bytes) {}

  /**
   * One of the node's replicas.
   *
   * @param leader the node that it takes for the leader, or 0
   * @param sure false until it has caught up after starting on a disk that it cannot vouch for
   * @param lastTerm the term of the last entry in its log
   * @param targetEpoch the epoch of the placement that those members are moving towards
   * @param current from a leader: the voters that are in touch, sure, and hold on disk all that was
   *     committed two seconds ago
   * @param reason what the group waits for, in words for a user; empty if it has a leader
   * @param ready whether its space's present program is loaded
   * @param parked from a leader: the tasks that have failed
   * @param inDoubt from a leader: the taken tuples whose delivery was not confirmed
   */
  public record Replica(
      Group group,
      long term,
      int leader,
      boolean sure,
      long lastTerm,
      long lastIndex,
      List<Integer> voters,
      List<Integer> learners,
      long targetEpoch,
      List<Integer> current,
      String reason,
      boolean ready,
      long sizeBytes,
      long parked,
      @Since(7) long inDoubt) {}
}
