package blackboard.core.limits;

/**
 * The fixed timings of failure detection and replication. {@link Limits} has those that depend on a
 * node's heap, and {@link Tuning} those of membership; each checks itself against these.
 */
public final class HostTimings {
  /** The beat between nodes that share a group. Five missed beats are a quarter of a second. */
  public static final int PROMPT_BEAT_MILLIS = 50;

  /** The beat on a link that only carries posts. No election hangs on one, and a node has many. */
  public static final int LOOSE_BEAT_MILLIS = 200;

  /**
   * Where every node has a link to every other, each so many links add that much again to the loose
   * beat, since packets are a small machine's main cost. A new leader announces itself, so these
   * beats matter only to a new channel or a detour.
   */
  public static final int LINKS_PER_LOOSE_BEAT = 13;

  /** The slowest that this makes it. */
  public static final int LOOSEST_BEAT_MILLIS = 1000;

  /**
   * In a large cluster, the beat on such a link while it carries nothing. Until then, each stage
   * may meet a dead relay on another link, so it must not be much longer than a failover.
   */
  public static final int IDLE_BEAT_MILLIS = 400;

  /** Such a link falls quiet this long after it last carried something urgent. */
  public static final int URGED_MILLIS = 3000;

  /**
   * A node's quiet links to its row beat in turn, this far apart, and so do those to its column.
   * Whoever misses a beat tells the others.
   */
  public static final int QUIET_TURN_MILLIS = 300;

  /** The beat on any other quiet link. */
  public static final int QUIET_BEAT_MILLIS = 5000;

  /**
   * A quiet link that carries only posts beats this often, as in a wide mesh: a new leader
   * announces itself.
   */
  public static final int UNHURRIED_BEAT_MILLIS = 800;

  /**
   * The beat of small heaps in a large cluster, which share a machine by the hundred and get few
   * turns.
   */
  public static final int CROWDED_BEAT_MILLIS = 500;

  /** Posts that could go another way do so once a beat is this many beats late. */
  public static final int OVERDUE_BEATS = 2;

  /** How long a late beat is remembered, at most. Meanwhile the next may be twice as late. */
  public static final int HICCUP_MEMORY_MILLIS = 60_000;

  /** A beat later than this is taken for an outage, and earns patience only when it is repeated. */
  public static final int LONGEST_HICCUP_MILLIS = 400;

  /** The patience that can be earned with a failover still done in two seconds. */
  public static final int MOST_PATIENCE_MILLIS = 1600;

  /** The same while this node is short of time too, when elections would only add to the load. */
  public static final int OVERLOADED_PATIENCE_MILLIS = 4000;

  /** A node whose own beat was this late counts as short of time, */
  public static final int STARVED_MILLIS = 200;

  /** and it does so for this long. */
  public static final int STARVED_MEMORY_MILLIS = 10_000;

  /**
   * A link that was given up stays open this long, since a handshake would add to a busy peer's
   * load.
   */
  public static final int CLOSING_MILLIS = 3000;

  /**
   * A link that nothing needs closes after this long, and five times as long in a large cluster.
   */
  public static final int IDLE_LINK_MILLIS = 20_000;

  /** A busy large cluster opens each standby link within this long, and then uses it as often. */
  public static final int STANDBY_KNOCK_MILLIS = 30_000;

  /** A link on which nothing has arrived for this long counts as cut. TCP has tried three times. */
  public static final int STALLED_LINK_MILLIS = 700;

  /** A link that stalls again within this long is then left alone, for twice as long each time, */
  public static final int RELAPSE_MILLIS = 60_000;

  /** and for at most this long. */
  public static final int LONGEST_REST_MILLIS = 30_000;

  /** How often a node looks at its replicas' room, logs and checkpoints, and at its detours. */
  public static final int CHORE_MILLIS = 200;

  /** Voters stand this far apart, which is longer than an election takes in one data centre. */
  public static final int ELECTION_TURN_MILLIS = 40;

  /** The wait before a second attempt at an election. It doubles with each of the next three. */
  public static final int ELECTION_RETRY_MILLIS = 100;

  /**
   * How long a replica that has started, or seen a later term, listens for a leader before it
   * stands.
   */
  public static final int ELECTION_GRACE_MILLIS = 300;

  /**
   * How long a leader without a quorum stays: enough for a connection that was only reset to open
   * again.
   */
  public static final int RECONNECT_MILLIS = 100;

  /** How long a leader that was heard from while it counted as unreachable has to be reached. */
  public static final int LATE_WORD_MILLIS = 500;

  /** How often a leader asks the followers that owe it an answer. */
  public static final int LEADER_TICK_MILLIS = 200;

  /** A follower whose node beats, but which owes an answer for this long, counts as absent. */
  public static final int SILENT_FOLLOWER_MILLIS = 4000;

  /**
   * Nothing is proposed during a handover, so one that is not done after this long is abandoned.
   */
  public static final int HANDOVER_MILLIS = 1000;

  /** A disk hangs if the log has waited this long with no sync finished. */
  public static final int HUNG_DISK_MILLIS = 2000;

  /** The same for other files, whose steps are larger. */
  public static final int LONG_HUNG_DISK_MILLIS = 10_000;

  /** How often an idle node tries its disk. */
  public static final int PROBE_DISK_MILLIS = 5000;

  /** A node that is unfit again soon after a return must then be well for this long, */
  public static final int SHORTEST_ABSENCE_MILLIS = 2500;

  /**
   * and twice as long each time, up to this. By then its replicas are usually rebuilt elsewhere.
   */
  public static final int LONGEST_ABSENCE_MILLIS = 40_000;

  /** A replica is not current if its disk lacks anything that was committed this long ago. */
  public static final int CURRENT_MILLIS = 2000;

  /** Status calls a space stalled once a run has waited this long. A failover takes less. */
  public static final int STALLED_RUN_MILLIS = 2000;

  /** A restarted node's log catches up at once, but its state takes seconds to load. */
  public static final int LOADING_MILLIS = 5000;

  /** How long calls and posts wait at a replica for the end of an election. */
  public static final int HOLD_MILLIS = 1500;

  /** A node measures its links, disk and processor over this long, and tells its partners. */
  public static final int CHECKUP_MILLIS = 500;

  /**
   * It limps once it has been much slower than they are for this long, which no collection lasts.
   */
  public static final int LIMP_MILLIS = 1500;

  /** The same for stolen time. After one checkup, partners that share the loss have not said so. */
  public static final int STOLEN_LIMP_MILLIS = 2 * CHECKUP_MILLIS;

  /**
   * It must then be well for this long before it leads again, and twice as long after each relapse.
   */
  public static final int RECOVERY_MILLIS = 10_000;

  /** The longest recovery. Relapses are forgotten after twice as long. */
  public static final int LONGEST_RECOVERY_MILLIS = 320_000;

  static {
    require(
        5 * LOOSEST_BEAT_MILLIS + CLOSING_MILLIS < IDLE_LINK_MILLIS / 2,
        "a dead loose link fails before it is taken for idle");
    require(
        2 * LOOSE_BEAT_MILLIS < CHECKUP_MILLIS && 2 * CHECKUP_MILLIS < LIMP_MILLIS,
        "a verdict rests on several beats and checkups");
    require(
        LOADING_MILLIS <= RECOVERY_MILLIS,
        "a node that has just started is loaded before it is handed a lead");
    require(
        ELECTION_TURN_MILLIS < ELECTION_RETRY_MILLIS,
        "the next voter stands before the first tries again");
    require(
        ELECTION_GRACE_MILLIS + 6 * ELECTION_RETRY_MILLIS < HOLD_MILLIS,
        "calls are held through two failed elections");
    require(
        MOST_PATIENCE_MILLIS + ELECTION_GRACE_MILLIS < 2000, "a failover takes under two seconds");
    require(
        LONGEST_HICCUP_MILLIS * 2 < MOST_PATIENCE_MILLIS, "one hiccup does not earn all patience");
    require(
        OVERLOADED_PATIENCE_MILLIS <= SILENT_FOLLOWER_MILLIS,
        "a node is given up before its replicas are");
    require(
        OVERLOADED_PATIENCE_MILLIS + CLOSING_MILLIS < IDLE_LINK_MILLIS / 2,
        "a dead link fails before it is taken for idle");
    require(
        5 * IDLE_BEAT_MILLIS < URGED_MILLIS,
        "a link that stops delivering fails before it is quiet");
    require(LEADER_TICK_MILLIS < HANDOVER_MILLIS, "a leader's waits last several ticks");
  }

  private HostTimings() {}

  static void require(boolean holds, String rule) {
    if (!holds) {
      throw new IllegalArgumentException("the limits break the rule that " + rule);
    }
  }
}
