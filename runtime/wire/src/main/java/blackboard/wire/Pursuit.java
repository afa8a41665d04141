package blackboard.wire;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;

/**
 * One call's search for the replica that can answer it: whom to ask next, and how soon. Clients,
 * commands and nodes all search in this way, each over its own links.
 */
public final class Pursuit {
  private static final int EAGER_TRIES = 3;
  private static final long MAX_PAUSE_MILLIS = 100;

  private final RandomGenerator random;

  /** The nodes that failed the call in the present round of the replicas. */
  private final List<Integer> failed = new ArrayList<>();

  private int tries;

  public Pursuit(RandomGenerator random) {
    this.random = random;
  }

  public int tries() {
    return tries;
  }

  public void fail(int node) {
    failed.add(node);
  }

  public boolean hasFailed(int node) {
    return failed.contains(node);
  }

  public boolean haveAllFailed(List<Integer> holders) {
    return failed.containsAll(holders);
  }

  /** Begins a try, and a new round if every holder has failed. */
  public void begin(List<Integer> holders) {
    if (haveAllFailed(holders)) failed.clear();
    tries++;
  }

  /**
   * The node for the try that has begun.
   *
   * @param presumed the node that is thought to lead, or 0
   * @param mayRepeat whether one that has failed is better than one that is silent
   */
  public int choose(int presumed, List<Integer> holders, IntPredicate isLively, boolean mayRepeat) {
    if (presumed != 0 && isLively.test(presumed)) return presumed;
    List<Integer> left = holders.stream().filter(node -> !hasFailed(node)).toList();
    for (int node : left) {
      if (isLively.test(node)) return node;
    }
    for (int i = 0; i < holders.size() && mayRepeat; i++) {
      int node = holders.get((tries + i) % holders.size());
      if (isLively.test(node)) return node;
    }
    return left.getFirst();
  }

  /** How long to wait before asking another node. */
  public long gapMillis() {
    return tries < EAGER_TRIES ? 0 : pauseMillis();
  }

  /** How long to wait when waiting is all that helps. */
  public long pauseMillis() {
    long most = Math.min(MAX_PAUSE_MILLIS, 1L << Math.min(tries, 10));
    return random.nextLong(most / 2, most + 1);
  }
}
