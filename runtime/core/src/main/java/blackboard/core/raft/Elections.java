package blackboard.core.raft;

import blackboard.core.limits.HostTimings;
import blackboard.core.raft.Message.AskVote;
import blackboard.core.raft.Message.Seek;
import blackboard.core.raft.Message.Vote;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A replica's part in choosing leaders, as voter and as candidate (sections 3.4 and 9.6 of Ongaro's
 * thesis).
 *
 * <p>It departs from the thesis in having no timer while a leader is known: the node says when the
 * leader is lost. Voters then stand in the order of the member list, a little apart, so the first
 * usually wins at once.
 */
final class Elections {
  private static final int MAX_DOUBLINGS = 3;

  private final Raft raft;
  private final Environment environment;

  /** The votes of the present term. They still count during a trial for the next. */
  private @Nullable Poll poll;

  private @Nullable Poll trial;

  /**
   * The last trial that was refused for the leader's sake. Its candidate may only have noticed
   * first.
   */
  private @Nullable AskVote refused;

  private int refusedNode;
  private long handedTerm;
  private List<Integer> silent = List.of();
  private List<Integer> amnesic = List.of();
  private int attempts;
  private long timer;
  private boolean mayLeadAlone = true;

  /** Not saved: after a restart, the operator's command tells it again. */
  private long bestTerm = Long.MAX_VALUE;

  private long bestIndex;

  Elections(Raft raft, Environment environment) {
    this.raft = raft;
    this.environment = environment;
  }

  /** The voters that did not answer this replica's last complete attempt. */
  List<Integer> silentVoters() {
    return silent;
  }

  List<Integer> amnesicMembers() {
    return amnesic;
  }

  /** Whether an election has gone on for longer than a healthy one takes. */
  boolean isStuck() {
    return attempts > MAX_DOUBLINGS;
  }

  /** A new group's first voter stands at once. Any other replica first listens for a leader. */
  void start(boolean founding) {
    int rank = rank(raft.self, 0);
    boolean first = rank == 0 && (founding || raft.members().voters().size() == 1);
    standAfter(
        first
            ? 0
            : HostTimings.ELECTION_GRACE_MILLIS * (founding ? 3 : 1)
                + rank * HostTimings.ELECTION_RETRY_MILLIS);
  }

  void allowLeadingAlone(boolean allowed) {
    if (allowed && !mayLeadAlone && raft.leader() == 0) {
      standAfter(0);
    }
    mayLeadAlone = allowed;
  }

  void learnOfBestLog(long term, long index) {
    boolean wasHeldBack = mayMissMembers();
    bestTerm = term;
    bestIndex = index;
    if (wasHeldBack && raft.leader() == 0) {
      standAfter(0);
    }
  }

  /**
   * Whether the voters that are left are no majority, and a survivor may have a later log. The gone
   * could then have changed the members behind their backs, and none of them would know to object.
   */
  boolean mayMissMembers() {
    List<Integer> voters = raft.members().voters();
    long lastIndex = raft.log.lastIndex();
    long lastTerm = raft.log.term(lastIndex);
    return 2 * voters.stream().filter(raft.gone()::contains).count() >= voters.size()
        && (lastTerm < bestTerm || (lastTerm == bestTerm && lastIndex < bestIndex));
  }

  void leaderLost(int leader) {
    // One that is not fit stands last, or the group would stop again for a handover.
    long turn =
        rank(raft.self, leader)
            + (environment.isFitToLead() ? 0L : raft.members().voters().size() - 1L);
    standAfter(turn * HostTimings.ELECTION_TURN_MILLIS + environment.random(5));
    AskVote early = refused;
    refused = null;
    if (early != null && refusedNode != leader && !raft.gone().contains(refusedNode)) {
      receive(refusedNode, early);
    }
  }

  void leaderFound() {
    refused = null;
    timer++;
    attempts = 0;
    poll = null;
    trial = null;
    silent = List.of();
    amnesic = List.of();
  }

  /** Drops the votes so far, and stands later unless a leader is found first. */
  void countAfresh() {
    poll = null;
    trial = null;
    standAfter(
        HostTimings.ELECTION_GRACE_MILLIS + environment.random(HostTimings.ELECTION_GRACE_MILLIS));
  }

  /** A voter has appeared, so an attempt that is waiting for it may now succeed. */
  void voterAppeared(int node) {
    askAgain(node, poll, false);
    askAgain(node, trial, true);
  }

  private void askAgain(int node, @Nullable Poll open, boolean isTrial) {
    if (open != null && !open.answered(node) && raft.members().voters().contains(node)) {
      raft.send(node, request(node, open.term, isTrial));
    }
  }

  void receive(int from, AskVote ask) {
    int order = compareLog(ask);
    if (order >= 0) {
      raft.doubtUnlessNamed(ask.voterBootId());
    }
    boolean granted;
    if (ask.trial()) {
      granted = ask.term() > raft.term() && order >= 0 && yieldsTo(from, order);
    } else {
      raft.observe(ask.term());
      granted =
          ask.term() == raft.term()
              && order >= 0
              && raft.leader() == 0
              && raft.memory.voteFor(from, ask.bootId());
    }
    boolean unpromoted =
        !raft.members().voters().contains(raft.self) && !raft.memory.isOutdated(ask.reachedEpoch());
    raft.send(
        from,
        new Vote(
            granted ? ask.term() : raft.term(),
            ask.trial(),
            granted,
            ask.bootId(),
            raft.log.bootId(),
            raft.log.sure(),
            unpromoted));
    if (ask.trial() && !granted && raft.leader() != 0) {
      refused = ask;
      refusedNode = from;
      raft.checkLeader(from);
    } else if (order < 0 && raft.leader() == 0 && trial == null && poll == null) {
      standAfter(environment.random(HostTimings.ELECTION_TURN_MILLIS / 4));
    }
  }

  void receive(int from, Vote vote) {
    if (!(vote.trial() && vote.granted())) {
      raft.observe(vote.term());
    }
    Poll counted = vote.trial() ? trial : poll;
    if (counted != null && vote.candidateBootId() == raft.log.bootId()) {
      counted.record(from, vote);
      conclude();
    }
  }

  /** Stands at the leader's request. */
  void takeOver() {
    handedTerm = raft.term() + 1;
    stand();
  }

  /** Starts a real election, if this replica may lead. */
  private void stand() {
    if (!mayStand()) {
      return;
    }
    long term = raft.term() + 1;
    raft.observe(term);
    raft.memory.voteFor(raft.self, raft.log.bootId());
    Poll opened = open(term, false);
    poll = opened;
    retryLater();
    // Its own vote counts only once it is durable, like any other.
    raft.log.sync(() -> {
      if (opened.equals(poll)) {
        opened.record(raft.self, ownVote(term, false));
        conclude();
      }
    });
  }

  private void standAfter(long delayMillis) {
    long expected = ++timer;
    environment.schedule(
        delayMillis,
        () -> {
          if (timer == expected) {
            timeOut();
          }
        });
  }

  private void timeOut() {
    Poll last = trial;
    if (last != null) {
      silent = raft.members().voters().stream().filter(node -> !last.answered(node)).toList();
      amnesic = Amnesia.blockers(raft, last.ballots);
    }
    trial = null;
    if (raft.memory.isSaving()) {
      // This counts, so that a replica whose disk hangs stops holding calls for its election.
      attempts++;
      standAfter(
          HostTimings.ELECTION_RETRY_MILLIS
              + environment.random(HostTimings.ELECTION_RETRY_MILLIS));
    } else if (mayStand()) {
      retryLater();
      Poll opened = open(raft.term() + 1, true);
      opened.record(raft.self, ownVote(opened.term, true));
      trial = opened;
      conclude();
    } else {
      raft.sendToMembers(new Seek());
    }
  }

  private void retryLater() {
    int delayMillis = HostTimings.ELECTION_RETRY_MILLIS << Math.min(attempts++, MAX_DOUBLINGS);
    standAfter(delayMillis + environment.random(delayMillis));
  }

  private void conclude() {
    if (poll != null && poll.answered(raft.self) && isWon(poll)) {
      if (poll.term > 1) {
        environment.elected(poll.term == handedTerm);
      }
      raft.lead(poll.ballots);
    } else if (trial != null && isWon(trial)) {
      stand();
    }
  }

  private boolean isWon(Poll counted) {
    return counted.won() && Amnesia.blockers(raft, counted.ballots).isEmpty();
  }

  /** Decides a trial vote for a candidate whose log is good enough. */
  private boolean yieldsTo(int candidate, int logOrder) {
    if (raft.leader() != 0 && raft.leader() != candidate) {
      return false;
    }
    if (raft.leader() == candidate) {
      raft.loseLeader();
    }
    if (trial != null && !trial.answered(candidate)) {
      // Two trials have crossed. If both went on, the real votes would split.
      if (logOrder == 0 && rank(raft.self, 0) < rank(candidate, 0)) {
        askAgain(candidate, trial, true);
        return false;
      }
      trial = null;
    }
    return true;
  }

  private Poll open(long term, boolean isTrial) {
    Poll opened = new Poll(term, raft.self, raft.members(), raft.gone());
    for (Poll.Ballot ballot : opened.ballots) {
      if (ballot.node != raft.self) {
        raft.send(ballot.node, request(ballot.node, term, isTrial));
      }
    }
    return opened;
  }

  private AskVote request(int node, long term, boolean isTrial) {
    long lastIndex = raft.log.lastIndex();
    return new AskVote(
        term,
        isTrial,
        raft.log.bootId(),
        lastIndex,
        raft.log.term(lastIndex),
        raft.members().reachedEpoch(),
        raft.members().bootIdOf(node));
  }

  private Vote ownVote(long term, boolean isTrial) {
    long bootId = raft.log.bootId();
    return new Vote(term, isTrial, true, bootId, bootId, raft.log.sure(), false);
  }

  /** Positive if the candidate's log is ahead of this replica's. */
  private int compareLog(AskVote ask) {
    if (raft.memory.isOutdated(ask.reachedEpoch())) {
      return -1;
    }
    long lastIndex = raft.log.lastIndex();
    int byTerm = Long.compare(ask.lastTerm(), raft.log.term(lastIndex));
    return byTerm != 0 ? byTerm : Long.compare(ask.lastIndex(), lastIndex);
  }

  private boolean mayStand() {
    List<Integer> voters = raft.members().voters();
    boolean heldBack = !mayLeadAlone && !raft.log.sure() && voters.size() == 1;
    // Without a gone voter, a learner may hold the one log that all the others would vote for.
    boolean eligible =
        voters.contains(raft.self)
            || (raft.members().contains(raft.self) && !raft.gone().isEmpty());
    return eligible && !raft.lacksCommitted() && !heldBack && !mayMissMembers();
  }

  private int rank(int node, int skipped) {
    List<Integer> voters = raft.members().voters().stream().filter(n -> n != skipped).toList();
    return voters.contains(node) ? voters.indexOf(node) : voters.size();
  }
}
