package blackboard.core.host;

import blackboard.core.machine.Allowance;
import blackboard.core.raft.Raft;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;

/** What one replica has told its leader of its room, and what its followers have told it. */
final class Allowances {
  /** A follower that is only slow must not be overrun. */
  private static final long HEED_SLOW_NANOS = 30_000_000_000L;

  /**
   * One that cannot be reached may only be pausing. If it returns later than this, its {@link
   * Headroom} keeps it from a state that has outgrown it.
   */
  private static final long HEED_UNREACHABLE_NANOS = 1_000_000_000L;

  private record Heard(Allowance allowance, long presentNanos) {}

  private final Map<Integer, Heard> heard = new HashMap<>();
  private Allowance told = Allowance.UNLIMITED;
  private int toldNode;
  private long toldTerm;

  void heard(int follower, Allowance allowance, long nanos) {
    heard.put(follower, new Heard(allowance.at(follower), nanos));
  }

  /** What all followers allow. */
  Allowance ofFollowers(Raft raft, IntPredicate reachable, long nanos) {
    Allowance all = Allowance.UNLIMITED;
    for (Raft.Peer peer : raft.peers()) {
      Heard last = heard.get(peer.node());
      long heedNanos = reachable.test(peer.node()) ? HEED_SLOW_NANOS : HEED_UNREACHABLE_NANOS;
      if (last != null && (peer.answering() || nanos - last.presentNanos < heedNanos)) {
        all = all.and(last.allowance);
        if (peer.answering()) {
          heard(peer.node(), last.allowance, nanos);
        }
      }
    }
    return all;
  }

  /** What one follower last allowed. */
  Allowance of(int follower) {
    Heard last = heard.get(follower);
    return last == null ? Allowance.UNLIMITED : last.allowance;
  }

  /** Whether the leader should hear of this allowance, which then counts as told. */
  boolean isNews(Raft raft, Allowance now, long slackBytes) {
    if (raft.leader() == toldNode
        && raft.term() == toldTerm
        && now.diskIsShort() == told.diskIsShort()
        && Math.abs(now.quotaBytes() - told.quotaBytes()) < slackBytes) {
      return false;
    }
    told = now;
    toldNode = raft.leader();
    toldTerm = raft.term();
    return true;
  }

  /** What was told may have been lost. */
  void tellAgain() {
    toldNode = 0;
  }
}
