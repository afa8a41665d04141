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

  Poll(long term, int candidate, Members members, List<Integer> gone) {
    this.term = term;
    List<Integer> voters = members.voters();
    for (Members.Member member : members.all()) {
      int node = member.node();
      if (!member.voter() && voters.size() > 2 && node != candidate) {
        continue;
      }
      Ballot ballot = new Ballot(node);
      ballot.voter = member.voter();
      ballot.namedBootId = member.bootId();
      ballot.gone = gone.contains(node);
      ballots.add(ballot);
    }
  }

  void record(int node, Vote vote) {
    for (Ballot ballot : ballots) {
      if (ballot.node == node && !ballot.granted) {
        // A learner's log may be ahead of every voter's, with entries that never committed.
        ballot.granted =
            (vote.granted() && vote.term() == term)
                || (!ballot.voter && vote.unpromoted() && (vote.trial() || vote.term() == term));
        ballot.bootId = vote.bootId();
        ballot.claimsSure = vote.sure();
      }
    }
  }

  boolean answered(int node) {
    return ballots.stream().anyMatch(ballot -> ballot.node == node && ballot.bootId != 0);
  }

  /**
   * A learner of one or two voters may have been promoted by an entry that only it and one voter
   * hold. If that voter has forgotten it, only the learner knows, so it must agree too.
   */
  boolean won() {
    return Seat.quorumValue(ballots, ballot -> ballot.granted ? 1 : 0) == 1
        && (ballots.stream().allMatch(ballot -> !ballot.voter || ballot.gone || ballot.isSure())
            || ballots.stream().allMatch(ballot -> ballot.voter || ballot.gone || ballot.granted));
  }
}
