package blackboard.core.partition;

import blackboard.core.channel.Message;
import blackboard.core.channel.Outgoing;
import blackboard.core.engine.tuples.IndexCensus;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.engine.tuples.TupleOverheads;
import blackboard.core.engine.tuples.Tuples;
import blackboard.core.ledger.EntryHeader;
import blackboard.core.ledger.Meta;
import blackboard.core.ledger.Regrouped;
import blackboard.core.machine.Allowance;
import blackboard.core.machine.Caller;
import blackboard.core.machine.Image;
import blackboard.core.machine.Leadership;
import blackboard.core.machine.Machine;
import blackboard.core.machine.Urgency;
import blackboard.core.progress.Phase;
import blackboard.core.progress.ReportTree;
import blackboard.core.room.Footprint;
import blackboard.core.room.LeadersRoom;
import blackboard.core.room.LeadersSurroundings;
import blackboard.core.room.OldStateBudget;
import blackboard.core.room.Surroundings;
import blackboard.core.snapshot.Exports;
import blackboard.core.snapshot.Reads;
import blackboard.core.snapshot.Snapshots;
import blackboard.core.snapshot.Subscriptions;
import blackboard.core.store.Delta;
import blackboard.core.store.HeldStates;
import blackboard.core.store.Purpose;
import blackboard.core.store.Store;
import blackboard.core.verbs.DoubtList;
import blackboard.core.verbs.Refusal;
import blackboard.core.verbs.ReplyIndex;
import blackboard.program.Layout;
import blackboard.program.Schema;
import blackboard.wire.Envelope;
import blackboard.wire.Group;
import blackboard.wire.codec.Codec;
import blackboard.wire.codec.Input;
import blackboard.wire.codec.MalformedException;
import blackboard.wire.memory.Account;
import blackboard.wire.memory.PartitionCosts;
import blackboard.wire.space.PartitionTable;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.SpaceSpec;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * One replica of a partition. Its whole state is one {@link Store}, and a log entry is a difference
 * between two states of it, so a follower copies bytes and runs no user code. A {@link Leader}
 * works on a fork, and losing the lead is just dropping that fork.
 */
public final class Partition implements Machine {
  private static final Codec<Request> REQUESTS = Codec.of(Request.class);
  private static final long TRIM_MILLIS = 1000;

  /** A follower indexes so many keyed replies at each trim, in about 10 ms. */
  private static final int REPLIES_PER_TRIM = 1 << 16;

  /**
   * Figures for balancing and for status.
   *
   * @param busyNanos the time spent leading, in all terms
   * @param backlog the tasks that wait for their turn, if this replica leads
   * @param parked the tasks that have failed, if this replica leads
   * @param inDoubt the taken tuples whose delivery was not confirmed, likewise
   * @param stall which rule can make no progress for lack of room, if this replica leads
   * @param runWait present if this replica leads, and its space works in runs
   */
  public record Load(
      long busyNanos,
      long backlog,
      long parked,
      long inDoubt,
      long sizeBytes,
      Optional<String> stall,
      Optional<String> needForOperator,
      Optional<RunWait> runWait) {}

  /**
   * The oldest run that has not ended.
   *
   * @param sinceNanos when the leader began to wait for it, if it does
   * @param why the coordinator's reason for a long wait, in words for a user
   */
  public record RunWait(long run, OptionalLong sinceNanos, String why) {
    public long millis(long nowNanos) {
      return Math.max(0, nowNanos - sinceNanos.orElse(nowNanos)) / 1_000_000;
    }
  }

  private record Term(Leadership leadership, UncommittedEntries log, Revival revival) {}

  private final Group group;
  private final SpaceSpec spec;
  private final Surroundings surroundings;
  private final OldStateBudget.Share oldStates;
  private final HeldStates held;
  private final Snapshots snapshots;
  private final Subscriptions subscriptions;
  private final Committed committed;
  private final Footprint footprint;
  private final Practice practice;
  private final LastFigures lastFigures = new LastFigures();

  /** For its next term. A leader takes it away, and adds rows that may never commit. */
  private ReplyIndex replies = new ReplyIndex();

  private EntryHeader position;
  private @Nullable Term term;

  /** Absent while the term's revival is under way. */
  private @Nullable Leader leader;

  private volatile @Nullable OldestTuples oldest;
  private @Nullable Schema weighed;
  private volatile @Nullable TupleOverheads weights;
  private volatile Urgency urgency = Urgency.ROUTINE;
  private volatile PartitionTable table;
  private volatile long nextTimerMillis = Long.MAX_VALUE;
  private volatile int revision;

  /** The spec of the revision that its committed state has last run. Readers look at it. */
  private volatile @Nullable SpaceSpec running;

  private volatile long storedBytes;
  private long earlierBusyNanos;
  private long rankedPutBytes = -1;
  private long trimNanos;
  private boolean mayTrimLater;
  private volatile Load load =
      new Load(0, 0, 0, 0, 0, Optional.empty(), Optional.empty(), Optional.empty());

  /** Only the parts of {@code spec} that no revision changes are used. */
  public Partition(Group group, SpaceSpec spec, Surroundings surroundings) {
    this.group = group;
    this.spec = spec;
    this.surroundings = surroundings;
    table = Layout.tableOf(spec);
    practice = new Practice(group, spec, surroundings);
    oldStates = surroundings.oldStates().open(surroundings.quota(), this::giveUp);
    held = new HeldStates(oldStates::add);
    snapshots =
        new Snapshots(
            surroundings::nanos,
            held,
            surroundings.oldStates(),
            surroundings.memory(),
            table.runsAhead(group.partition()));
    subscriptions = new Subscriptions(group.partition(), snapshots, surroundings);
    committed =
        new Committed(
            surroundings.limits().unappliedBytes(),
            surroundings.memory().regionBytes(),
            held,
            this::makeRoom);
    footprint = new Footprint(surroundings.quota());
    footprint.setOwn(PartitionCosts.REPLICA_BYTES);
    position = new EntryHeader(Phase.first(spec.firstVersion()));
    trimNanos = surroundings.nanos();
  }

  public Group group() {
    return group;
  }

  /** Its figures as of a recent step, if it leads. Any thread may ask. */
  public Optional<Reply.Stats> lastFigures() {
    return lastFigures.get();
  }

  /** Any thread may ask. */
  public Load load() {
    return load;
  }

  /** How long it is until a timer or a lease of its last step is due. Any thread may ask. */
  public Optional<Long> millisToNextTimer() {
    long dueMillis = nextTimerMillis;
    return dueMillis == Long.MAX_VALUE
        ? Optional.empty()
        : Optional.of(dueMillis - Math.floorDiv(surroundings.nanos(), 1_000_000));
  }

  /**
   * The age of each bag's oldest tuple, if it leads. Any thread may ask, and then does the walk.
   */
  public Map<String, Long> bagAgesMillis() {
    return Optional.ofNullable(oldest).map(OldestTuples::agesMillis).orElse(Map.of());
  }

  /** A revision that this replica has reached. Any thread may ask. */
  public int revision() {
    return revision;
  }

  /** What its committed rows take. Any thread may ask. */
  public long storedBytes() {
    return storedBytes;
  }

  /** How large this replica may grow on its node. Any thread may ask. */
  public Allowance allowance() {
    return footprint.allowance();
  }

  /**
   * Sets room aside for the revision after a hold. Any thread may call this; a step must follow.
   */
  public void reserve(int heldRevision, long growthBytes) {
    footprint.reserve(heldRevision, growthBytes);
  }

  /** What is left of that. Any thread may ask. */
  public long reservedBytes() {
    return footprint.reservedBytes();
  }

  /** The versions that readers should still find after a restart. Any thread may ask. */
  public List<Long> pinnedVersions() {
    return snapshots.longPinned();
  }

  /** Pins those again, as the log is replayed. */
  public void pinAgain(List<Long> versions) {
    snapshots.expect(versions);
  }

  /** Gives back all that the replica has charged. Any thread may call this. */
  public void close() {
    footprint.close();
    subscriptions.close();
    snapshots.close();
    oldStates.close();
  }

  @Override
  public void discard() {
    dropLeader();
    term = null;
    practice.dropSample();
    snapshots.forgetAll();
    held.closeAll();
    replies = new ReplyIndex();
    committed.clear();
  }

  /** Whether it would lead far more slowly than after more practice. Any thread may ask. */
  public boolean isCold() {
    return practice.isCold();
  }

  @Override
  public void apply(byte[] entry) {
    moveTo(EntryHeader.read(new Input(entry)));
    committed.add(EntryHeader.deltaOf(entry));
    practice.hear(
        EntryHeader.cueOf(entry), storedBytes, () -> committed.hold(Purpose.SPARE_VERSION));
    // A small entry can replace much, and a pause must come before the room has gone.
    if (storedBytes > surroundings.memory().freeOldStateBytes() && held.anyFor(Purpose.IMAGE)) {
      makeRoom(committed.store());
    }
  }

  @Override
  public int plainLength(byte[] entry) {
    return EntryHeader.plainLength(entry);
  }

  @Override
  public long weigh(byte[] entry) {
    TupleOverheads known = weights;
    long[] bytes = {0};
    Delta.readAllButPatches(
        EntryHeader.deltaOf(entry),
        (tree, _, _, _, row) -> {
          int type = Trees.typeOf(tree);
          if (row != null && known != null && type >= 0 && tree == Trees.tuples(type)) {
            bytes[0] += known.of(type, row.length);
          } else if (row != null) {
            bytes[0] += row.length + Store.ROW_OVERHEAD_BYTES;
          }
        });
    return bytes[0];
  }

  @Override
  public boolean awaitsImage() {
    return oldStates.awaitsImage();
  }

  /** Fails if an index differs from its tuples. */
  public void checkIndexes() {
    IndexCensus.check(committed.applied());
  }

  /** Fails if the count of what its old states hold differs from a walk through them. */
  public void checkOldStates() {
    long countedBytes = held.countedBytes();
    long walkedBytes = held.walkedBytes(committed.applied());
    if (countedBytes != walkedBytes) {
      throw new IllegalStateException(
          "%s counts %d bytes in old states, which hold %d"
              .formatted(group, countedBytes, walkedBytes));
    }
  }

  @Override
  public void forgetPast() {
    snapshots.keepOnlyNewest();
  }

  @Override
  public void settle() {
    committed.applyAll();
    charge();
  }

  @Override
  public void lead(Leadership leadership) {
    practice.dropSample();
    askForRunningRevision();
    var log =
        new UncommittedEntries(
            leadership, committed.store(), surroundings.limits(), surroundings::nanos);
    term = new Term(leadership, log, new Revival(group, spec, surroundings, leadership, log));
    startLeaderIfRevived(term);
  }

  private void startLeaderIfRevived(Term term) {
    if (term.revival.isOver()) {
      var room = new LeadersRoom(surroundings, term.leadership, footprint);
      var around = new LeadersSurroundings(surroundings, room);
      leader = new Leader(group, spec, around, term.leadership, term.log, replies);
      replies = new ReplyIndex();
      oldest = new OldestTuples(surroundings, term.log, leader.clockMillis());
      footprint.setOwn(
          PartitionCosts.REPLICA_BYTES + PartitionCosts.leaderBytes(spec.partitions()));
    }
  }

  private void dropLeader() {
    if (leader != null) {
      earlierBusyNanos += leader.busyNanos();
    }
    leader = null;
    oldest = null;
    lastFigures.clear();
    footprint.setOwn(PartitionCosts.REPLICA_BYTES);
    footprint.setSearches(0);
    footprint.setArriving(0);
    subscriptions.clear();
  }

  @Override
  public void committed() {
    UncommittedEntries.Proposal proposal = Objects.requireNonNull(term).log.committed();
    surroundings.delays().commits.note(surroundings.nanos() - proposal.proposedNanos());
    moveTo(new EntryHeader(proposal.phase()));
    committed.advance(proposal);
  }

  @Override
  public void follow() {
    dropLeader();
    term = null;
    committed.thaw();
  }

  @Override
  public void call(Caller caller, byte[] body) {
    try {
      Request request = request(body);
      if (request instanceof Request.GetStats) {
        // Otherwise a counter could fall from this answer to the next scrape.
        lastFigures.makeDue(surroundings.nanos());
      }
      if (leader == null) {
        throw Objects.requireNonNull(term).revival.refusal();
      } else if (request instanceof Request.ExportHeld export) {
        Reply page = Exports.page(committed.store(), snapshots, surroundings.program(), export);
        caller.answer(Outgoing.REPLIES.encode(page));
      } else if (request instanceof Request.CountOld count) {
        Reply old = Exports.countOld(committed.store(), surroundings.program(), count);
        caller.answer(Outgoing.REPLIES.encode(old));
      } else if (request instanceof Request.Follow follow) {
        subscriptions.call(caller, follow);
      } else {
        leader.call(caller, request, body.length);
      }
    } catch (Refusal refusal) {
      caller.answer(Outgoing.REPLIES.encode(refusal.reply));
    }
  }

  @Override
  public void receive(Group from, byte[] body) {
    if (term == null
        || from.space() != group.space()
        || from.partition() < 0
        || from.partition() >= spec.partitions()) {
      return;
    }
    try {
      Message.Mail mail = Outgoing.MAIL.decode(body);
      if (leader == null || !term.revival.passesOn(mail)) {
        term.revival.receive(from.partition(), mail, leader == null ? 0 : leader.clockMillis());
        if (leader != null && !term.revival.isOver()) {
          dropLeader();
          term.leadership.redirectCalls();
        }
        return;
      }
      if (leader.isFinalIn(mail)) {
        subscriptions.foresee(mail.phase().closed(), term.log.newest().fork());
      }
      leader.receive(from.partition(), mail);
    } catch (MalformedException _) {
      // It counts as lost, and its sender repeats it.
    }
  }

  @Override
  public long step() {
    long dueMillis = term == null ? practice.step() : stepTerm(term);
    urgency = leader == null ? Urgency.ROUTINE : leader.urgency();
    nextTimerMillis = leader == null ? Long.MAX_VALUE : leader.nextTimerOnNodesClock();
    long now = surroundings.nanos();
    if (now - trimNanos >= 0) {
      trimNanos = now + TRIM_MILLIS * 1_000_000;
      askForRunningRevision();
      if (term == null) {
        replies.catchUp(committed.store(), REPLIES_PER_TRIM);
      }
      int fewest = versionsToKeepWhenFull();
      snapshots.trim(isShortOfRoom() ? fewest : Snapshots.USUALLY_KEPT);
      // The node may fill up while this replica is idle, and nothing else would then wake it.
      mayTrimLater = snapshots.holdsMoreThan(fewest);
    }
    if (footprint.hasReservation()) {
      reviewReservation();
    }
    charge();
    load =
        term == null || leader == null
            ? new Load(
                earlierBusyNanos,
                0,
                0,
                0,
                footprint.sizeBytes(),
                Optional.empty(),
                Optional.empty(),
                Optional.empty())
            : new Load(
                earlierBusyNanos + leader.busyNanos(),
                leader.backlog(),
                Tuples.parkedCount(term.log.newest()),
                new DoubtList(term.log.newest()).count(),
                footprint.sizeBytes(),
                leader.stall(),
                leader.needForOperator(),
                leader.runWait(now));
    if (leader != null) {
      lastFigures.renewIfDue(leader, load, now);
    }
    return mayTrimLater || committed.isBehind() || isBehindItsNode() || footprint.hasReservation()
        ? Math.min(dueMillis, TRIM_MILLIS)
        : dueMillis;
  }

  /** Every hold ends in a revision, whether its deploy is saved, refused or given up. */
  private void reviewReservation() {
    Store store = committed.store();
    if (!Regrouped.isUnderWay(store)) {
      Revisions.running(store).ifPresent(it -> footprint.reached(it.revision()));
    }
  }

  /**
   * A node that has just started knows only the newest, which the space may be long in reaching.
   */
  private void askForRunningRevision() {
    Store store = committed.store();
    revision = Meta.of(store, spec.firstVersion()).phase().revision();
    SpaceSpec known = running;
    if (known == null || known.revision() != revision) {
      running = Revisions.running(store).orElse(null);
    }
    if (surroundings.program().flatMap(it -> it.schemaOf(revision)).isEmpty()) {
      var _ =
          Revisions.running(store).filter(it -> it.revision() == revision).map(surroundings::load);
    }
  }

  private boolean isBehindItsNode() {
    return surroundings.program().filter(it -> it.spec().revision() > revision).isPresent();
  }

  private long stepTerm(Term term) {
    if (leader != null) {
      // Small entries can replace much, and each commit wakes it.
      boolean isTooFarAhead =
          term.log.droppedBytes() > surroundings.queueBytes()
              && surroundings.memory().freeOldStateBytes() < 0;
      return isTooFarAhead ? Long.MAX_VALUE : leader.step();
    }
    long dueMillis = term.revival.step();
    startLeaderIfRevived(term);
    return dueMillis;
  }

  @Override
  public List<Group> children() {
    return ReportTree.childrenOf(group.partition(), table)
        .mapToObj(child -> new Group(group.space(), child))
        .toList();
  }

  @Override
  public Urgency urgency() {
    return urgency;
  }

  /** Settles the account: once for a batch, or for a burst of entries. */
  private void charge() {
    Store applied = committed.applied();
    storedBytes = applied.heapBytes();
    footprint.setEvents((term == null ? applied : term.log.newest()).sizeBytes(Trees.EVENTS));
    if (term == null || leader == null) {
      footprint.setSize(committed.unappliedBytes() + heapBytes(applied));
      footprint.setTasks(taskBytes(applied), 0);
      footprint.setRest(0, 0);
      footprint.setComing(0, 0);
    } else {
      Store newest = term.log.newest();
      long sizeBytes = heapBytes(newest);
      footprint.setSize(sizeBytes);
      footprint.setTasks(taskBytes(newest), leader.settleTaskBytes());
      // Leaders on two other nodes are growing this one's replicas too, presumably as fast.
      long aheadBytes = Math.max(0, sizeBytes - heapBytes(applied));
      footprint.setRest(term.log.droppedBytes(), term.log.bytesInFlight() + leader.arrivalBytes());
      footprint.setComing(leader.comingBytes(), leader.burstBytes() + 2 * aheadBytes);
    }
    makeRoom(applied);
  }

  /**
   * A run may replace more than the node can hold twice, so its end can be waited for in place of
   * the last version. Between runs no later version need come. A regrouped state may share no row
   * with any version, so readers then wait as at a replica that has just come by its state.
   */
  private void makeRoom(Store live) {
    if (live.putBytes() != rankedPutBytes && !held.isEmpty()) {
      rankedPutBytes = live.putBytes();
      boolean isRegrouped = Regrouped.of(live).version() == position.version();
      int lastCount = isRegrouped ? 0 : versionsToKeepWhenFull();
      snapshots.rank(
          lastCount, lastCount == 0 || Meta.of(live, spec.firstVersion()).phase().isAdmitted());
    }
    surroundings.oldStates().enforce();
  }

  private boolean giveUp(Purpose purpose) {
    return (purpose == Purpose.SPARE_VERSION && practice.giveUp()) || snapshots.giveUp(purpose);
  }

  @SuppressWarnings("ReferenceEquality")
  private long heapBytes(Store store) {
    Schema schema = surroundings.program().map(Surroundings.Loaded::schema).orElse(null);
    if (schema != null && schema != weighed) {
      weighed = schema;
      table = schema.layout().table(spec.partitions());
      snapshots.allowAhead(table.runsAhead(group.partition()));
      weights = new TupleOverheads(schema);
    }
    return store.heapBytes() + taskBytes(store) + ReplyIndex.bytesFor(store);
  }

  private long taskBytes(Store store) {
    TupleOverheads known = weights;
    return known == null ? 0 : known.ofTasks(store);
  }

  private boolean isShortOfRoom() {
    Account memory = surroundings.memory();
    return memory.heldBytes() > memory.tuplesLimitBytes() || surroundings.full().isPresent();
  }

  /**
   * An old version holds on to tuples that have been taken since, and a full node needs that room.
   * Only a space that works in runs is read at its last version.
   */
  private int versionsToKeepWhenFull() {
    return surroundings.program().map(loaded -> loaded.schema().inRuns() ? 1 : 0).orElse(1);
  }

  @Override
  public void read(Caller caller, byte[] body) {
    try {
      if (!(request(body) instanceof Request.Read read)) {
        throw Refusal.invalid("only a partition's leader answers this request");
      }
      boolean releases = read instanceof Request.Pin pin && pin.millis() <= 0;
      Runnable answer =
          read instanceof Request.Fetch fetch && fetch.canWait()
              ? () -> caller.inTurn(body.length, () -> answer(caller, read))
              : () -> answer(caller, read);
      if (releases
          || !snapshots.holdIfEarly(snapshots.versionFor(read), caller, body.length, answer)) {
        answer.run();
      }
    } catch (Refusal refusal) {
      caller.answer(Outgoing.REPLIES.encode(refusal.reply));
    }
  }

  /** Gives the size of the answer. */
  private int answer(Caller caller, Request.Read read) {
    Reply reply;
    try {
      Surroundings.Loaded newest = surroundings.program().orElseThrow(Refusal::noProgram);
      if (read instanceof Request.Fetch) {
        refuseIfProgramIsLost(newest.spec());
      }
      reply = new Reads(snapshots, newest).answer(read);
    } catch (Refusal refusal) {
      reply = refusal.reply;
    }
    byte[] encoded = Outgoing.REPLIES.encode(reply);
    caller.answer(encoded);
    return encoded.length;
  }

  /**
   * Other reads first ask a leader for a version, and are refused there. A mirror has its version
   * already, and computes keys with the newest program.
   */
  private void refuseIfProgramIsLost(SpaceSpec newest) {
    SpaceSpec placed = running;
    if (placed != null
        && newest.hasLeaptSince(placed.revision())
        && !newest.program().equals(placed.program())) {
      throw Revisions.behindAfterLoss(group.partition());
    }
  }

  @Override
  public Image image() {
    return new StoreImage(committed.hold(Purpose.IMAGE), surroundings.limits().imagePieceBytes());
  }

  @Override
  public Restore restore() {
    // Nobody reads the old state any more, and a full node could not hold both.
    practice.dropSample();
    snapshots.keepOnlyPinned();
    replies = new ReplyIndex();
    committed.clear();
    Store restored = committed.applied();
    footprint.setSize(0);
    footprint.setTasks(0, 0);
    footprint.setRest(0, 0);
    footprint.setComing(0, 0);
    return new Restore() {
      @Override
      public void add(byte[] piece) {
        var in = new Input(piece);
        EntryHeader.readFormat(in);
        Delta.apply(in, restored);
        footprint.setSize(Partition.this.heapBytes(restored));
        // Pins give way to the pieces.
        surroundings.oldStates().enforce();
      }

      @Override
      public long heapBytes() {
        return restored.heapBytes();
      }

      @Override
      public void finish() {
        storedBytes = restored.heapBytes();
        Phase phase = Meta.of(restored, spec.firstVersion()).phase();
        position = new EntryHeader(phase);
        snapshots.restored(restored, phase, spec.firstVersion());
        askForRunningRevision();
      }
    };
  }

  /** Called with the state just before an entry. */
  private void moveTo(EntryHeader next) {
    if (!next.equals(position)) {
      snapshots.passed(committed.store(), position, next);
      subscriptions.wake();
      position = next;
      mayTrimLater = true;
    }
  }

  private static Request request(byte[] body) {
    try {
      return REQUESTS.decodeAtMost(Envelope.MAX_ITEMS, body);
    } catch (MalformedException malformed) {
      throw Refusal.invalid("the request cannot be read: %s".formatted(malformed.getMessage()));
    }
  }
}
