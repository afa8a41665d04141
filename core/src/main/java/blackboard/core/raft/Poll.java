package blackboard.core.raft;

import blackboard.core.raft.Message.Vote;
import java.util.ArrayList;
import java.util.List;

/** The answers to one request for votes, real or trial. */
final class Poll {
  static final class Ballot extends Seat {
    boolean granted;

    Ballot(int node) {
      super(node);
    }
  }

  final long term;
  final List<Ballot> ballots = new ArrayList<>();

  Poll(long term, List<Integer> voters, List<Integer> gone) {
    this.term = term;
    for (int node : voters) {
      Ballot ballot = new Ballot(node);
      ballot.voter = true;
      ballot.gone = gone.contains(node);
      ballots.add(ballot);
    }
  }

  void record(int node, Vote vote) {
    for (Ballot ballot : ballots) {
      if (ballot.node == node && !ballot.granted) {
        ballot.granted = vote.granted() && vote.term() == term;
        ballot.bootId = vote.bootId();
        ballot.sure = vote.sure();
      }
    }
  }

  boolean answered(int node) {
    return ballots.stream().anyMatch(ballot -> ballot.node == node && ballot.bootId != 0);
  }

  boolean won() {
    return Seat.quorumValue(ballots, ballot -> ballot.granted ? 1 : 0) == 1;
  }
}
