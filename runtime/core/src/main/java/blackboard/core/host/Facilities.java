package blackboard.core.host;

import blackboard.core.limits.Limits;
import blackboard.core.log.Storage;
import blackboard.core.mesh.Detours;
import blackboard.core.mesh.Links;
import blackboard.core.mesh.Loop;
import blackboard.wire.memory.Account;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * What all of a node's replicas share.
 *
 * @param waitingBytes the calls and posts that no machine has taken yet
 * @param unsentBytes the leaders' posts and answers that wait for commits
 */
record Facilities(
    int node,
    Loop loop,
    Threads threads,
    Readers readers,
    RandomGenerator random,
    Limits limits,
    Storage storage,
    Owner owner,
    Links links,
    Detours detours,
    LeaderRouter router,
    Checkup checkup,
    Account memory,
    AtomicLong waitingBytes,
    AtomicLong unsentBytes,
    Retention.Budget retained,
    ImageQueue images,
    LoadingLine loading,
    Successions successions,
    Consumer<Replica> flushAtEndOfTurn,
    NodeRoom room) {
  /** Beyond this, a timer that was set in a famine would outlast it by many seconds. */
  private static final int MOST_SLOWDOWN = 5;

  /** How many times as long as usual the replicas' timers take. No promise rests on any of them. */
  int slowdown() {
    return Math.min(links.slowdown(), MOST_SLOWDOWN);
  }
}
