package blackboard.core.raft;

import blackboard.core.limits.HostTimings;
import blackboard.core.log.Entry;
import blackboard.core.raft.MemberProgress.Mode;
import blackboard.core.raft.Members.Member;
import blackboard.core.raft.Message.Accepted;
import blackboard.core.raft.Message.Append;
import blackboard.core.raft.Message.Rejected;
import blackboard.core.raft.Message.TakeOver;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One term of leading: replication, commitment, confirmed reads and handing over (sections 3.5,
 * 3.6, 3.10, 6.4 and 10.2 of Ongaro's thesis).
 *
 * <p>It sends entries while its own disk is still writing them. It ticks only while some reachable
 * member owes it an answer, so a group at rest costs nothing.
 */
final class RaftLeader {
  private static final int PATIENCE_TICKS =
      HostTimings.SILENT_FOLLOWER_MILLIS / HostTimings.LEADER_TICK_MILLIS;
  private static final int NO_QUORUM_TICKS = 2;
  private static final int HANDOVER_TICKS =
      HostTimings.HANDOVER_MILLIS / HostTimings.LEADER_TICK_MILLIS;

  /**
   * A successor that holds the whole log waits this long for its commit. Beside a cut link that
   * needs this leader's disk, which may be the very reason to hand over.
   */
  private static final int SLOW_COMMIT_TICKS = 2;

  private static final int MAX_BATCH_BYTES = 512 << 10;
  private static final int ENTRY_OVERHEAD_BYTES = 32;

  private final Raft raft;
  private final Log log;
  private final Environment environment;
  private final int windowBytes;
  private final MemberProgress own;
  private final List<MemberProgress> members = new ArrayList<>();
  private final List<MemberProgress> followers = new ArrayList<>();

  /** The index of this term's first entry. */
  final long startIndex;

  final Notices notices;

  private long round;
  private boolean roundWanted;
  private long confirmedRound;
  private boolean ticking;

  /** The commit index of one to two halves of {@link HostTimings#CURRENT_MILLIS} ago. */
  private long dueIndex;

  private boolean aging;
  private int noQuorumTicks;
  private @Nullable MemberProgress successor;
  private int handoverTicks;
  private boolean successorTold;
  private boolean ended;

  RaftLeader(Raft raft, Environment environment, int windowBytes, List<? extends Seat> electors) {
    this.raft = raft;
    this.log = raft.log;
    this.environment = environment;
    this.windowBytes = windowBytes;
    startIndex = log.lastIndex() + 1;
    notices = new Notices(environment::schedule, environment::flushSoon);
    own = new MemberProgress(raft.self, startIndex);
    members.add(own);
    adopt(raft.members());
    for (Seat elector : electors) {
      MemberProgress member = find(elector.node);
      if (member != null) {
        member.bootId = elector.bootId;
        member.claimsSure = elector.claimsSure;
      }
    }
  }

  List<MemberProgress> members() {
    return members;
  }

  List<MemberProgress> followers() {
    return followers;
  }

  List<Raft.Peer> peers() {
    return followers.stream()
        .map(each ->
            new Raft.Peer(
                each.node,
                isAnswering(each),
                each.recentReturns > 0 || each.mode != Mode.STREAMING,
                each.isSure() && each.bootId != 0,
                each.matchIndex))
        .toList();
  }

  long lowestUnsentIndex() {
    long lowest = Long.MAX_VALUE;
    for (MemberProgress peer : followers) {
      if (peer.mode == Mode.STREAMING && isAnswering(peer)) {
        lowest = Math.min(lowest, peer.nextIndex);
      }
    }
    return lowest;
  }

  /** Brings the records in line with a new list of members. */
  void adopt(Members next) {
    for (MemberProgress follower : followers) {
      if (!next.contains(follower.node)) {
        environment.stopImage(follower.node);
        members.remove(follower);
      }
    }
    for (Member member : next.all()) {
      MemberProgress progress = find(member.node());
      if (progress == null) {
        progress = new MemberProgress(member.node(), log.lastIndex() + 1);
        members.add(progress);
      }
      progress.voter = member.voter();
      progress.name(member.bootId());
      progress.gone = raft.gone().contains(member.node());
    }
    followers.clear();
    followers.addAll(members.subList(1, members.size()));
  }

  void end() {
    ended = true;
    followers.forEach(follower -> environment.stopImage(follower.node));
  }

  long requestRound() {
    roundWanted = true;
    return round + 1;
  }

  long confirmedRound() {
    return confirmedRound;
  }

  boolean isHandingOver() {
    return successor != null;
  }

  /** Starts to hand over, unless the member would keep the group waiting. */
  boolean transferLead(int node) {
    MemberProgress member = find(node);
    if (successor != null || member == null || node == raft.self) {
      return false;
    }
    if (!member.voter || !keepsUp(member)) {
      return false;
    }
    successor = member;
    successorTold = false;
    handoverTicks = 0;
    return true;
  }

  /** The voters that are current, this one first if it is. */
  List<Integer> current() {
    return members.stream()
        .filter(member -> member.voter && isCurrent(member))
        .map(member -> member.node)
        .toList();
  }

  /** Whether a member is sure, answering, and has synced all but the latest commits. */
  private boolean isCurrent(MemberProgress member) {
    return member.matchIndex >= dueIndex
        && (member.node == raft.self
            || (isAnswering(member)
                && member.isSure()
                && member.mode == Mode.STREAMING
                && member.matchIndex >= startIndex));
  }

  /** Whether a member is current and at most a window behind, so nothing would wait for it. */
  boolean keepsUp(MemberProgress member) {
    return isCurrent(member) && (member.node == raft.self || member.nextIndex > raft.commitIndex());
  }

  private void ageCommits() {
    long committed = raft.commitIndex();
    if (!aging && !ended && committed > dueIndex) {
      aging = true;
      environment.schedule(
          HostTimings.CURRENT_MILLIS / 2,
          () -> {
            aging = false;
            dueIndex = committed;
            ageCommits();
          });
    }
  }

  boolean isAnswering(MemberProgress member) {
    return member.node == raft.self
        || (member.silentTicks < PATIENCE_TICKS && environment.reachable(member.node));
  }

  void receive(int from, Accepted accepted) {
    MemberProgress follower = heard(from, accepted.bootId(), accepted.sure());
    if (follower == null) {
      return;
    }
    follower.confirmedRound = Math.max(follower.confirmedRound, accepted.round());
    follower.matched(accepted.durableIndex());
    if (follower.mode == Mode.STREAMING) {
      follower.nextIndex = Math.max(follower.nextIndex, accepted.heldIndex() + 1);
    } else if (accepted.heldIndex() + 1 >= Math.max(follower.nextIndex, log.firstIndex())) {
      restart(follower, Mode.STREAMING, accepted.heldIndex() + 1);
    }
  }

  void receive(int from, Rejected rejected) {
    MemberProgress follower = heard(from, rejected.bootId(), rejected.sure());
    if (follower == null || follower.mode == Mode.IMAGE) {
      return;
    }
    boolean stale =
        follower.mode == Mode.PROBING
            ? rejected.previousIndex() != follower.nextIndex - 1
            : rejected.previousIndex() <= follower.matchIndex;
    if (stale) {
      return;
    }
    long index = Math.min(rejected.hintIndex(), log.lastIndex());
    while (index >= log.firstIndex() && log.term(index) > rejected.hintTerm()) {
      index--;
    }
    restart(follower, Mode.PROBING, index + 1);
  }

  /** Asks a member where it stands, because messages to or from it may have been lost. */
  void probe(int node) {
    MemberProgress follower = find(node);
    if (follower != null && node != raft.self) {
      follower.probeDue = true;
      // The word to take over may be lost too, or have come while it knew of no leader.
      successorTold &= !follower.equals(successor);
    }
  }

  void found(int node) {
    probe(node);
    MemberProgress member = find(node);
    if (member != null) {
      member.recentReturns++;
      environment.schedule(HostTimings.LOADING_MILLIS, () -> member.recentReturns--);
    }
  }

  /** The others may be electing already, and until this one resigns its callers wait for it. */
  void lost(int node) {
    probe(node);
    if (!hasQuorum()) {
      environment.schedule(
          HostTimings.RECONNECT_MILLIS,
          () -> {
            if (!ended && !hasQuorum()) {
              raft.resign();
            }
          });
    }
  }

  void sendImage(int node) {
    MemberProgress follower = find(node);
    if (follower != null && node != raft.self) {
      startImage(follower);
    }
  }

  private void startImage(MemberProgress follower) {
    if (follower.mode != Mode.IMAGE) {
      restart(follower, Mode.IMAGE, follower.nextIndex);
      follower.probeDue = true;
      environment.startImage(follower.node);
    }
  }

  void imageEnded(int node, long index, boolean installed) {
    MemberProgress follower = find(node);
    if (follower != null && follower.mode == Mode.IMAGE) {
      restart(follower, Mode.PROBING, (installed ? index : log.lastIndex()) + 1);
      // After a failure the next tick asks, which keeps a full disk from causing a busy loop.
      follower.probeDue = installed;
    }
  }

  /** The index that a quorum holds, if that is enough to commit it, or 0. */
  long committableIndex() {
    own.matchIndex = raft.durableIndex();
    own.bootId = log.bootId();
    own.claimsSure = log.sure();
    long index = Seat.quorumValue(members, member -> member.matchIndex);
    return index >= startIndex ? index : 0;
  }

  /** Sends all that is due. */
  void flush() {
    if (roundWanted) {
      roundWanted = false;
      own.confirmedRound = ++round;
    }
    if (confirmedRound < round) {
      long reached = Seat.quorumValue(members, member -> member.confirmedRound);
      confirmedRound = Math.max(confirmedRound, reached);
    }
    boolean restless = successor != null;
    for (MemberProgress follower : followers) {
      if (environment.reachable(follower.node)) {
        feed(follower);
        restless |= owesAnswer(follower);
      }
    }
    notices.flushed();
    ageCommits();
    tellSuccessor();
    if (!ticking && (restless || !hasQuorum())) {
      ticking = true;
      environment.schedule(HostTimings.LEADER_TICK_MILLIS, this::tick);
    }
  }

  private void feed(MemberProgress follower) {
    if (follower.nextIndex < log.firstIndex()) {
      startImage(follower);
    }
    while (follower.mode == Mode.STREAMING
        && follower.nextIndex <= log.lastIndex()
        && follower.inFlightBytes() < windowBytes
        && environment.hasRoom(follower.node)
        && environment.isAtHand(follower.nextIndex)) {
      sendEntries(follower);
    }
    boolean owedNotice =
        follower.mode == Mode.STREAMING && follower.toldCommitIndex < raft.commitIndex();
    if (follower.probeDue
        || (follower.voter && follower.toldRound < round)
        || (owedNotice && notices.areDue())) {
      send(follower, List.of());
    } else if (owedNotice) {
      notices.owe(follower.toldCommitIndex, raft.commitIndex());
    }
  }

  private void sendEntries(MemberProgress follower) {
    List<Entry> entries = new ArrayList<>();
    long index = follower.nextIndex;
    long bytes = 0;
    while (index <= log.lastIndex()
        && bytes < Math.min(MAX_BATCH_BYTES, windowBytes)
        && environment.isAtHand(index)) {
      Entry entry = log.entry(index++);
      entries.add(entry);
      bytes += entry.body().length + ENTRY_OVERHEAD_BYTES;
    }
    send(follower, entries);
    follower.sent(index - 1, bytes);
  }

  private void send(MemberProgress follower, List<Entry> entries) {
    // Every log matches at index 0, so a member that is being sent the state can still answer.
    long previous = follower.mode == Mode.IMAGE ? 0 : follower.nextIndex - 1;
    long previousTerm = previous == 0 ? 0 : log.term(previous);
    long commit = raft.commitIndex();
    environment.send(
        follower.node,
        new Append(
            raft.term(),
            previous,
            previousTerm,
            commit,
            raft.members().reachedEpoch(),
            round,
            follower.probeDue,
            !follower.voter,
            entries));
    follower.probeDue = false;
    follower.toldCommitIndex = commit;
    follower.toldRound = round;
  }

  private void tellSuccessor() {
    long last = log.lastIndex();
    if (successor != null
        && !successorTold
        && successor.matchIndex == last
        && (raft.commitIndex() == last || handoverTicks >= SLOW_COMMIT_TICKS)) {
      successorTold = true;
      environment.send(successor.node, new TakeOver(raft.term()));
    }
  }

  private void tick() {
    ticking = false;
    if (ended) {
      return;
    }
    for (MemberProgress follower : followers) {
      if (owesAnswer(follower) && environment.reachable(follower.node)) {
        follower.probeDue |= follower.silentTicks++ > 0 || follower.mode == Mode.PROBING;
      }
    }
    if (successor != null && ++handoverTicks > HANDOVER_TICKS) {
      successor = null;
    } else if (successor != null && successorTold) {
      probe(successor.node);
    }
    askLaggardsToAbstain();
    noQuorumTicks = hasQuorum() ? 0 : noQuorumTicks + 1;
    if (noQuorumTicks >= NO_QUORUM_TICKS) {
      raft.resign();
    }
    environment.flushSoon();
  }

  /**
   * A majority with an unsure voter in it needs all the others too, and one of those may have no
   * room to catch up.
   */
  private void askLaggardsToAbstain() {
    long wantedIndex = Math.max(startIndex, raft.commitIndex() + 1);
    List<MemberProgress> voters = members.stream().filter(member -> member.voter).toList();
    List<MemberProgress> laggards =
        voters.stream().filter(member -> member.matchIndex < wantedIndex).toList();
    if (2 * laggards.size() < voters.size() && committableIndex() < wantedIndex) {
      laggards.stream()
          .filter(it -> it.node != raft.self && environment.reachable(it.node))
          .filter(it -> !it.gone && !it.abstains && !it.isAskedToAbstain)
          .forEach(this::askToAbstain);
    }
  }

  private void askToAbstain(MemberProgress member) {
    int namings = member.namings;
    member.isAskedToAbstain = true;
    environment.askToAbstain(
        member.node,
        agreed -> {
          member.isAskedToAbstain = false;
          // An entry since the question may name the very boot id under which it has agreed.
          member.abstains |= agreed && member.namings == namings;
          environment.flushSoon();
        });
  }

  private boolean owesAnswer(MemberProgress follower) {
    return follower.mode != Mode.STREAMING
        || follower.matchIndex < log.lastIndex()
        || follower.silentTicks > 0
        || !follower.isSure()
        || (follower.voter && follower.confirmedRound < round);
  }

  private boolean hasQuorum() {
    return Seat.quorumValue(members, member -> isAnswering(member) ? 1 : 0) == 1;
  }

  private @Nullable MemberProgress heard(int node, long bootId, boolean sure) {
    MemberProgress follower = find(node);
    if (follower == null) {
      return null;
    }
    if (follower.bootId != bootId && follower.bootId != 0) {
      // What it acknowledged under another boot id says nothing about the disk it has now.
      follower.matchIndex = 0;
      follower.confirmedRound = 0;
      restart(follower, Mode.PROBING, log.lastIndex() + 1);
    }
    if (follower.bootId != bootId || follower.claimsSure != sure) {
      raft.reviewMembers();
    }
    follower.bootId = bootId;
    follower.claimsSure = sure;
    follower.silentTicks = 0;
    return follower;
  }

  private void restart(MemberProgress follower, Mode mode, long nextIndex) {
    if (follower.mode == Mode.IMAGE) {
      environment.stopImage(follower.node);
    }
    follower.restart(mode, nextIndex);
  }

  private @Nullable MemberProgress find(int node) {
    for (MemberProgress member : members) {
      if (member.node == node) {
        return member;
      }
    }
    return null;
  }
}
