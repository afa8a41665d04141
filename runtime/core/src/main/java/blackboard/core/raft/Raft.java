package blackboard.core.raft;

import blackboard.core.limits.Eras;
import blackboard.core.limits.HostTimings;
import blackboard.core.log.BootIds;
import blackboard.core.log.Entry;
import blackboard.core.raft.Message.Accepted;
import blackboard.core.raft.Message.Append;
import blackboard.core.raft.Message.AskVote;
import blackboard.core.raft.Message.ImageEnded;
import blackboard.core.raft.Message.ImageOffer;
import blackboard.core.raft.Message.ImagePiece;
import blackboard.core.raft.Message.ImageProgress;
import blackboard.core.raft.Message.NotLeading;
import blackboard.core.raft.Message.Rejected;
import blackboard.core.raft.Message.Seek;
import blackboard.core.raft.Message.TakeOver;
import blackboard.core.raft.Message.Vote;
import blackboard.wire.codec.Codec;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One replica's consensus. It owns the term, the vote, the members and the commit index, and is at
 * any time a {@link RaftLeader}, a {@link Follower} of a known leader, or in {@link Elections}.
 *
 * <p>Events only change state; {@link #flush} then sends what they made due, so a burst of events
 * costs one message to each peer. Nothing is sent while a change of term or vote is not durable.
 *
 * <p>It departs from Raft in not trusting every disk. A replica that may have forgotten something
 * has a new boot id and is <i>unsure</i>: it counts only in a quorum of every voter, until it holds
 * a committed entry that names that boot id. Such an entry was written after the forgetting, and
 * committed without relying on it, so whatever the replica promised before is settled. It also
 * tells the others to count no earlier boot id, since a node may have several folders.
 */
public final class Raft {
  /** The kind of entry that belongs to the replicated machine. */
  public static final int DATA = 0;

  private static final int MEMBERS = 1;

  private static final Codec<Members> MEMBERS_CODEC = Codec.of(Members.class);

  /**
   * A leader's view of another member.
   *
   * @param returning whether it has lately come back, or the leader has yet to find where it stands
   */
  public record Peer(
      int node, boolean answering, boolean returning, boolean sure, long matchIndex) {}

  final int self;
  final Log log;
  final Memory memory;
  final MembersHistory history;
  private final Environment environment;
  private final int windowBytes;
  private final Elections elections;
  private final Losses losses;
  private final Durability durability;
  private @Nullable RaftLeader leader;
  private @Nullable Follower follower;

  private long commitIndex;
  private long followedEra;
  private long wantedEpoch = -1;
  private List<Integer> wantedVoters = List.of();
  private boolean reviewDue = true;
  private boolean steering;

  /**
   * Recovers a replica from its log.
   *
   * @param base the members as of the log's checkpoint, or the founders if it has none
   */
  public Raft(int self, Log log, Members base, int windowBytes, Environment environment) {
    this.self = self;
    this.log = log;
    this.environment = environment;
    this.windowBytes = windowBytes;
    elections = new Elections(this, environment);
    long baseIndex = log.checkpointIndex();
    memory = new Memory(log, baseIndex == 0 ? base : Members.NONE);
    losses = new Losses(this, log, memory, elections);
    durability = new Durability(log, environment::flushSoon);
    history = new MembersHistory(baseIndex, baseIndex == 0 ? memory.founders() : base);
    for (long index = baseIndex + 1; index <= log.lastIndex(); index++) {
      if (log.kind(index) == MEMBERS) {
        history.add(index, MEMBERS_CODEC.decode(log.entry(index).body()));
      }
    }
    commitIndex = Math.max(baseIndex, history.latest().commitIndex());
    followedEra = Eras.of(log.term(log.lastIndex()));
  }

  public void start() {
    // Damage can take the saved term and leave later entries.
    observe(log.term(log.lastIndex()));
    doubtUnlessNamed(members().bootIdOf(self));
    sendToMembers(new Seek());
    elections.start(term() == 0);
    environment.flushSoon();
  }

  public long term() {
    return memory.term();
  }

  /** The node that leads, or 0 if none is known. */
  public int leader() {
    return leader != null ? self : follower != null ? follower.leader : 0;
  }

  boolean isFollowing() {
    return follower != null;
  }

  /** Whether all that this replica holds has come from the leader of a term. */
  boolean wasFilledIn(long leaderTerm) {
    return follower != null && follower.beganEmpty && leaderTerm == term();
  }

  /** The era of the last leader whose log this replica has taken for its own. */
  long followedEra() {
    return followedEra;
  }

  public Losses losses() {
    return losses;
  }

  public long commitIndex() {
    return commitIndex;
  }

  long durableIndex() {
    return durability.index();
  }

  /** The newest members, committed or not. */
  public Members members() {
    return history.latest();
  }

  public Members membersAt(long index) {
    return history.at(index);
  }

  /** Whether this replica leads, is sure, and has committed an entry of its own term. */
  public boolean isEstablished() {
    return leader != null && commitIndex >= leader.startIndex && log.sure();
  }

  /** While this holds, nothing may be proposed. */
  public boolean isHandingOver() {
    return leader != null && leader.isHandingOver();
  }

  /** Whether this replica knows of committed entries that it does not hold. */
  public boolean lacksCommitted() {
    return memory.isBelowFloor() || hasMissedMove();
  }

  public boolean hasMissedMove() {
    return memory.isOutdated(members().reachedEpoch());
  }

  public boolean isAmnesic() {
    return BootIds.showsAmnesia(log.bootId(), log.sure());
  }

  /** The members whose {@link Amnesia} stopped this replica's last attempt to be elected. */
  public List<Integer> amnesicMembers() {
    return elections.amnesicMembers();
  }

  /** Whether no other replica need hold what this one has committed. */
  public boolean holdsAlone() {
    List<Integer> alone = List.of(self);
    return !lacksCommitted()
        && (members().voters().equals(alone) || membersAt(commitIndex).voters().equals(alone));
  }

  /**
   * Whether a message shows that the group has two histories. Its sender takes itself for a voter,
   * though this replica is sure that it votes alone, and has not added it.
   */
  public boolean isContestedBy(int from, Message message) {
    return (message instanceof Append || message instanceof AskVote)
        && log.sure()
        && !members().contains(from)
        && members().voters().equals(List.of(self));
  }

  /** The voters that an operator has declared gone, and that are not yet removed. */
  public List<Integer> gone() {
    return memory.gone();
  }

  public List<Integer> silentVoters() {
    return elections.silentVoters();
  }

  public boolean isElectionStuck() {
    return elections.isStuck();
  }

  public List<Peer> peers() {
    return leader == null ? List.of() : leader.peers();
  }

  /** The voters that a leader finds current; none if this replica does not lead. */
  public List<Integer> current() {
    return leader == null ? List.of() : leader.current();
  }

  /** The lowest index that has yet to be sent to a member that is keeping up. */
  public long lowestUnsentIndex() {
    return leader == null ? Long.MAX_VALUE : leader.lowestUnsentIndex();
  }

  /** Appends an entry for the machine, and returns its index. */
  public long propose(byte[] body) {
    check(isEstablished() && !isHandingOver(), "proposed without leading");
    append(new Entry(term(), DATA, body));
    return log.lastIndex();
  }

  /** The same for an entry of whose commit the followers need not hear at once. */
  public long proposeQuietly(byte[] body) {
    long index = propose(body);
    Objects.requireNonNull(leader).notices.quiet(index);
    return index;
  }

  /** Returns a round that starts after this call. See {@link #confirmedRound}. */
  public long requestRound() {
    environment.flushSoon();
    return leader == null ? Long.MAX_VALUE : leader.requestRound();
  }

  /** The newest round of this term in which a quorum said that this replica still leads. */
  public long confirmedRound() {
    return leader == null ? 0 : leader.confirmedRound();
  }

  /** Sets the voters to move towards, whenever this replica leads. */
  public void place(long epoch, List<Integer> voters) {
    if (epoch > wantedEpoch) {
      wantedEpoch = epoch;
      wantedVoters = List.copyOf(voters);
      reviewMembers();
    }
  }

  /**
   * Takes note that the group has reached a placement. Those who left it then have deleted their
   * replicas, and may since have started empty ones. Were they to heed a replica that missed the
   * move, together they could bring the old members back to life.
   */
  public void fence(long reachedEpoch) {
    boolean isNewEra = Eras.precedes(memory.fencedEpoch(), reachedEpoch);
    memory.fence(reachedEpoch, members().all().isEmpty());
    // It leads only what lost moves have left, and the group has gone on elsewhere.
    if (isNewEra && lacksCommitted()) {
      resign();
    }
  }

  /** Says no while the log of a sole, unsure voter may be from before its group grew. */
  public void allowLeadingAlone(boolean allowed) {
    elections.allowLeadingAlone(allowed);
  }

  public boolean transferLead(int node) {
    environment.flushSoon();
    return leader != null && isEstablished() && leader.transferLead(node);
  }

  /**
   * Becomes sure again under an earlier boot id, on proof that no other folder has used that since.
   * It does not if a leader has named a later one, or may be about to.
   */
  public void reinstate(long sureBootId) {
    if (leader() == 0 && !Seat.isSupplanted(sureBootId, members().bootIdOf(self))) {
      log.reinstate(sureBootId);
      elections.countAfresh();
      reviewMembers();
    }
  }

  /**
   * Lets a leader commit without this replica where it would need every voter, and says whether it
   * did. The replica becomes unsure, or else it could make a majority with some folder that those
   * commits supplant. Its term shows that it has used no vote which another has forgotten.
   *
   * @param reachedEpoch as in that leader's {@link Members}
   */
  public boolean abstain(int asker, long leaderTerm, long reachedEpoch) {
    boolean agrees =
        !gone().contains(asker)
            && !memory.isOutdated(reachedEpoch)
            && observe(leaderTerm)
            && leader == null;
    if (agrees) {
      log.doubt();
    }
    return agrees;
  }

  public void receive(int from, Message message) {
    if (!losses.admits(from, message)) {
      return;
    }
    environment.flushSoon();
    switch (message) {
      case Append append -> {
        if (!memory.isOutdated(append.reachedEpoch())
            && acceptLeader(from, append.term())
            && follower != null) {
          follower.receive(append);
        }
      }
      case Accepted accepted -> {
        if (observe(accepted.term()) && leader != null) {
          leader.receive(from, accepted);
        }
      }
      case Rejected rejected -> {
        if (observe(rejected.term()) && leader != null) {
          leader.receive(from, rejected);
        }
      }
      case AskVote ask -> elections.receive(from, ask);
      case Vote vote -> elections.receive(from, vote);
      case TakeOver takeOver -> {
        if (takeOver.term() == term() && leader() == from) {
          elections.takeOver();
        }
      }
      case Seek _ -> {
        if (leader == null) {
          send(from, new NotLeading(term()));
        }
        turnTo(from);
      }
      case NotLeading _ -> {
        // Whatever its term: it may have been removed since it led, and have started again empty.
        if (leader() == from) {
          loseLeader();
        }
      }
      case ImageOffer _, ImagePiece _, ImageProgress _, ImageEnded _ ->
          throw new IllegalArgumentException("images are streamed by the host");
    }
  }

  /** Messages to or from a node may have been lost, and it may be dead. */
  public void peerLost(int node) {
    if (leader != null) {
      leader.lost(node);
    } else if (leader() == node) {
      loseLeader();
    }
    environment.flushSoon();
  }

  /** A node is reachable again. */
  public void peerFound(int node) {
    // If its answer to a probe was lost, a leader at rest still takes it for the folder it knew.
    if (!log.sure() && (leader() == node || (leader() == 0 && members().contains(node)))) {
      send(node, new Seek());
    }
    turnTo(node);
  }

  private void turnTo(int node) {
    if (leader != null) {
      leader.found(node);
    } else {
      elections.voterAppeared(node);
    }
    environment.flushSoon();
  }

  /** Exchanges a word with the group, in case both ends have missed a change while at rest. */
  public void audit() {
    if (leader != null) {
      leader.followers().forEach(each -> each.probeDue = true);
      environment.flushSoon();
    } else if (follower != null && environment.reachable(follower.leader)) {
      send(follower.leader, new Seek());
    } else if (follower != null) {
      // Its last message came after it was given up, so no news of losing it will come again.
      loseLeader();
    }
  }

  /** Brings a member up to date by the state, though the log may have all that it lacks. */
  public void sendImage(int node) {
    if (leader != null) {
      leader.sendImage(node);
      environment.flushSoon();
    }
  }

  public void imageEnded(int node, long index, boolean installed) {
    if (leader != null) {
      leader.imageEnded(node, index, installed);
      environment.flushSoon();
    }
  }

  /** The log has adopted a leader's image, and dropped any entries that contradict it. */
  public void imageInstalled(long index, Members members) {
    if (index > commitIndex) {
      durability.discardedAfter(commitIndex);
      history.truncateAfter(log.lastIndex());
      history.add(index, members);
      commitIndex = index;
      doubtUnlessNamed(members().bootIdOf(self));
      reviewMembers();
    }
  }

  /** Whether the log has this very entry. */
  public boolean holds(long index, long entryTerm) {
    return index <= log.lastIndex() && log.term(index) == entryTerm;
  }

  /** Stops leading, and tells the others so that they need not wait to find out. */
  public void resign() {
    if (leader != null) {
      stepDown();
      sendToMembers(new NotLeading(term()));
      elections.countAfresh();
    }
  }

  /** Advances the commit index and sends all that is due. */
  public void flush() {
    // They may have elected another leader, and forgotten that with all that it committed.
    if (reviewDue && leader != null && !Amnesia.blockers(this, leader.members()).isEmpty()) {
      resign();
    }
    if (leader != null) {
      commit(leader.committableIndex());
    }
    if (reviewDue) {
      review();
    }
    if (leader != null) {
      steer(leader);
      leader.flush();
    } else if (follower != null) {
      follower.flush();
    }
    durability.requestSync();
  }

  /** Moves on to a later term, and says whether the given term is the present one. */
  boolean observe(long term) {
    if (term > term()) {
      stepDown();
      follower = null;
      memory.enterTerm(term);
      elections.countAfresh();
    }
    return term == term();
  }

  void lead(List<? extends Seat> electors) {
    elections.leaderFound();
    followedEra = Eras.of(term());
    leader = new RaftLeader(this, environment, windowBytes, electors);
    // A term's first entry repeats the members, so a replica that joins empty learns them.
    propose(new Steering(this, leader).named());
  }

  /** Acts on a voter's having been declared gone. */
  void goOnWithout(int node) {
    if (leader != null && elections.mayMissMembers()) {
      resign();
    } else if (leader != null) {
      leader.adopt(members());
    } else if (leader() == node) {
      loseLeader();
    } else if (follower == null) {
      elections.leaderLost(node);
    }
    reviewMembers();
  }

  void loseLeader() {
    int lost = leader();
    follower = null;
    elections.leaderLost(lost);
    environment.flushSoon();
  }

  /** Another replica doubts the leader that this one believes in. */
  void checkLeader(int doubter) {
    if (leader != null) {
      leader.probe(doubter);
    } else {
      audit();
    }
  }

  void append(Entry entry) {
    log.append(entry);
    if (entry.kind() == MEMBERS) {
      history.add(log.lastIndex(), MEMBERS_CODEC.decode(entry.body()));
      doubtUnlessNamed(members().bootIdOf(self));
      reviewDue = true;
    }
    environment.flushSoon();
  }

  /**
   * Starts again as unsure if a log that is no older than this one names another boot id. If that
   * is another folder's, this one lacks whatever was acknowledged in its place.
   */
  void doubtUnlessNamed(long namedBootId) {
    if (log.isAnotherFolders(namedBootId)) {
      beginAmnesia();
    } else if (log.sure() && Seat.isSupplanted(log.bootId(), namedBootId)) {
      log.doubt();
      resign();
    }
  }

  /** Starts again as a replica that is known to have lost entries. */
  public void beginAmnesia() {
    log.beginAmnesia();
    resign();
  }

  void truncateAfter(long index) {
    if (index < log.lastIndex()) {
      check(index >= commitIndex, "a leader contradicts committed entry " + (index + 1));
      log.truncateAfter(index);
      history.truncateAfter(index);
      durability.discardedAfter(index);
    }
  }

  void commit(long index) {
    commitIndex = Math.max(commitIndex, index);
  }

  void reviewMembers() {
    reviewDue = true;
    environment.flushSoon();
  }

  void send(int node, Message message) {
    memory.saveBootId();
    if (memory.isSaving()) {
      log.sync(() -> environment.send(node, message));
    } else {
      environment.send(node, message);
    }
  }

  void sendToMembers(Message message) {
    for (Members.Member member : members().all()) {
      if (member.node() != self) {
        send(member.node(), message);
      }
    }
  }

  /** Takes a node for the leader of a term, unless that term is over. */
  private boolean acceptLeader(int node, long leaderTerm) {
    if (!observe(leaderTerm)) {
      send(node, new Rejected(term(), log.bootId(), log.sure(), 0, 0, 0));
      return false;
    }
    if (leader() != node) {
      check(leader() == 0, "node " + node + " leads too");
      follower = new Follower(this, node);
      followedEra = Eras.of(leaderTerm);
      elections.leaderFound();
      if (!environment.reachable(node)) {
        environment.schedule(HostTimings.LATE_WORD_MILLIS, this::audit);
      }
    }
    return true;
  }

  /** Acts on the members entries that are now both committed and durable. */
  private void review() {
    steering = true;
    long settledIndex = Math.min(commitIndex, durability.index());
    Members settled = history.at(settledIndex);
    if (!log.sure() && settled.bootIdOf(self) == log.bootId()) {
      log.markSure();
      doubtUnlessNamed(members().bootIdOf(self));
      environment.flushSoon();
    }
    memory.raiseFloor(history.writtenAt(settledIndex));
    reviewDue = history.latestIndex() > settledIndex;
    if (!reviewDue && log.sure()) {
      memory.forgetGoneOutside(settled);
    }
    history.trim(log.checkpointIndex());
  }

  private void steer(RaftLeader leading) {
    if (steering && commitIndex >= history.latestIndex() && !leading.isHandingOver()) {
      new Steering(this, leading).next(wantedEpoch, wantedVoters).ifPresent(this::propose);
      steering = !members().atRest();
    }
  }

  void propose(Members members) {
    append(new Entry(term(), MEMBERS, MEMBERS_CODEC.encode(members)));
    if (leader != null) {
      leader.adopt(members);
    }
  }

  private void stepDown() {
    if (leader != null) {
      leader.end();
      environment.deposed();
      leader = null;
    }
  }

  private void check(boolean holds, String broken) {
    if (!holds) {
      throw new IllegalStateException(
          "%s: node %d in term %d, leader %d, commit index %d, last index %d"
              .formatted(broken, self, term(), leader(), commitIndex, log.lastIndex()));
    }
  }
}
