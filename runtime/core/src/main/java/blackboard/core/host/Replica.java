package blackboard.core.host;

import blackboard.core.limits.Limits;
import blackboard.core.log.Checkpoint;
import blackboard.core.log.GroupLog;
import blackboard.core.machine.Allowance;
import blackboard.core.machine.Machine;
import blackboard.core.mesh.Links;
import blackboard.core.mesh.Loop;
import blackboard.core.mesh.PeerMessage;
import blackboard.core.mesh.PeerMessage.ForReplica;
import blackboard.core.raft.Environment;
import blackboard.core.raft.Members;
import blackboard.core.raft.Message;
import blackboard.core.raft.Message.ImageEnded;
import blackboard.core.raft.Message.ImageOffer;
import blackboard.core.raft.Message.ImagePiece;
import blackboard.core.raft.Message.ImageProgress;
import blackboard.core.raft.Raft;
import blackboard.wire.Group;
import blackboard.wire.codec.Codec;
import blackboard.wire.control.NodeReply;
import blackboard.wire.control.NodeRequest;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One group's replica on this node: its consensus, its log and its machine, joined together. */
final class Replica implements Environment {
  private static final int ROOM_RECHECK_MILLIS = 1;
  private static final int MAX_READ_AHEAD_BYTES = 4 << 20;
  private static final Codec<Members> MEMBERS = Codec.of(Members.class);

  /** The parts of the status whose change the node wants to hear of. */
  private record Reported(int leader, boolean serving, boolean sure, Members members) {}

  private final Facilities shared;
  private final int self;
  private final Loop loop;
  private final Limits limits;
  private final Links links;
  private final Owner owner;
  final Group group;
  private final StoredLog log;
  final Raft raft;
  final Bypasses bypasses;
  final Newcomers newcomers;
  final Actor actor;
  final ReplicaGate gate;
  private final Feed feed;
  private final Machine machine;
  private final Retention retention;
  final Allowances allowances = new Allowances();
  private final Headroom headroom = new Headroom();
  private final UnweighedEntries unweighed;
  private final UnappliedEntries unapplied;
  private final PeakSizes peaks = new PeakSizes();
  private final Runnable entriesRead = this::flushSoon;
  private final BooleanSupplier isSpare = this::othersAreAMajority;
  private final Map<Integer, ImageSender> senders = new TreeMap<>();

  /** The followers whose last image was given up for lack of room, and whose next is from disk. */
  private final Set<Integer> gaveWay = new HashSet<>();

  /** The last size that a leader told, and whether that was since the last probe. */
  private PeerMessage.@Nullable Holds lastHolds;

  private boolean isHoldsNew;

  private @Nullable ImageReceiver receiver;
  private @Nullable Tenure tenure;
  private Reported reported = new Reported(0, false, false, Members.NONE);
  private int lastLeader;
  private long countedBytes;
  private boolean flushDue;
  private boolean awaitingRoom;
  private boolean checkpointing;
  private boolean closed;

  Replica(Facilities shared, GroupLog stored, Machine machine, Members founders) {
    this.shared = shared;
    this.machine = machine;
    self = shared.node();
    loop = shared.loop();
    limits = shared.limits();
    links = shared.links();
    owner = shared.owner();
    bypasses = new Bypasses(shared);
    newcomers = new Newcomers(loop);
    group = stored.group();
    unweighed = new UnweighedEntries(shared.room(), machine);
    unapplied = new UnappliedEntries(shared.memory(), machine);
    log = new StoredLog(shared.storage(), stored);
    Members base = stored.checkpoint().map(Replica::membersOf).orElse(founders);
    raft = new Raft(self, log, base, limits.windowBytes(), this);
    actor = new Actor(shared, group.space(), machine, this::endImages);
    gate = new ReplicaGate(shared, this, machine, actor);
    feed = new Feed(shared, this, log, machine, actor);
    retention = new Retention(shared.retained(), stored);
  }

  static Members membersOf(Checkpoint checkpoint) {
    return MEMBERS.decode(checkpoint.meta());
  }

  void start() {
    raft.start();
    feed.advanceTo(raft.commitIndex());
    if (raft.members().all().isEmpty()) {
      for (int node : owner.replicas(group)) {
        send(node, new Message.Seek());
      }
    }
  }

  void close() {
    raft.resign();
    if (receiver != null) {
      receiver.abandon();
    }
    closed = true;
    gate.close();
    feed.close();
    actor.close();
    retention.close();
    unweighed.applied(Long.MAX_VALUE);
    shared.memory().expectTuples(-unapplied.takeUpTo(Long.MAX_VALUE));
  }

  /** Whether this replica leads and its machine is taking calls. */
  boolean isServing() {
    return tenure != null && !raft.isHandingOver();
  }

  List<Group> children() {
    return machine.children();
  }

  boolean leads() {
    return raft.leader() == self;
  }

  boolean mayAnswer() {
    return log.sure() && !feed.isRestoring();
  }

  /** Whether this replica leads, or takes part in an election that can succeed. */
  boolean expectsToKnowLeader() {
    if (raft.leader() != 0) {
      return leads();
    }
    List<Integer> voters = raft.members().voters();
    return voters.contains(self)
        && !raft.isElectionStuck()
        && !isOnlyCutFromLastLeader()
        // It makes no attempt, so it would never find out that the others have a leader.
        && !raft.lacksCommitted()
        && 2 * missingVoters().size() < voters.size();
  }

  /** A leader that answers by a detour keeps its other followers, so no election will succeed. */
  private boolean isOnlyCutFromLastLeader() {
    return !links.reachable(lastLeader) && shared.router().reaches(lastLeader);
  }

  /** Whether this replica must find out if the node dies, or may need its vote without delay. */
  boolean watches(int node) {
    return raft.leader() == node || raft.members().contains(node);
  }

  boolean followsOtherThan(int node) {
    return raft.leader() != 0 && raft.leader() != node && !leads();
  }

  /** What its rows take, or will once it has caught up. */
  long countExpectedBytes() {
    countedBytes =
        Math.max(
            Math.max(storedBytes() + unapplied.bytes(), loadingBytes()),
            headroom.comingBytes(feed.isRestoring() ? 0 : feed.settledIndex()));
    return countedBytes;
  }

  long storedBytes() {
    return owner.storedBytes(group);
  }

  boolean isRestoring() {
    return feed.isRestoring();
  }

  /** One that waits for others to catch up must not keep them from doing so. */
  private long loadingBytes() {
    return feed.isRestoring() && !feed.awaitsRoom() ? log.log().checkpointBytes() : 0;
  }

  /** What it is reading from its own disk, if no leader has said how much memory that will take. */
  long unweighedFileBytes() {
    if (headroom.comingBytes(0) > 0 || feed.awaitsRoom()) {
      return 0;
    }
    boolean replays = !headroom.waits() && (raft.leader() != 0 || feed.isYoung());
    return loadingBytes() + (replays ? feed.unreplayedBytes() : 0);
  }

  /** It cannot tell whether a leader's state fits, until the node's other replicas have loaded. */
  void putOffWeighing(PeerMessage.Holds holds) {
    if (holds.index() > log.lastIndex()) {
      headroom.putOff();
    }
  }

  /** Whether a leader has told it of a state that it has yet to reach. */
  boolean isBehindLeadersWord() {
    return headroom.waits() || headroom.comingBytes(feed.index()) > 0;
  }

  boolean isUndecided() {
    return headroom.isUndecided();
  }

  /** The result of the last count. */
  long countedBytes() {
    return countedBytes;
  }

  /** Decides whether to catch up with a leader's state. */
  void weigh(int leader, PeerMessage.Holds holds, long roomBytes) {
    lastHolds = holds;
    isHoldsNew = true;
    boolean fits = holds.sizeBytes() <= Math.max(roomBytes, owner.storedBytes(group));
    if (unapplied.lackRoom()) {
      headroom.distrustLog();
    }
    headroom.hear(holds.index(), holds.sizeBytes(), fits, holds.index() > log.lastIndex());
    unweighed.weighed(holds.index(), fits);
    if (headroom.isOutgrown()) {
      // It may have told this leader its allowance, which would now stop every write.
      links.send(leader, new PeerMessage.Allows(group, Allowance.UNLIMITED));
      allowances.tellAgain();
    }
    if (headroom.wantsImage()) {
      bypasses.send(leader, new PeerMessage.WantsImage(group));
    }
  }

  long unweighedBytes() {
    return unweighed.bytes();
  }

  boolean isOutgrown() {
    return headroom.isOutgrown() || unweighed.areTooMany();
  }

  /** The entries that it has missed lead through states that do not fit. */
  void distrustLog() {
    headroom.distrustLog();
    unweighed.noteAbsence();
  }

  void receive(int from, Message message) {
    if (headroom.isUndecided() && !shared.room().isLoading()) {
      headroom.resume();
    }
    if (message instanceof Message.Append append && append.probe()) {
      weighAgainUnlessTold(from);
    }
    if (!headroom.admits(message, log.lastIndex(), shared.storage().full().isPresent(), isSpare)) {
      // A new leader would otherwise find out only once this replica had long been silent.
      if (headroom.wantsImage() && message instanceof Message.Append append && append.probe()) {
        bypasses.send(from, new PeerMessage.WantsImage(group));
      }
      return;
    }
    if (message instanceof Message.Append append
        && !group.equals(Group.CONTROL)
        && append.term() >= raft.term()
        && !makesRoomFor(from, append)) {
      return;
    }
    ImageSender sender = senders.isEmpty() ? null : senders.get(from);
    switch (message) {
      case ImageOffer offer -> offered(from, offer);
      case ImagePiece piece -> {
        if (receiver != null && receiver.expects(piece)) {
          receiver.add(piece);
        } else {
          send(from, new ImageEnded(piece.stream(), false));
        }
      }
      case ImageProgress progress -> {
        if (sender != null && sender.stream == progress.stream()) {
          sender.written(progress.pieceCount());
        }
      }
      case ImageEnded ended -> {
        if (sender != null && sender.stream == ended.stream()) {
          sender.end(ended.installed());
        }
      }
      default -> raft.receive(from, message);
    }
  }

  /**
   * Room may have come since it was outgrown, and a new leader may tell no size until a commit for
   * which it needs this replica. An old size only makes it ask for an image, which comes with its
   * own.
   */
  private void weighAgainUnlessTold(int leader) {
    if (headroom.isOutgrown() && !isHoldsNew && lastHolds != null) {
      shared.room().weigh(this, leader, lastHolds);
    }
    isHoldsNew = false;
  }

  private boolean makesRoomFor(int leader, Message.Append append) {
    long lastIndex = log.lastIndex();
    long bytes = unapplied.weigh(append, lastIndex);
    // An outgrown one has already been judged, and gets only what its leader cannot do without.
    if (!headroom.waits() && !unapplied.admit(append, bytes, lastIndex, isSpare)) {
      return false;
    }
    // A group that needs this replica had better wait: the entries would end it at every start.
    if (!shared.memory().couldSurviveTuples(bytes)) {
      return false;
    }
    if (!unweighed.admit(leader, append, lastIndex)) {
      return false;
    }
    unapplied.add(append, bytes);
    return true;
  }

  /** A stream cannot go on once any of its messages may have been lost. */
  void abortImage(int node) {
    ImageSender sender = senders.get(node);
    if (sender != null) {
      sender.end(false);
    }
  }

  /** Does all that this turn's events have made due. */
  void flush() {
    flushDue = false;
    if (closed) {
      return;
    }
    // While it hands over, the machine's further work waits: to be dropped, or taken up again.
    if (tenure != null && !raft.isHandingOver()) {
      tenure.collect(raft);
    }
    raft.flush();
    if (tenure != null) {
      release(tenure);
    } else {
      follow();
    }
    retention.update(Math.min(feed.index(), raft.lowestUnsentIndex() - 1), raft.commitIndex());
    peaks.note(feed.index(), owner.storedBytes(group));
    unweighed.applied(feed.index());
    feed.giveBackOnceApplied(unapplied.takeUpTo(feed.index()));
    gate.review();
    actor.setElected(leads());
    actor.flush();
    report();
  }

  /** Tells the storage which entries a lagging follower still needs. */
  void keepLogForFollowers() {
    long needed = Long.MAX_VALUE;
    for (Raft.Peer peer : raft.peers()) {
      ImageSender sender = senders.get(peer.node());
      if (peer.answering()) {
        needed =
            Math.min(needed, sender != null ? sender.firstIndexNeeded() : peer.matchIndex() + 1);
      }
    }
    log.log().retainFrom(needed);
  }

  /** Tells a leading machine what room its followers have, or else tells the leader of this one. */
  void reviewRoom() {
    int leader = raft.leader();
    if (tenure != null) {
      // A newcomer that cannot take its copy must not stop a group that is whole without it.
      Members members = raft.members();
      tenure.setFollowersRoom(
          raft.peers().stream()
              .filter(peer -> peer.matchIndex() > 0 || members.voters().contains(peer.node()))
              .flatMap(peer -> links.full(peer.node()).stream())
              .findFirst(),
          allowances.ofFollowers(raft, this::reachable, loop.nanos()),
          majorityQuotaBytes(members.voters()));
    } else if (leader != 0
        && leader != self
        && !group.equals(Group.CONTROL)
        && !headroom.isOutgrown()) {
      Allowance own = owner.allowance(group);
      if (allowances.isNews(raft, own, shared.room().slackBytes())) {
        bypasses.send(leader, new PeerMessage.Allows(group, own));
      }
    }
  }

  private long majorityQuotaBytes(List<Integer> voters) {
    if (voters.size() < 3) {
      return 0;
    }
    return voters.stream().mapToLong(this::quotaBytes).sorted().toArray()[(voters.size() - 1) / 2];
  }

  private long quotaBytes(int voter) {
    if (voter == self) {
      return owner.full().isPresent() ? 0 : owner.allowance(group).quotaBytes();
    }
    // One that only this leader cannot reach would follow its successor.
    boolean hasRoom = (links.reachable(voter) || owner.isUp(voter)) && links.full(voter).isEmpty();
    return hasRoom ? allowances.of(voter).quotaBytes() : 0;
  }

  void noteSizeForCheckpoints() {
    if (!feed.isRestoring()) {
      log.log().noteHeapBytes(storedBytes());
    }
  }

  void checkpoint() {
    if (checkpointing || feed.index() <= log.checkpointIndex()) {
      return;
    }
    checkpointing = true;
    feed.freeze(frozen -> {
      if (closed) {
        frozen.image().close();
      } else {
        byte[] meta = MEMBERS.encode(frozen.members());
        log.log()
            .writeCheckpoint(
                frozen.index(), frozen.term(), meta, frozen.image(), _ -> checkpointing = false);
      }
    });
  }

  /**
   * The machine has stopped for lack of room beside its images. A checkpoint is waited for, or a
   * busy leader would give up every one and fill its disk. But a replica that has only just been
   * elected would keep its whole group from starting.
   */
  private void endImages() {
    if (leads() && !actor.hasTakenLead()) {
      log.log().abandonCheckpoints();
    } else {
      log.log().hurryCheckpoints();
    }
    for (ImageSender sender : List.copyOf(senders.values())) {
      if (sender.giveWay()) {
        gaveWay.add(sender.node);
      }
    }
  }

  GroupStatus status() {
    Members committed = raft.membersAt(raft.commitIndex());
    List<GroupStatus.Follower> followers =
        raft.peers().stream()
            .map(peer -> new GroupStatus.Follower(peer.node(), log.lastIndex() - peer.matchIndex()))
            .toList();
    return new GroupStatus(
        group,
        raft.leader(),
        isServing(),
        log.sure(),
        raft.term(),
        log.term(log.lastIndex()),
        log.lastIndex(),
        raft.commitIndex(),
        feed.isRestoring() ? 0 : feed.index(),
        raft.members().voters(),
        raft.members().learners(),
        raft.members().target(),
        raft.members().epoch(),
        committed.atRest() && raft.members().atRest() ? committed.epoch() : -1,
        followers,
        isServing() ? raft.current() : List.of(),
        raft.leader() == 0 ? missingVoters() : List.of(),
        reason());
  }

  String reason() {
    if (raft.leader() != 0) {
      return "";
    }
    return links
        .withdrawal()
        .map(why -> "node %d is unfit: %s".formatted(self, why))
        .orElseGet(() -> Reasons.leaderless(raft, missingVoters()));
  }

  @Override
  public void send(int node, Message message) {
    if (!closed && node != self) {
      // All catching up begins with one of these.
      if (message instanceof ImageOffer) {
        tellSize(node, 0, true);
      } else if (message instanceof Message.Append append && append.probe()) {
        tellSize(node, peakBytesAfter(append.previousIndex()), false);
      }
      bypasses.send(node, new ForReplica(group, message));
    }
  }

  /** The entries before its last image were never applied here, and may all have added rows. */
  private long peakBytesAfter(long index) {
    long bytes = peaks.bytesAfter(index);
    for (long each = Math.max(index + 1, log.firstIndex()); each <= feed.restoredIndex(); each++) {
      bytes += log.log().size(each);
    }
    return bytes;
  }

  /**
   * One that has stopped answering may be waiting to hear that the state is small again. If the log
   * leads through a larger state, it hears of that first, and asks for an image unless it fits.
   */
  private void tellSize(int node, long peakBytes, boolean isOfImage) {
    long sizeBytes = owner.storedBytes(group);
    boolean hasShrunk = peakBytes > sizeBytes + Headroom.LITTLE_BYTES;
    boolean isWanted =
        raft.peers().stream()
            .filter(peer -> peer.node() == node && peer.matchIndex() < raft.commitIndex())
            .anyMatch(peer ->
                hasShrunk
                    || (isOfImage && tenure == null)
                    || sizeBytes > Headroom.LITTLE_BYTES
                    || peer.returning()
                    || !peer.answering());
    if (isWanted && ((isOfImage && !feed.isRestoring()) || knowsSize())) {
      if (hasShrunk) {
        bypasses.send(node, new PeerMessage.Holds(group, raft.commitIndex(), peakBytes));
      }
      bypasses.send(node, new PeerMessage.Holds(group, raft.commitIndex(), sizeBytes));
    }
  }

  /**
   * A leader that needs the member for its first commit has no tenure until that has caught up. It
   * knows the size all the same, unless much of its log is yet to be applied, as after a restart.
   */
  private boolean knowsSize() {
    if (tenure != null) {
      return true;
    }
    if (feed.isRestoring() || feed.index() < log.checkpointIndex()) {
      return false;
    }
    long leftBytes = limits.windowBytes();
    for (long each = feed.index() + 1; each <= log.lastIndex() && leftBytes >= 0; each++) {
      leftBytes -= log.log().size(each);
    }
    return leftBytes >= 0;
  }

  @Override
  public boolean reachable(int node) {
    return links.reachable(node) || bypasses.leadTo(node);
  }

  @Override
  public boolean hasRoom(int node) {
    if (bypasses.hasRoom(node)) {
      return true;
    }
    if (!awaitingRoom) {
      awaitingRoom = true;
      schedule(
          ROOM_RECHECK_MILLIS,
          () -> {
            awaitingRoom = false;
            flushSoon();
          });
    }
    return false;
  }

  @Override
  public boolean isAtHand(long index) {
    int aheadBytes = Math.min(MAX_READ_AHEAD_BYTES, limits.windowBytes() / 2);
    return log.log().isAtHand(index, aheadBytes, shared.threads().background(), entriesRead);
  }

  @Override
  public void schedule(long delayMillis, Runnable job) {
    loop.schedule(
        delayMillis * shared.slowdown(),
        () -> {
          if (!closed) {
            job.run();
            flushSoon();
          }
        });
  }

  @Override
  public int random(int bound) {
    return shared.random().nextInt(bound);
  }

  @Override
  public void flushSoon() {
    if (!flushDue) {
      flushDue = true;
      shared.flushAtEndOfTurn().accept(this);
    }
  }

  @Override
  public boolean isFitToLead() {
    return shared.checkup().isFitToLead();
  }

  @Override
  public void elected(boolean handedOver) {
    shared.successions().count(handedOver);
  }

  @Override
  public void deposed() {
    // The next leader may take no detour, so these would not hear of it.
    bypasses.nodes().forEach(node -> send(node, new Message.NotLeading(raft.term())));
    if (tenure != null) {
      release(tenure);
      tenure.end();
      tenure = null;
      actor.follow();
      gate.deposed();
    }
    flushSoon();
  }

  @Override
  public void askToAbstain(int node, Consumer<Boolean> agreed) {
    owner.ask(
        node,
        new NodeRequest.Abstain(group, self, raft.term(), raft.members().reachedEpoch()),
        reply -> agreed.accept(reply instanceof NodeReply.Noted));
  }

  /** Abstaining makes it unsure, so it does that only if it has no room to catch up instead. */
  boolean abstain(NodeRequest.Abstain request) {
    return (isOutgrown() || shared.storage().full().isPresent())
        && raft.abstain(request.leader(), request.term(), request.reachedEpoch());
  }

  @Override
  public void startImage(int node) {
    ImageSender sender = new ImageSender(shared, this, feed, log, node, gaveWay.remove(node));
    senders.put(node, sender);
    shared.images().add(sender, raft.current().size() < raft.members().target().size());
  }

  @Override
  public void stopImage(int node) {
    ImageSender sender = senders.remove(node);
    if (sender != null) {
      sender.stop();
      shared.images().remove(sender);
    }
  }

  private void release(Tenure leading) {
    int count = leading.release(raft.commitIndex(), raft.confirmedRound());
    feed.skipTo(raft.commitIndex());
    if (count > 0) {
      actor.committed(count);
    }
  }

  private void follow() {
    feed.advanceTo(raft.commitIndex());
    feed.settleOncePast(headroom.comingIndex());
    if (raft.isEstablished() && feed.index() == raft.commitIndex()) {
      tenure = new Tenure(shared, this, raft.term());
      unweighed.reset();
      headroom.reset();
      reviewRoom();
      actor.lead(tenure);
    }
    if (receiver != null && receiver.leader != raft.leader()) {
      receiver.abandon();
      receiver = null;
    }
  }

  private void offered(int from, ImageOffer offer) {
    if (raft.leader() != from || raft.term() != offer.term()) {
      send(from, new ImageEnded(offer.stream(), false));
      return;
    }
    if (receiver != null) {
      receiver.abandon();
      receiver = null;
    }
    headroom.reset();
    if (offer.index() < log.firstIndex() || raft.holds(offer.index(), offer.indexTerm())) {
      send(from, new ImageEnded(offer.stream(), true));
    } else {
      receiver = new ImageReceiver(this, log, from, offer);
    }
  }

  private boolean othersAreAMajority() {
    List<Integer> voters = raft.members().voters();
    return 2 * voters.stream().filter(it -> it != self && reachable(it)).count() > voters.size();
  }

  private List<Integer> missingVoters() {
    return raft.members().voters().stream()
        .filter(node -> node != self && !raft.gone().contains(node))
        .filter(node -> !reachable(node) || raft.silentVoters().contains(node))
        .toList();
  }

  @SuppressWarnings("ReferenceEquality") // Members are immutable, and this runs at every commit.
  private void report() {
    Members members = raft.membersAt(raft.commitIndex());
    if (reported.leader() != raft.leader()
        || reported.serving() != isServing()
        || reported.sure() != log.sure()
        || reported.members() != members) {
      lastLeader = raft.leader() == 0 ? lastLeader : raft.leader();
      newcomers.noteVoters(reported.members().voters(), members.voters());
      reported = new Reported(raft.leader(), isServing(), log.sure(), members);
      reviewRoom();
      loop.execute(() -> owner.changed(group));
    }
  }
}
