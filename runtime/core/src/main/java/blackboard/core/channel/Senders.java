package blackboard.core.channel;

import blackboard.core.engine.Engine;
import blackboard.core.engine.StagePredictor;
import blackboard.core.engine.tuples.Context;
import blackboard.core.engine.tuples.Letter;
import blackboard.core.engine.tuples.LoanRoom;
import blackboard.core.engine.tuples.Parcel;
import blackboard.core.engine.tuples.ParcelView;
import blackboard.core.engine.tuples.Post;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.ledger.Ledger;
import blackboard.core.progress.Due;
import blackboard.core.progress.Phase;
import blackboard.core.room.LeadersLoanRoom;
import blackboard.core.room.LeadersSurroundings;
import blackboard.core.room.Pressure;
import blackboard.core.store.Row;
import blackboard.wire.codec.Output;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The sending ends of a partition's channels. A chunk enters the outbox in the entry of the tasks
 * that made it, and stays there, to be sent again by any leader, until its receiver has committed
 * it.
 *
 * <p>In runs, a chunk that is only for a later stage or tier is <i>deferred</i>. It leaves with the
 * rest of its stage's, and is acknowledged when its receiver's next stage has taken it in.
 *
 * <p>A completed lease's outputs travel in an <i>awaited</i> chunk, which is accepted and
 * acknowledged at once. In runs it is also <i>written</i>: it leaves before its run, and its tuples
 * wait among the receiver's writes.
 */
public final class Senders implements Post {
  /** Small enough that a receiver can run a whole chunk's tasks in the batch that accepts it. */
  static final int CHUNK_BYTES = 32 << 10;

  private static final long POKE_MILLIS = 200;

  /** With very many channels in use answers are slow, and asking after each would make it worse. */
  private static final long POKE_MILLIS_PER_CHANNEL = 4;

  /** A node's leaders share its threads, so with very many, each so many add 1 ms for a channel. */
  private static final int REPLICAS_PER_POKE_MILLI = 25;

  private static final long RESEND_MILLIS = 50;

  /** A receiver that is owed a deferred chunk asks for it, so its sender seldom need ask. */
  private static final long DEFERRED_POKE_MILLIS = 2000;

  /** Dues all pass through the coordinator, so a stage defers on no more channels than this. */
  private static final int MOST_DUES = 256;

  /** With so much, a channel's deferred chunks do better to travel while the stage goes on. */
  private static final long MOST_UNPOSTED_BYTES = 128 << 10;

  private static final long BULKY_BYTES = 1 << 10;

  /** A node that is being overrun may acknowledge nothing for several seconds. */
  private static final long LOST_MILLIS = 10_000;

  private final Context context;
  private final LeadersSurroundings surroundings;
  private final Ledger ledger;
  private final Outgoing outgoing;
  private final Receivers receivers;
  private final long fullBytes;
  private final ByPartition<Sender> senders;
  private final List<Sender> filling = new ArrayList<>();
  private final Set<Sender> unacknowledged = new LinkedHashSet<>();
  private final Set<Sender> untrimmed = new LinkedHashSet<>();

  /** Those whose unacknowledged chunks are all deferred. */
  private final Set<Sender> patient = new LinkedHashSet<>();

  private final Set<Sender> unposted = new LinkedHashSet<>();

  /** By run, the last written chunk of each channel that has one. */
  private final NavigableMap<Long, Map<Sender, Long>> written = new TreeMap<>();

  private @Nullable StagePredictor foresight;
  private long nextPokeMillis = Long.MAX_VALUE;
  private long unacknowledgedParcels;
  private boolean hasRoom = true;

  private static final class Sender {
    final int to;
    @Nullable Output parcels;
    List<Letter> letters = new ArrayList<>(0);
    int lastChunkBytes;

    /** The lowest stage for which the open chunk has a tuple. */
    int stage = Engine.NO_STAGE;

    long sent;
    long posted;
    long unpostedBytes;
    long acknowledged;
    long trimmed;
    long unacknowledgedBytes;
    long unacknowledgedParcels;
    int unsealedParcels;
    Pressure pressure = Pressure.NONE;
    @Nullable Trials trials;
    long heardMillis;

    /** When a chunk was last acknowledged, or entered the empty channel. */
    long movedMillis;

    long resentFrom = -1;
    long resentMillis;

    /** The count of chunks up to the last that is awaited. */
    long awaited;

    long awaitedSinceMillis;

    Sender(int to, long sent) {
      this.to = to;
      this.sent = sent;
      this.posted = sent;
      this.acknowledged = sent;
      this.trimmed = sent;
    }
  }

  public Senders(
      Context context,
      Ledger ledger,
      Outgoing outgoing,
      Receivers receivers,
      LeadersSurroundings surroundings) {
    this.context = context;
    this.ledger = ledger;
    this.outgoing = outgoing;
    this.receivers = receivers;
    this.surroundings = surroundings;
    fullBytes = surroundings.limits().channelBytes();
    senders = new ByPartition<>(context.partitions);
    context.store.scan(
        Trees.OUTBOX,
        row -> {
          Sender sender = sender((int) row.high());
          sender.acknowledged = Math.min(sender.acknowledged, row.row());
          sender.trimmed = sender.acknowledged;
          sender.unacknowledgedBytes += row.bytes().length;
          awaitAck(sender);
          noteIfAwaited(sender, row.row(), new Chunk(row.bytes()).header);
          return true;
        });
    unacknowledged.forEach(sender -> outgoing.send(sender.to, new Message.Poke(sender.sent)));
  }

  @Override
  public void send(int partition, ParcelView parcel) {
    Sender sender = sender(partition);
    Output parcels = open(sender);
    parcel.write(parcels);
    sender.unsealedParcels++;
    if (sender.stage > ledger.phase().stage() && !isInLaterTier(partition)) {
      sender.stage =
          foresight == null
              ? StagePredictor.AT_ONCE
              : Math.min(sender.stage, foresight.stageOf(parcel));
    }
    if (parcels.size() >= CHUNK_BYTES) {
      seal(sender, parcels);
    }
  }

  @Override
  public void send(int partition, Letter letter) {
    Sender sender = sender(partition);
    Output _ = open(sender);
    sender.letters.add(letter);
  }

  @Override
  public void endChunk(int partition) {
    Sender sender = sender(partition);
    seal(sender, open(sender));
  }

  /** Makes what has been sent to a partition so far awaited. */
  public void await(int partition) {
    Chunk.Header.AWAITED.forEach(letter -> send(partition, letter));
    endChunk(partition);
  }

  /** Sends a client's tuples ahead, for a run that has not begun here. */
  public void sendWritten(int partition, List<Parcel> tuples, long run) {
    Sender sender = sender(partition);
    var header = new Chunk.Header(run, context.logicalTime, Chunk.Header.WRITTEN);
    var parcels = new Output();
    for (var rest = tuples.iterator(); rest.hasNext(); ) {
      new ParcelView(rest.next()).write(parcels);
      if (parcels.size() >= CHUNK_BYTES || !rest.hasNext()) {
        dispatch(sender, header, parcels);
      }
    }
    setParcels(sender, sender.unacknowledgedParcels + tuples.size());
  }

  /** What a partition has yet to acknowledge of the awaited chunks, if anything. */
  public Optional<Due> awaitedFrom(int partition) {
    return Optional.ofNullable(senders.get(partition))
        .filter(sender -> sender.acknowledged < sender.awaited)
        .map(sender -> new Due(context.partition, partition, sender.awaited));
  }

  /** For how long a partition has acknowledged nothing, although a chunk is awaited. */
  public long silentMillis(int partition) {
    return awaitedFrom(partition).isEmpty()
        ? 0
        : context.clockMillis - sender(partition).awaitedSinceMillis;
  }

  private void noteIfAwaited(Sender sender, long sequence, Chunk.Header header) {
    if (header.isAwaited()) {
      if (sender.acknowledged >= sender.awaited) {
        sender.awaitedSinceMillis = context.clockMillis;
      }
      sender.awaited = sequence + 1;
    }
    if (header.isWritten()) {
      written.computeIfAbsent(header.version(), _ -> new LinkedHashMap<>()).put(sender, sequence);
    }
  }

  /**
   * No run counts a written chunk. If one may still be on its way as its run begins, an empty chunk
   * follows it, which the run does count.
   */
  private void followWritten() {
    Phase phase = ledger.phase();
    while (!written.isEmpty() && written.firstKey() < phase.nextRun()) {
      var ofRun = written.pollFirstEntry();
      ofRun
          .getValue()
          .forEach((sender, last) -> {
            if (ofRun.getKey() == phase.version() && sender.acknowledged <= last) {
              sender.stage = isInLaterTier(sender.to) ? Engine.NO_STAGE : StagePredictor.AT_ONCE;
              endChunk(sender.to);
            }
          });
    }
  }

  @Override
  public boolean isFull(int partition) {
    Sender sender = senders.get(partition);
    return sender != null
        && (sender.unacknowledgedBytes > fullBytes
            || (refusesGrowth(sender) && !sharesShortDisk(sender)));
  }

  @Override
  public long burstBytes(int partition) {
    return liesApart(sender(partition)) ? Math.max(CHUNK_BYTES, fullBytes) : Long.MAX_VALUE;
  }

  @Override
  public boolean isUnreachable(int partition) {
    Runnable ask = () -> outgoing.send(partition, new Message.Poke(sender(partition).sent));
    return surroundings.quota().answers.isOverdue(partition, surroundings.nanos(), ask);
  }

  @Override
  public LoanRoom loanRoom() {
    return new LeadersLoanRoom(surroundings, context.partition);
  }

  @Override
  public boolean isOutOfRoom(int partition) {
    Sender sender = senders.get(partition);
    return sender != null && refusesGrowth(sender) && liesApart(sender);
  }

  /** Whether a partition on other nodes lacks room even for a trigger that would clear it out. */
  public boolean isOutOfRoomForTriggers(int partition) {
    return isOutOfRoom(partition) && sender(partition).pressure == Pressure.NO_ROOM;
  }

  @Override
  public boolean suitsTrial(int partition, long bytes) {
    return isOutOfRoom(partition) && (bytes <= CHUNK_BYTES || !isOutOfRoomForTriggers(partition));
  }

  @Override
  public boolean allowsTrial(int partition, String source) {
    Sender sender = sender(partition);
    long mostBytes = isOutOfRoomForTriggers(partition) ? CHUNK_BYTES : burstBytes(partition);
    return sender.unacknowledgedBytes <= fullBytes
        && isOutOfRoom(partition)
        && (sender.trials == null || sender.trials.sentBytes(source) < mostBytes / 2);
  }

  @Override
  public void noteTrial(int partition, String source, long bytes) {
    Sender sender = sender(partition);
    if (sender.trials == null) {
      sender.trials = new Trials();
    }
    sender.trials.add(source, bytes, context.clockMillis);
  }

  /** Whether a partition may soon allow a trial that it does not allow now. */
  public boolean mayAllowTrial(int partition, String source) {
    Sender sender = sender(partition);
    return sender.unacknowledgedBytes > fullBytes
        || (sender.trials != null && sender.trials.awaitsVerdict(source, context.clockMillis));
  }

  private boolean refusesGrowth(Sender sender) {
    return sender.pressure == Pressure.NO_ROOM || (sender.pressure == Pressure.NO_SPARE && hasRoom);
  }

  /** Nothing can grow the space on such a disk, so tuples that are passed on only drain it. */
  private boolean sharesShortDisk(Sender sender) {
    return !hasRoom && !liesApart(sender) && surroundings.room().hasMemoryLeft();
  }

  private boolean liesApart(Sender sender) {
    return surroundings.liesApart(sender.to, context.partition);
  }

  private boolean isInLaterTier(int partition) {
    return !context.joint && !context.isInTier(partition) && !context.isInEarlierTier(partition);
  }

  /**
   * Sets the conditions of a batch.
   *
   * @param withinQuota whether this partition is within its own quota
   * @param foresight that of the program whose stages are running, if there is one
   */
  public void beginBatch(boolean withinQuota, @Nullable StagePredictor foresight) {
    hasRoom = withinQuota;
    this.foresight = foresight;
    followWritten();
  }

  @Override
  public boolean isPressed(int partition) {
    return sender(partition).pressure != Pressure.NONE;
  }

  /** Roughly how many tuples this leader has sent that are not acknowledged. */
  public long unacknowledgedParcels() {
    return unacknowledgedParcels;
  }

  /**
   * What is on its way to partitions on other nodes, as far as it is bulky. That for a later stage
   * or a lost partition is left out, since it must not stop the tasks that go on meanwhile.
   */
  public long bytesSentApart() {
    long bytes = 0;
    for (Sender sender : unacknowledged) {
      if (sender.unacknowledgedBytes >= BULKY_BYTES
          && context.clockMillis - sender.movedMillis < LOST_MILLIS
          && !patient.contains(sender)
          && liesApart(sender)) {
        bytes += sender.unacknowledgedBytes;
      }
    }
    return bytes;
  }

  /** How many channels await a prompt acknowledgement. */
  public int busyCount() {
    return unacknowledged.size() - patient.size();
  }

  /** Whether a partition has yet to acknowledge a chunk. */
  public boolean feeds(int partition) {
    Sender sender = senders.get(partition);
    return sender != null && sender.acknowledged < sender.sent;
  }

  public boolean isAcknowledged(Due due) {
    return sender(due.to()).acknowledged >= due.count();
  }

  /** Lets the deferred chunks leave, when no more will join them. */
  public void postDeferred() {
    while (!unposted.isEmpty()) {
      postRest(unposted.iterator().next());
    }
  }

  /** Puts all that the batch sent into the outbox, and says whether there was anything. */
  public boolean endBatch() {
    boolean sent = !filling.isEmpty();
    for (Sender sender : filling) {
      Output parcels = Objects.requireNonNull(sender.parcels);
      if (parcels.size() > 0 || !sender.letters.isEmpty()) {
        seal(sender, parcels);
      }
      sender.parcels = null;
    }
    filling.clear();
    return sent;
  }

  /** A receiver has committed this many chunks. */
  public void committed(int receiver, long count) {
    Sender sender = sender(receiver);
    if (count > sender.acknowledged) {
      // Only a deposed leader can hear of chunks that it has not sent.
      long upTo = Math.min(count, sender.sent);
      long bytesBefore = sender.unacknowledgedBytes;
      forEachChunk(
          sender,
          sender.acknowledged,
          upTo,
          row -> sender.unacknowledgedBytes -= row.bytes().length);
      double left = (double) sender.unacknowledgedBytes / Math.max(1, bytesBefore);
      setParcels(sender, (long) (sender.unacknowledgedParcels * left));
      sender.acknowledged = upTo;
      sender.movedMillis = context.clockMillis;
      sender.awaitedSinceMillis = context.clockMillis;
      // Only the answer to a poke renews trials.
      if (sender.trials == null) {
        sender.heardMillis = context.clockMillis;
      }
      untrimmed.add(sender);
      if (upTo == sender.sent && sender.pressure == Pressure.NONE) {
        unacknowledged.remove(sender);
        patient.remove(sender);
      }
    }
  }

  public void acknowledged(int from, Message.Ack ack) {
    surroundings.quota().answers.heard(from);
    committed(from, ack.committed());
    Sender sender = sender(from);
    sender.pressure = ack.pressure();
    if (ack.resend() || sender.pressure == Pressure.NONE) {
      sender.trials = null;
    }
    if (sender.pressure != Pressure.NONE) {
      // So it is asked until it has room again.
      awaitAck(sender);
      patient.remove(sender);
    } else if (sender.acknowledged == sender.sent) {
      unacknowledged.remove(sender);
      patient.remove(sender);
    }
    long start = Math.max(ack.held(), sender.acknowledged);
    if (ack.resend()
        && (start != sender.resentFrom
            || context.clockMillis - sender.resentMillis >= RESEND_MILLIS)) {
      sender.resentFrom = start;
      sender.resentMillis = context.clockMillis;
      sender.posted = start;
      postRest(sender);
    }
  }

  public void claimed(int from) {
    outgoing.send(from, new Message.Poke(sender(from).sent));
  }

  /** Asks silent receivers where they stand, and returns when to do so next. */
  public long poke() {
    if (context.clockMillis >= nextPokeMillis) {
      long channelMillis =
          Math.max(
              POKE_MILLIS_PER_CHANNEL,
              surroundings.quota().replicaCount() / REPLICAS_PER_POKE_MILLI);
      long patienceMillis = context.slowdown * Math.max(POKE_MILLIS, channelMillis * busyCount());
      for (Sender sender : unacknowledged) {
        if (context.clockMillis - sender.heardMillis
            >= patienceMillis + (patient.contains(sender) ? DEFERRED_POKE_MILLIS : 0)) {
          sender.heardMillis = context.clockMillis;
          outgoing.send(sender.to, new Message.Poke(sender.sent));
        }
      }
      nextPokeMillis =
          unacknowledged.isEmpty()
              ? Long.MAX_VALUE
              : context.clockMillis + context.slowdown * POKE_MILLIS / 2;
    }
    return nextPokeMillis;
  }

  public boolean canTrim() {
    return !untrimmed.isEmpty();
  }

  /** Removes acknowledged chunks. It waits for an entry that is being written anyway. */
  public void trim() {
    for (Sender sender : untrimmed) {
      for (; sender.trimmed < sender.acknowledged; sender.trimmed++) {
        context.store.remove(Trees.OUTBOX, sender.to, 0, sender.trimmed);
      }
    }
    untrimmed.clear();
  }

  private Sender sender(int partition) {
    Sender sender = senders.get(partition);
    if (sender == null) {
      sender = new Sender(partition, ledger.sent(partition));
      senders.put(partition, sender);
    }
    return sender;
  }

  private Output open(Sender sender) {
    if (sender.parcels == null) {
      sender.parcels = new Output(sender.lastChunkBytes + sender.lastChunkBytes / 4 + 64);
      filling.add(sender);
    }
    return sender.parcels;
  }

  private void seal(Sender sender, Output parcels) {
    boolean isForLaterTier = isInLaterTier(sender.to);
    boolean deferred =
        sender.letters.isEmpty()
            && (isForLaterTier
                || (sender.stage > ledger.phase().stage() && ledger.dueCount() < MOST_DUES));
    var header =
        new Chunk.Header(
            ledger.version(),
            context.logicalTime,
            deferred ? Chunk.Header.DEFERRED : sender.letters);
    sender.lastChunkBytes = Math.min(parcels.size(), CHUNK_BYTES);
    sender.letters = new ArrayList<>(0);
    dispatch(sender, header, parcels);
    if (deferred || isForLaterTier) {
      ledger.noteDue(sender.to, sender.sent, sender.stage);
    }
    sender.stage = Engine.NO_STAGE;
    setParcels(sender, sender.unacknowledgedParcels + sender.unsealedParcels);
    sender.unsealedParcels = 0;
  }

  /** Puts a chunk into the outbox and on its way, and empties the buffer of its parcels. */
  private void dispatch(Sender sender, Chunk.Header header, Output parcels) {
    byte[] chunk = Chunk.encode(header, parcels);
    parcels.reset();
    long sequence = sender.sent++;
    context.store.put(Trees.OUTBOX, sender.to, 0, sequence, chunk);
    ledger.noteSent(sender.to, sequence, header.isForLater());
    noteIfAwaited(sender, sequence, header);
    if (sender.unacknowledgedBytes == 0) {
      sender.movedMillis = context.clockMillis;
    }
    sender.unacknowledgedBytes += chunk.length;
    if (header.isDeferred()) {
      defer(sender, chunk.length);
    } else {
      patient.remove(sender);
      awaitAck(sender);
      postUpTo(sender, sequence);
      post(sender, sender.posted++, chunk);
    }
  }

  private void defer(Sender sender, int sizeBytes) {
    if (!unacknowledged.contains(sender)) {
      patient.add(sender);
    }
    awaitAck(sender);
    unposted.add(sender);
    sender.unpostedBytes += sizeBytes;
    if (sender.unacknowledgedBytes > fullBytes / 2) {
      // The receiver must take them in now, or a full channel would keep this stage from ending.
      patient.remove(sender);
      postRest(sender);
      outgoing.send(sender.to, new Message.Poke(sender.sent));
    } else if (sender.unpostedBytes > MOST_UNPOSTED_BYTES) {
      postRest(sender);
    }
  }

  private void postRest(Sender sender) {
    postUpTo(sender, sender.sent);
  }

  private void postUpTo(Sender sender, long end) {
    if (sender.posted < end) {
      forEachChunk(sender, sender.posted, end, row -> post(sender, row.row(), row.bytes()));
    }
    unposted.remove(sender);
    sender.posted = end;
    sender.unpostedBytes = 0;
  }

  private void setParcels(Sender sender, long count) {
    unacknowledgedParcels += count - sender.unacknowledgedParcels;
    sender.unacknowledgedParcels = count;
  }

  private void post(Sender sender, long sequence, byte[] chunk) {
    outgoing.send(sender.to, new Message.Data(sequence, chunk, receivers.ackInPassing(sender.to)));
  }

  private void awaitAck(Sender sender) {
    if (unacknowledged.add(sender)) {
      sender.heardMillis = context.clockMillis;
      nextPokeMillis = Math.min(nextPokeMillis, context.clockMillis + POKE_MILLIS);
    }
  }

  private void forEachChunk(Sender sender, long from, long to, Consumer<Row> visitor) {
    context.store.scanAt(
        Trees.OUTBOX,
        sender.to,
        0,
        from,
        row -> {
          if (row.row() < to) {
            visitor.accept(row);
          }
          return row.row() + 1 < to;
        });
  }
}
