package blackboard.core.verbs;

import blackboard.core.channel.Outgoing;
import blackboard.core.engine.tuples.Context;
import blackboard.core.engine.tuples.Parcel;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.ledger.Ledger;
import blackboard.core.ledger.Life;
import blackboard.core.limits.PartitionLimits;
import blackboard.core.machine.Caller;
import blackboard.core.store.Store;
import blackboard.program.Schema;
import blackboard.program.TupleType;
import blackboard.wire.FormatLevel;
import blackboard.wire.codec.Codec;
import blackboard.wire.memory.Account;
import blackboard.wire.memory.Use;
import blackboard.wire.space.Filter;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.Timings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Clients' watches. Each matching arrival is numbered and stored in the entry that brings it, and
 * is kept until the client asks for a later one, so no failover makes a gap or a repeat.
 *
 * <p>The numbers leap in each new {@link Life}. A cursor that has passed events which the partition
 * has since lost therefore follows no stored event, and is refused.
 */
final class Watches {
  /** A stored watch: it holds the events from {@code first} up to {@code next}. */
  record Stored(Filter filter, long first, long next, long polledMillis) {}

  private record Poll(Caller caller, Watch watch, long from, long deadlineMillis, int mostBytes) {}

  private static final Codec<Stored> STORED = Codec.of(Stored.class);

  /** Beside a watch whose key came from one of its template's fields, with that field's index. */
  private static final long KEY_FIELD_ROW = 1;

  /** The unread events of all a partition's watches, if its node has room for them. */
  private static final long MOST_BYTES = 48 << 20;

  private static final int MAX_WATCHES = 1000;
  private static final int MAX_POLLS = 10 * MAX_WATCHES;

  /** A poll alone is worth an entry only this often. */
  private static final long NOTE_POLL_MILLIS = 60_000;

  /** Events that take less are not worth ending a watch for. */
  private static final int LITTLE_BYTES = 16 << 10;

  private static final int EVENT_OVERHEAD_BYTES = 16;

  private static final long NUMBERS_PER_LIFE = 1L << 40;

  private final Account memory;
  private final Context context;
  private final Ledger ledger;
  private final Store store;
  private final Outgoing outgoing;
  private final long mostAddedBytes;
  private final long batchBytes;

  /** No event that arrives in this life has a lower number. */
  private final long leastNumber;

  /** The size of the events as the last batch left it, and so as the account has it. */
  private long chargedBytes;

  /** What this batch has added to them. */
  private long addedBytes;

  private final Map<Long, Watch> watches = new TreeMap<>();
  private final List<Poll> polls = new ArrayList<>();

  private static final class Watch {
    final long id;
    final Filter filter;
    @Nullable Search search;
    long first;
    long next;
    long polledMillis;
    boolean changed;

    /** The events before this one may be of another revision. */
    long firstOfRevision;

    /** Of its events, or -1 if they must be counted again. That is seldom asked. */
    long bytes = -1;

    /** Its part of {@link Watches#addedBytes}. */
    long addedBytes;

    /** When this leader last saw a poll of it. Unlike {@link #polledMillis} it is not stored. */
    long attendedMillis;

    Watch(long id, Stored stored) {
      this.id = id;
      filter = stored.filter;
      first = stored.first;
      next = stored.next;
      polledMillis = stored.polledMillis;
      attendedMillis = stored.polledMillis;
    }

    long idleEndMillis() {
      return polledMillis + Timings.WATCH_IDLE_MILLIS + NOTE_POLL_MILLIS;
    }
  }

  Watches(
      Context context, Ledger ledger, Outgoing outgoing, PartitionLimits limits, Account memory) {
    this.memory = memory;
    this.context = context;
    this.ledger = ledger;
    this.store = context.store;
    this.outgoing = outgoing;
    mostAddedBytes = limits.batchEventBytes();
    batchBytes = limits.batchBytes();
    // A space of one partition can forget a life's number, but not its group's era.
    Life life = Life.of(store);
    leastNumber = (life.number() + life.era()) * NUMBERS_PER_LIFE;
    chargedBytes = store.sizeBytes(Trees.EVENTS);
    store.scan(
        Trees.WATCHES,
        row ->
            row.row() == KEY_FIELD_ROW
                || watches.put(row.high(), new Watch(row.high(), STORED.decode(row.bytes())))
                    == null);
    watches.values().forEach(watch -> watch.attendedMillis = context.clockMillis);
  }

  /** Ends the watches that the new revision cannot serve. */
  void use(Schema schema) {
    for (Watch watch : List.copyOf(watches.values())) {
      try {
        watch.search = new Search(schema, watch.filter, false);
        if (!keepsKey(watch, watch.search.type)) {
          stop(watch.id);
        }
        watch.firstOfRevision = watch.next;
      } catch (Refusal refusal) {
        stop(watch.id);
      }
    }
  }

  /** Once such a field is no longer the key, its matches arrive at other keys and partitions. */
  private boolean keepsKey(Watch watch, TupleType type) {
    int field = type.keyField().orElse(-1);
    byte[] now = Codec.of(Integer.class).encode(field);
    byte[] before = store.get(Trees.WATCHES, watch.id, 0, KEY_FIELD_ROW);
    if (before == null
        && watch.filter.key().isPresent()
        && watch.filter.fields().stream().anyMatch(equal -> equal.field() == field)) {
      store.put(Trees.WATCHES, watch.id, 0, KEY_FIELD_ROW, now);
    }
    return before == null || Arrays.equals(before, now);
  }

  void start(long id, Filter filter, Schema schema) {
    if (filter.hasRange() && !context.level().isAtLeast(FormatLevel.V5)) {
      throw Refusal.invalid("0.4.0 cannot watch a range; run 'blackboard cluster finalize' first");
    }
    var search = new Search(schema, filter, false);
    if (watches.containsKey(id)) {
      return;
    }
    if (watches.size() >= MAX_WATCHES) {
      throw Refusal.invalid(
          "a space may have %d watches at most; close some".formatted(MAX_WATCHES));
    }
    var watch = new Watch(id, new Stored(filter, 0, 0, context.clockMillis));
    watch.search = search;
    watch.changed = true;
    watches.put(id, watch);
    var _ = keepsKey(watch, search.type);
  }

  void stop(long id) {
    Watch watch = watches.remove(id);
    if (watch != null) {
      addedBytes -= watch.addedBytes;
      dropBelow(watch, watch.next);
      store.remove(Trees.WATCHES, id, 0, 0);
      store.remove(Trees.WATCHES, id, 0, KEY_FIELD_ROW);
    }
  }

  boolean isEmpty() {
    return watches.isEmpty();
  }

  void arrived(Parcel parcel) {
    if (watches.isEmpty()) {
      return;
    }
    for (Watch watch : watches.values()) {
      if (watch.search != null && watch.search.matches(parcel)) {
        watch.next = Math.max(watch.next, leastNumber);
        store.put(Trees.EVENTS, watch.id, 0, watch.next++, parcel.bytes());
        watch.bytes += watch.bytes < 0 ? 0 : parcel.bytes().length + EVENT_OVERHEAD_BYTES;
        watch.changed = true;
        watch.addedBytes += parcel.bytes().length + Store.ROW_OVERHEAD_BYTES;
        addedBytes += parcel.bytes().length + Store.ROW_OVERHEAD_BYTES;
      }
    }
    // One task or chunk can bring any number of tuples, so this cannot wait for the batch's end.
    while (addedBytes > mostAddedBytes) {
      stop(Collections.max(watches.values(), Comparator.comparingLong(it -> it.addedBytes)).id);
    }
    long roomBytes = Math.max(memory.freeBytes(), batchBytes + parcel.bytes().length);
    keepWithin(Math.min(MOST_BYTES, chargedBytes + roomBytes));
  }

  private void keepWithin(long bytes) {
    while (store.sizeBytes(Trees.EVENTS) > bytes) {
      stop(furthestBehind(_ -> true).orElseThrow().id);
    }
  }

  void poll(Caller caller, Request.PollWatch poll, long deadlineMillis) {
    Watch watch = watches.get(poll.watch());
    if (watch == null || poll.from() < watch.first) {
      throw gone();
    }
    if (polls.size() >= MAX_POLLS) {
      throw new Refusal(Reply.Why.BUSY, "too many calls wait for watches; try again");
    }
    if (leastNumber > 0
        && poll.from() > watch.first
        && !store.contains(Trees.EVENTS, watch.id, 0, poll.from() - 1)) {
      throw new Refusal(
          Reply.Why.EXPIRED, "the watch's partition has lost data since; start a new one");
    }
    if (poll.from() > watch.next) {
      throw Refusal.invalid(
          "the watch has seen %d events, not %d".formatted(watch.next, poll.from()));
    }
    if (poll.from() > watch.first || context.clockMillis - watch.polledMillis > NOTE_POLL_MILLIS) {
      dropBelow(watch, poll.from());
      watch.polledMillis = context.clockMillis;
      watch.changed = true;
    }
    watch.attendedMillis = context.clockMillis;
    polls.add(
        new Poll(
            caller,
            watch,
            poll.from(),
            deadlineMillis,
            Math.min(poll.mostBytes(), Search.MAX_BYTES)));
  }

  /** Must come before each entry, or the next leader would number other events alike. */
  void save() {
    chargedBytes = store.sizeBytes(Trees.EVENTS);
    addedBytes = 0;
    for (Watch watch : watches.values()) {
      watch.addedBytes = 0;
      if (watch.changed) {
        var stored = new Stored(watch.filter, watch.first, watch.next, watch.polledMillis);
        store.put(Trees.WATCHES, watch.id, 0, 0, STORED.encode(stored));
        watch.changed = false;
      }
    }
  }

  /** Stores the watches and answers their polls; returns when a wait or a watch next ends. */
  long endBatch() {
    save();
    if (watches.isEmpty() && polls.isEmpty()) {
      return Long.MAX_VALUE;
    }
    keepWithin(MOST_BYTES);
    makeRoom();
    for (Watch watch : List.copyOf(watches.values())) {
      if (context.clockMillis >= watch.idleEndMillis()
          && polls.stream().noneMatch(poll -> poll.watch == watch)) {
        stop(watch.id);
      }
    }
    polls.removeIf(this::answer);
    return LongStream.concat(
            polls.stream().mapToLong(Poll::deadlineMillis),
            watches.values().stream().mapToLong(Watch::idleEndMillis))
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /**
   * The node's account holds the events of all its replicas, so each leader ends a watch of its own
   * when they are too many. Those that nobody reads go well before those that only lag.
   */
  private void makeRoom() {
    long held = memory.heldBytes(Use.WATCHES);
    long room = memory.readersRoomBytes();
    long own = store.sizeBytes(Trees.EVENTS);
    if (held <= room / 4 || own <= LITTLE_BYTES) {
      return;
    }
    furthestBehind(
            watch -> context.clockMillis - watch.attendedMillis > Timings.WATCH_UNATTENDED_MILLIS)
        .or(() -> held > room / 4 * 3 ? furthestBehind(_ -> true) : Optional.empty())
        .ifPresent(watch -> stop(watch.id));
  }

  private Optional<Watch> furthestBehind(Predicate<Watch> among) {
    return watches.values().stream()
        .filter(watch -> watch.next > watch.first && among.test(watch))
        .max(Comparator.comparingLong(this::bytesOf));
  }

  private long bytesOf(Watch watch) {
    if (watch.bytes < 0) {
      watch.bytes = 0;
      store.scanAt(
          Trees.EVENTS,
          watch.id,
          0,
          watch.first,
          row -> {
            watch.bytes += row.bytes().length + EVENT_OVERHEAD_BYTES;
            return true;
          });
    }
    return watch.bytes;
  }

  private boolean answer(Poll poll) {
    Watch watch = poll.watch;
    if (watches.get(watch.id) != watch || poll.from < watch.first) {
      outgoing.answer(poll.caller, gone().reply);
      return true;
    }
    if (poll.from == watch.next && context.clockMillis < poll.deadlineMillis) {
      return false;
    }
    var events = new ArrayList<byte[]>();
    long[] bytes = {0};
    long first = numberFrom(watch, poll.from);
    store.scanAt(
        Trees.EVENTS,
        watch.id,
        0,
        first,
        row -> {
          if (row.row() != first + events.size()) {
            return false;
          }
          if (row.row() < watch.firstOfRevision
              && !Objects.requireNonNull(watch.search).decodes(row.bytes())) {
            return false;
          }
          events.add(row.bytes());
          bytes[0] += row.bytes().length;
          return events.size() < Search.MAX_TUPLES && bytes[0] < poll.mostBytes;
        });
    if (events.isEmpty() && poll.from < watch.next) {
      // To pass over the event would be a gap.
      stop(watch.id);
      String why = "the program no longer accepts this watch's next tuple; start a new one";
      outgoing.answer(poll.caller, new Refusal(Reply.Why.EXPIRED, why).reply);
      return true;
    }
    outgoing.answerIfLeading(
        poll.caller, new Reply.Events(first, events, ledger.phase().revision()));
    return true;
  }

  /** The number of the first event from this number on, or else of the next. */
  private long numberFrom(Watch watch, long number) {
    var event = store.firstAt(Trees.EVENTS, watch.id, 0, number);
    return event == null ? watch.next : event.row();
  }

  private void dropBelow(Watch watch, long number) {
    while (watch.first < number) {
      boolean wasStored = store.remove(Trees.EVENTS, watch.id, 0, watch.first);
      watch.first = wasStored ? watch.first + 1 : numberFrom(watch, watch.first);
      watch.bytes = -1;
    }
  }

  private static Refusal gone() {
    return new Refusal(
        Reply.Why.EXPIRED,
        "the watch was closed, fell too far behind, went unread for ten minutes, lost its key to a"
            + " deploy, or was already read past this point; start a new one");
  }
}
