package blackboard.core.raft;

import blackboard.core.log.Entry;
import blackboard.core.raft.Message.Accepted;
import blackboard.core.raft.Message.Append;
import blackboard.core.raft.Message.Rejected;

/** A replica's dealings with the leader of one term (section 3.5 of Ongaro's thesis). */
final class Follower {
  private final Raft raft;
  private final Log log;
  final int leader;
  final boolean beganEmpty;

  /** The log is known to be the leader's up to here. */
  private long heldIndex;

  private long round;
  private long toldDurableIndex;
  private boolean toldSure;
  private boolean answerDue;

  Follower(Raft raft, int leader) {
    this.raft = raft;
    this.log = raft.log;
    this.leader = leader;
    beganEmpty = log.lastIndex() == 0;
    toldSure = log.sure();
  }

  void receive(Append append) {
    if (!log.sure() && heldIndex == 0 && append.commitIndex() > log.lastIndex()) {
      raft.memory.raiseFloor(append.commitIndex());
    }
    long index = append.previousIndex();
    if (index >= log.firstIndex() && !raft.holds(index, append.previousTerm())) {
      reject(append);
      return;
    }
    for (Entry entry : append.entries()) {
      index++;
      if (index >= log.firstIndex() && !raft.holds(index, entry.term())) {
        raft.truncateAfter(index - 1);
        raft.append(entry);
      }
    }
    heldIndex = Math.max(heldIndex, index);
    answerDue |= append.probe() || append.round() > round;
    round = Math.max(round, append.round());
    raft.commit(Math.min(append.commitIndex(), heldIndex));
  }

  void flush() {
    long durableIndex = Math.min(heldIndex, raft.durableIndex());
    if (answerDue || durableIndex > toldDurableIndex || toldSure != log.sure()) {
      answerDue = false;
      toldDurableIndex = durableIndex;
      toldSure = log.sure();
      raft.send(
          leader,
          new Accepted(raft.term(), log.bootId(), toldSure, heldIndex, durableIndex, round));
    }
  }

  private void reject(Append append) {
    long hint = Math.min(append.previousIndex() - 1, log.lastIndex());
    while (hint >= log.firstIndex() && log.term(hint) > append.previousTerm()) {
      hint--;
    }
    raft.send(
        leader,
        new Rejected(
            raft.term(), log.bootId(), log.sure(), append.previousIndex(), hint, log.term(hint)));
  }
}
