package blackboard.core.host;

import blackboard.core.machine.Allowance;
import blackboard.core.raft.Raft;
import java.util.HashMap;
import java.util.Map;

/** What one replica has told its leader of its room, and what its followers have told it. */
final class Allowances {
  /**
   * A follower that is only slow must not be overrun, but a dead one must not hold back for ever.
   */
  private static final long HEED_ABSENT_NANOS = 30_000_000_000L;

  private record Heard(Allowance allowance, long presentNanos) {}

  private final Map<Integer, Heard> heard = new HashMap<>();
  private Allowance told = Allowance.UNLIMITED;
  private int toldNode;
  private long toldTerm;

  void heard(int follower, Allowance allowance, long nanos) {
    heard.put(follower, new Heard(allowance.at(follower), nanos));
  }

  /** What all followers allow. */
  Allowance ofFollowers(Raft raft, long nanos) {
    Allowance all = Allowance.UNLIMITED;
    for (Raft.Peer peer : raft.peers()) {
      Heard last = heard.get(peer.node());
      if (last != null && (peer.answering() || nanos - last.presentNanos < HEED_ABSENT_NANOS)) {
        all = all.and(last.allowance);
        if (peer.answering()) {
          heard(peer.node(), last.allowance, nanos);
        }
      }
    }
    return all;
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
