package blackboard.core.raft;

import blackboard.core.limits.Eras;
import blackboard.core.raft.Message.Append;
import blackboard.core.raft.Message.AskVote;
import java.util.List;
import java.util.stream.LongStream;

/**
 * How one replica goes on, on an operator's word, when its group has lost voters or entries for
 * good. Consensus alone would wait for them for ever.
 */
public final class Losses {
  private final Raft raft;
  private final Log log;
  private final Memory memory;
  private final Elections elections;

  /** The nodes for whose loss this process last began an era. */
  private List<Integer> acceptedLosses = List.of();

  Losses(Raft raft, Log log, Memory memory, Elections elections) {
    this.raft = raft;
    this.log = log;
    this.memory = memory;
    this.elections = elections;
  }

  /**
   * Stops listening to a voter and waiting for it, on an operator's word that it is gone. The term
   * and index are those at the end of the latest log among the survivors. The voter is taken back
   * if it returns before the group has gone on without it.
   */
  public void declareGone(int node, long bestTerm, long bestIndex) {
    elections.learnOfBestLog(bestTerm, bestIndex);
    boolean mayBeMember = raft.members().contains(node) || raft.members().all().isEmpty();
    if (node == raft.self || raft.gone().contains(node) || !mayBeMember) {
      return;
    }
    memory.declareGone(node);
    raft.goOnWithout(node);
  }

  /**
   * Begins an era, on an operator's word that commits may have gone with these nodes. That word is
   * repeated until the group serves. A repeat must not depose the leader that it has brought about,
   * or a follower that needs longer to catch up would start again each time. This replica need not
   * know of that leader, since it ignores entries while it waits for room or for an image.
   */
  public void acceptLossOf(List<Integer> nodes, long term) {
    boolean isUnderWay =
        nodes.equals(acceptedLosses)
            && !raft.gone().isEmpty()
            && nodes.stream().filter(raft.members()::contains).allMatch(raft.gone()::contains);
    if (!isUnderWay) {
      acceptedLosses = List.copyOf(nodes);
      beginEraAfter(term);
    }
  }

  /**
   * Makes sure that every later leader knows that commits may have been lost; see {@link Eras}.
   * Only then does this replica stop waiting for them.
   */
  private void beginEraAfter(long term) {
    raft.observe(Eras.firstTermAfter(term));
    memory.dropFloor();
    if (raft.isAmnesic()) {
      log.endAmnesia();
    }
  }

  /**
   * Whether a message is to be heeded. One from a gone voter is only if that voter is taken back.
   */
  boolean admits(int from, Message message) {
    if (raft.gone().contains(from)) {
      if (raft.leader() != 0 || !showsNoLostEntries(message)) {
        return false;
      }
      // Others may not have been told, and wait for its vote while it waits for this replica's.
      memory.takeBack(from);
      elections.countAfresh();
    }
    return true;
  }

  /**
   * Whether a gone voter's message shows that the group has not overwritten what that voter may
   * take to be committed. Doing so needs a later term's entry on every voter that is left, and then
   * its log would neither be ahead of this one, nor a part of it, nor win it an election.
   */
  private boolean showsNoLostEntries(Message message) {
    long lastTerm = log.term(log.lastIndex());
    return (message instanceof Append append && append.term() >= raft.term())
        || (message instanceof AskVote ask
            && (ask.lastTerm() >= lastTerm
                || (ask.lastIndex() >= log.firstIndex()
                    && raft.holds(ask.lastIndex(), ask.lastTerm()))));
  }

  /** An empty disk is not: its node has accepted no loss, since it could see none. */
  private boolean isCutBack() {
    return raft.lacksCommitted() && (memory.hasFloor() || log.lastIndex() > 0);
  }

  /** Whether it is the only voter and has lost entries, and no operator has accepted that yet. */
  public boolean hasLostAlone() {
    return raft.isAmnesic()
        && raft.members().voters().equals(List.of(raft.self))
        && raft.members().bootIdOf(raft.self) != log.bootId()
        && !hasBegunEra();
  }

  private boolean hasBegunEra() {
    return Eras.of(raft.term()) > Eras.of(log.term(log.lastIndex()));
  }

  /** Whether its log has been cut back, and an operator has accepted that since it last grew. */
  public boolean hasAcceptedLoss() {
    return isCutBack() && hasBegunEra();
  }

  /**
   * Makes this replica the only voter if its log has been cut back, given that no other votes and
   * so nobody could give it what it lacks. The group then grows to its target again.
   */
  public void goOnAlone(long epoch, List<Integer> target, long reachedEpoch) {
    if (isCutBack() && raft.leader() == 0 && raft.members().epoch() <= epoch) {
      voteAlone(epoch, target, reachedEpoch);
    }
  }

  /** Makes the era that an heir begins a later one than this term's, unless its log has grown. */
  public void learnOfTerm(long term, long lastIndex) {
    if (!raft.isFollowing() && log.lastIndex() == lastIndex && raft.term() < term) {
      raft.observe(term);
    }
  }

  /**
   * The same on an operator's word that a log which has missed a move is the best that is left. A
   * log that has changed since the operator saw it shows that the group is alive.
   */
  public void inherit(
      long lastTerm, long lastIndex, long epoch, List<Integer> target, long reachedEpoch) {
    if (!raft.isFollowing() && log.lastIndex() == lastIndex && log.term(lastIndex) == lastTerm) {
      // A map that has lost moves is behind this replica, which would take its own entry for old.
      long reached =
          LongStream.of(
                  reachedEpoch,
                  raft.members().reachedEpoch(),
                  memory.fencedEpoch(),
                  memory.bornEpoch())
              .max()
              .orElseThrow();
      voteAlone(Math.max(reached, Math.max(epoch, raft.members().epoch())), target, reached);
    }
  }

  private void voteAlone(long epoch, List<Integer> target, long reachedEpoch) {
    beginEraAfter(raft.term());
    var only = List.of(new Members.Member(raft.self, true, 0));
    raft.propose(new Members(only, epoch, target, reachedEpoch, raft.commitIndex()));
  }

  /**
   * Whether a message shows that this replica must start again empty. It had no vote when its group
   * went back, so it may hold commits that the leader has lost.
   */
  public boolean isOutlivedBy(Message message) {
    if (!(message instanceof Append append)
        || log.lastIndex() == 0
        || raft.wasFilledIn(append.term())) {
      return false;
    }
    // A move that the control group has lost may have given it a vote, and even a leader.
    long seenEpoch = Math.max(raft.members().epoch(), memory.bornEpoch());
    return (append.toLearner() && Eras.precedes(seenEpoch, append.reachedEpoch()))
        || (Eras.of(append.term()) > raft.followedEra()
            && append.term() >= raft.term()
            && (append.toLearner() || !raft.members().voters().contains(raft.self)));
  }
}
