package blackboard.core.channel;

import blackboard.core.engine.Engine;
import blackboard.core.engine.tuples.Context;
import blackboard.core.engine.tuples.Letter;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.ledger.Ledger;
import blackboard.core.progress.Due;
import blackboard.core.room.LeadersRoom;
import blackboard.core.room.Pressure;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;

/**
 * The receiving ends of a partition's channels. A chunk is accepted only in its turn, and its
 * channel's new position commits with its effects, so it counts once however often it is sent.
 *
 * <p>Every chunk is accepted sooner or later, whether or not its tasks can run. So a full channel
 * always drains while its receiver lives, and no cycle of rules can deadlock. Only a node that
 * could not hold a chunk drops it, and asks for it again when it can.
 *
 * <p>A deferred chunk <i>rests</i>, unlogged, until an opening says that it is owed. Its tuples
 * then enter in the batch that runs their tasks, and are mostly never stored here. It is accepted
 * sooner if another chunk follows it, its sender asks, or too many rest.
 */
public final class Receivers {
  private static final long ACK_MILLIS = 40;

  /** Nothing waits for that of an owed chunk, so one can stand for several runs. */
  private static final long IDLE_ACK_MILLIS = 500;

  /** A paced partition will soon send on most channels, and each chunk acknowledges for free. */
  private static final int ACK_SPANS = 8;

  private static final long COMPLAINT_MILLIS = 20;

  /** Behind a backlog chunks are cheapest left as they are, but some are taken this often. */
  private static final long INTAKE_MILLIS = 100;

  /** For how long an owed chunk may be missing, with its channel silent, before it is claimed. */
  private static final long OWED_MILLIS = 40;

  /** Where chunks wait that come before their run. */
  public interface Doorstep {
    /** Stores a chunk's tuples for later, unless their time has come. */
    boolean keeps(int from, long sequence, Chunk chunk);
  }

  private record Arrival(Receiver receiver, long sequence, byte[] bytes, Chunk chunk) {}

  private final Context context;
  private final Ledger ledger;
  private final Outgoing outgoing;
  private final ChannelPace pace;
  private final Doorstep doorstep;
  private final LeadersRoom room;
  private final long ackBytes;
  private final long enoughBytes;
  private final ByPartition<Receiver> receivers;
  private final ArrayDeque<Arrival> arrivals = new ArrayDeque<>();
  private final SequencedSet<Receiver> owedAck = new LinkedHashSet<>();
  private final SequencedSet<Receiver> owedIdleAck = new LinkedHashSet<>();
  private final SequencedSet<Receiver> withResting = new LinkedHashSet<>();
  private final Relief relief = new Relief();
  private long restingBytes;
  private long arrivalBytes;
  private long acceptedBytes;

  /** Of the arrivals that are not deferred. The others are mostly never stored. */
  private long promptBytes;

  private int arrivalsWithLetters;
  private long newestVersion;

  /** How many arrivals were sent before the newest version that any arrival has had. */
  private int olderArrivals;

  /** What has been accepted since the engine was last short of work. */
  private long unwantedBytes;

  private long intakeMillis;

  /** When it would have accepted, behind its backlog, the late chunks that it has hurried. */
  private long digestedMillis;

  private Pressure pressure = Pressure.NONE;
  private long nextAckMillis = Long.MAX_VALUE;
  private long nextIdleAckMillis = Long.MAX_VALUE;

  private static final class Receiver {
    final int from;
    final ArrayDeque<Arrival> resting = new ArrayDeque<>(0);
    long accepted;
    long held;
    long heardMillis;
    long unacknowledgedBytes;
    long owedSinceMillis;
    long complainAfterMillis;

    /** The size of its next chunk, if that was dropped for lack of room. */
    long droppedBytes;

    /** The last {@link Relief} that its sender was told of, and the last that a chunk followed. */
    long toldRelief;

    long usedRelief;

    Receiver(int from, long accepted) {
      this.from = from;
      this.accepted = accepted;
      this.held = accepted;
    }
  }

  public Receivers(
      Context context,
      Ledger ledger,
      Outgoing outgoing,
      ChannelPace pace,
      Doorstep doorstep,
      LeadersRoom room,
      long channelBytes) {
    this.context = context;
    this.ledger = ledger;
    this.outgoing = outgoing;
    this.pace = pace;
    this.doorstep = doorstep;
    this.room = room;
    ackBytes = channelBytes / 16;
    enoughBytes = channelBytes / 2;
    receivers = new ByPartition<>(context.partitions);
    // What the last leader held and had not accepted is lost; its senders need not wait to find
    // out.
    ledger.forEachSource(from -> acknowledge(receiver(from), true));
  }

  /** Takes a chunk if it is the next, and says whether it may bring work at once. */
  public boolean arrived(int from, Message.Data data) {
    Receiver receiver = receiver(from);
    if (data.sequence() == receiver.held) {
      var chunk = new Chunk(data.chunk(), ledger.life().start().version());
      // Letters end rounds, which frees what those hold.
      boolean fits = chunk.header.isUrgent() || room.mayLetIn(data.chunk().length);
      receiver.droppedBytes = fits ? 0 : data.chunk().length;
      if (!fits) {
        return false;
      }
      var arrival = new Arrival(receiver, receiver.held++, data.chunk(), chunk);
      receiver.heardMillis = context.clockMillis;
      if (arrival.chunk.header.isDeferred()) {
        rest(arrival);
      } else {
        rouse(receiver);
        queue(arrival);
        return !chunk.header.isWritten();
      }
    } else if (data.sequence() > receiver.held
        && context.clockMillis >= receiver.complainAfterMillis) {
      receiver.complainAfterMillis = context.clockMillis + COMPLAINT_MILLIS;
      acknowledge(receiver, true);
    }
    return false;
  }

  private void queue(Arrival arrival) {
    Chunk.Header header = arrival.chunk.header;
    if (header.version() > newestVersion) {
      newestVersion = header.version();
      olderArrivals = arrivals.size();
    }
    olderArrivals += header.version() < newestVersion ? 1 : 0;
    arrivals.add(arrival);
    arrivalsWithLetters += header.isUrgent() ? 1 : 0;
    count(arrival, arrival.bytes.length);
  }

  private void count(Arrival arrival, long bytes) {
    arrivalBytes += bytes;
    if (!arrival.chunk.header.isDeferred()) {
      promptBytes += bytes;
      room.noteArriving(promptBytes);
    }
  }

  private void rest(Arrival arrival) {
    arrival.receiver.resting.add(arrival);
    withResting.add(arrival.receiver);
    restingBytes += arrival.bytes.length;
    if (restingBytes > enoughBytes) {
      rouseAll();
    }
  }

  private void rouse(Receiver receiver) {
    while (!receiver.resting.isEmpty()) {
      queue(takeResting(receiver));
    }
  }

  private Arrival takeResting(Receiver receiver) {
    Arrival arrival = receiver.resting.remove();
    restingBytes -= arrival.bytes.length;
    if (receiver.resting.isEmpty()) {
      withResting.remove(receiver);
    }
    return arrival;
  }

  /** Lets no chunk rest any longer. */
  public void rouseAll() {
    while (!withResting.isEmpty()) {
      rouse(withResting.getFirst());
    }
  }

  /** Whether all that is owed has come, whether or not it has been accepted. */
  public boolean holds(List<Due> dues) {
    return dues.stream().allMatch(due -> receiver(due.from()).held >= due.count());
  }

  /** Asks for what is owed since some time and seems lost, and returns when to do so next. */
  public long claim(List<Due> dues, long sinceMillis) {
    long nextMillis = Long.MAX_VALUE;
    for (Due due : dues) {
      Receiver receiver = receiver(due.from());
      if (receiver.held < due.count()) {
        if (context.clockMillis >= claimMillis(receiver, sinceMillis)) {
          receiver.heardMillis = context.clockMillis;
          outgoing.send(due.from(), new Message.Claim());
        }
        nextMillis = Math.min(nextMillis, claimMillis(receiver, sinceMillis));
      }
    }
    return nextMillis;
  }

  /** A sender that stays silent is asked ever less often. */
  private static long claimMillis(Receiver receiver, long sinceMillis) {
    long waitedMillis = Math.max(0, receiver.heardMillis - sinceMillis);
    return sinceMillis + waitedMillis + OWED_MILLIS + Math.min(waitedMillis / 10, 10 * OWED_MILLIS);
  }

  /** Accepts about so many bytes of the owed chunks, which it holds; true if none is left. */
  public boolean acceptOwed(Engine engine, List<Due> dues, long mostBytes) {
    long bytes = 0;
    for (Due due : dues) {
      Receiver receiver = receiver(due.from());
      while (receiver.accepted < due.count()) {
        if (bytes >= mostBytes) {
          return false;
        }
        Arrival resting = receiver.resting.peek();
        boolean rests = resting != null && resting.sequence == receiver.accepted;
        bytes += accept(engine, rests ? takeResting(receiver) : takeQueued(receiver), true);
      }
    }
    return true;
  }

  /** The letters of a partition's next chunk, if that has come. */
  public Optional<List<Letter>> nextLetters(int from) {
    return arrivals.stream()
        .filter(arrival -> arrival.receiver.from == from)
        .findFirst()
        .map(arrival -> arrival.chunk.header.letters());
  }

  /** Accepts a partition's next chunk, which has come, before any task. */
  public void acceptFrom(Engine engine, int from) {
    accept(engine, takeQueued(receiver(from)), true);
  }

  private Arrival takeQueued(Receiver receiver) {
    Iterator<Arrival> queued = arrivals.iterator();
    Arrival arrival = queued.next();
    while (!arrival.receiver.equals(receiver)) {
      arrival = queued.next();
    }
    queued.remove();
    return dequeued(arrival);
  }

  private Arrival dequeued(Arrival arrival) {
    arrivalsWithLetters -= arrival.chunk.header.isUrgent() ? 1 : 0;
    olderArrivals -= arrival.chunk.header.version() < newestVersion ? 1 : 0;
    count(arrival, -arrival.bytes.length);
    return arrival;
  }

  public void poked(int from, Message.Poke poke) {
    Receiver receiver = receiver(from);
    rouse(receiver);
    boolean invitesTrial = pressure != Pressure.NONE && receiver.usedRelief < relief.count();
    acknowledge(receiver, invitesTrial || receiver.held < poke.sent());
  }

  /** Sets what acknowledgements tell senders from now on. */
  public void report(Pressure now, long sizeBytes) {
    pressure = now;
    relief.note(now != Pressure.NONE, sizeBytes, context.clockMillis);
  }

  public boolean hasArrivals() {
    return !arrivals.isEmpty();
  }

  /** When to accept the next chunk, which may be in the past. */
  public long nextIntakeMillis() {
    if (arrivals.isEmpty()) {
      return Long.MAX_VALUE;
    }
    return arrivalsWithLetters > 0 || arrivalBytes > enoughBytes ? 0 : pace.restEndMillis();
  }

  public boolean hasDueArrivals() {
    return nextIntakeMillis() <= context.clockMillis;
  }

  /** Whether a chunk must be accepted even behind a backlog: others may be waiting for it. */
  public boolean hasUrgentArrivals() {
    return arrivalsWithLetters > 0
        || (hasDueArrivals() && context.clockMillis - intakeMillis >= INTAKE_MILLIS);
  }

  /**
   * Whether to hurry a chunk that keeps a version from closing, and so a reader from its snapshot.
   * Only so many are, or readers could keep a channel from ever holding back its sender.
   */
  public boolean hasLateArrivals() {
    return (olderArrivals > 0 || newestVersion < ledger.version())
        && unwantedBytes < enoughBytes
        && hasDueArrivals();
  }

  public long arrivalBytes() {
    return arrivalBytes;
  }

  /** All that this leader has accepted. */
  public long acceptedBytes() {
    return acceptedBytes;
  }

  public long restingBytes() {
    return restingBytes;
  }

  /** Whether a chunk of the version that was left has come, and has not been accepted. */
  public boolean holdsLate() {
    return arrivals.stream().anyMatch(this::isLate);
  }

  private boolean isLate(Arrival arrival) {
    return arrival.chunk.header.version() < ledger.version();
  }

  /** Accepts about so many bytes of those chunks, whatever the backlog, and no other. */
  public void acceptLate(Engine engine, long mostBytes) {
    long bytes = 0;
    for (var queued = arrivals.iterator(); bytes < mostBytes && queued.hasNext(); ) {
      Arrival arrival = queued.next();
      if (isLate(arrival)) {
        queued.remove();
        bytes += accept(engine, dequeued(arrival), false);
        if (unwantedBytes > enoughBytes) {
          digestedMillis =
              Math.max(digestedMillis, context.clockMillis)
                  + INTAKE_MILLIS * arrival.bytes.length / Senders.CHUNK_BYTES;
        }
      }
    }
  }

  /**
   * Whether it has accepted late chunks sooner than its backlog allows. The next version must then
   * wait, or readers could keep a channel from ever holding back its sender.
   */
  public boolean isOverfed(Engine engine) {
    if (engine.wantsArrivals()) {
      digestedMillis = 0;
    }
    return context.clockMillis < digestedMillis;
  }

  /** Hands the oldest chunk to the engine, and returns its size. */
  public int acceptNext(Engine engine) {
    return accept(engine, dequeued(arrivals.remove()), false);
  }

  /** The engine adds a chunk's tuples between tasks, unless they must all come before any. */
  private int accept(Engine engine, Arrival arrival, boolean beforeTasks) {
    Receiver receiver = arrival.receiver;
    Chunk chunk = arrival.chunk;
    unwantedBytes = engine.wantsArrivals() ? 0 : unwantedBytes + arrival.bytes.length;
    intakeMillis = context.clockMillis;
    boolean late = isLate(arrival);
    ledger.noteAccepted(receiver.from, arrival.sequence, late, chunk.header.isForLater());
    if (late && !engine.schema().inRuns()) {
      // The snapshot of the version that was left needs it, whatever happens to its tuples now.
      context.store.put(Trees.LATE, 0, 0, context.newNumber(), arrival.bytes);
    }
    if (!doorstep.keeps(receiver.from, arrival.sequence, chunk)) {
      context.logicalTime = Math.max(context.logicalTime, chunk.header.logicalTime());
      if (chunk.isFromClient) {
        chunk.readParcels(parcel -> engine.emitWritten(parcel, context.partition));
      } else if (beforeTasks) {
        chunk.readParcels(engine::add);
      } else {
        engine.addAll(chunk.parcels);
      }
    }
    for (Letter letter : chunk.header.letters()) {
      engine.receive(receiver.from, letter);
    }
    receiver.accepted++;
    acceptedBytes += arrival.bytes.length;
    receiver.usedRelief = receiver.toldRelief;
    receiver.unacknowledgedBytes += arrival.bytes.length;
    if (receiver.unacknowledgedBytes >= ackBytes
        || pressure != Pressure.NONE
        || chunk.header.isAwaited()) {
      acknowledge(receiver, false);
    } else if (beforeTasks && chunk.header.isDeferred()) {
      owedIdleAck.add(receiver);
      nextIdleAckMillis = Math.min(nextIdleAckMillis, context.clockMillis + IDLE_ACK_MILLIS);
    } else if (owedAck.add(receiver)) {
      receiver.owedSinceMillis = context.clockMillis;
      nextAckMillis = Math.min(nextAckMillis, context.clockMillis + context.slowdown * ACK_MILLIS);
    }
    return arrival.bytes.length;
  }

  /** Sends the acknowledgements that are due, and returns when to do so next. */
  public long acknowledge() {
    if (context.clockMillis >= nextAckMillis) {
      long sinceMillis = context.clockMillis - (long) ACK_SPANS * pace.spanMillis();
      while (!owedAck.isEmpty() && owedAck.getFirst().owedSinceMillis <= sinceMillis) {
        acknowledge(owedAck.getFirst(), false);
      }
      nextAckMillis =
          owedAck.isEmpty() ? Long.MAX_VALUE : context.clockMillis + ACK_MILLIS + pace.spanMillis();
    }
    if (context.clockMillis >= nextIdleAckMillis) {
      while (!owedIdleAck.isEmpty()) {
        acknowledge(owedIdleAck.getFirst(), false);
      }
      nextIdleAckMillis = Long.MAX_VALUE;
    }
    return Math.min(nextAckMillis, nextIdleAckMillis);
  }

  /** How many chunks were accepted from a partition, for a message that is going there anyway. */
  long ackInPassing(int partition) {
    Receiver receiver = receivers.get(partition);
    if (receiver == null) {
      return 0;
    }
    noteAcknowledged(receiver);
    return receiver.accepted;
  }

  private void noteAcknowledged(Receiver receiver) {
    owedAck.remove(receiver);
    owedIdleAck.remove(receiver);
    receiver.unacknowledgedBytes = 0;
  }

  private void acknowledge(Receiver receiver, boolean resend) {
    noteAcknowledged(receiver);
    if (resend || pressure == Pressure.NONE) {
      receiver.toldRelief = relief.count();
    }
    boolean asksAgain = resend && room.mayLetIn(receiver.droppedBytes);
    outgoing.send(
        receiver.from, new Message.Ack(receiver.accepted, receiver.held, asksAgain, pressure));
  }

  private Receiver receiver(int partition) {
    Receiver receiver = receivers.get(partition);
    if (receiver == null) {
      receiver = new Receiver(partition, ledger.accepted(partition));
      receivers.put(partition, receiver);
    }
    return receiver;
  }
}
