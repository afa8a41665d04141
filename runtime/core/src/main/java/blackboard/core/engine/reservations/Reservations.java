package blackboard.core.engine.reservations;

import blackboard.core.engine.tuples.Context;
import blackboard.core.engine.tuples.GrowthAllowance;
import blackboard.core.engine.tuples.Letter;
import blackboard.core.engine.tuples.Letter.Wanted;
import blackboard.core.engine.tuples.Post;
import blackboard.core.engine.tuples.Spot;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.store.Row;
import blackboard.core.store.Store;
import blackboard.program.Schema;
import blackboard.wire.codec.Codec;
import blackboard.wire.codec.Since;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The owner's side of tasks that run elsewhere: it lends keys to other partitions' rounds, and
 * tells them when a key that they wait on changes. Both are stored, so they outlive any leader.
 *
 * <p>A grant stays in the outbox until it is acknowledged, so it must fit the partition's room. A
 * round that can ask again gets the keys that fit. One task's round waits instead, though never for
 * a release, so no wait for room is part of a cycle.
 */
public final class Reservations {
  /** A stored reservation. Its number gives the order of the lines. */
  record Stored(long number, List<Wanted> keys, @Since(7) boolean isDivisible) {}

  private record Name(long partition, long round) {}

  private record PutOff(List<Wanted> keys, long triedBytes, long sinceMillis) {}

  /** A lent row is copied several times on its way, and other leaders lend too. */
  private static final int GRANTS_PER_FREE = 4;

  /** So much is always lent, since its task may be what frees room. */
  private static final long LITTLE_BYTES = 4 << 10;

  /** By then earlier grants are gone, and one that still does not fit may take twice as much. */
  private static final long PATIENCE_MILLIS = 1500;

  /** Then the keys that do not fit are withheld, and their task is parked. */
  private static final long GIVE_UP_MILLIS = 10_000;

  private static final long RETRY_MILLIS = 10;
  private static final Codec<Stored> STORED = Codec.of(Stored.class);
  private static final Codec<Letter.Spans> STORED_SPANS = Codec.of(Letter.Spans.class);
  private static final Codec<Letter.Pages> STORED_PAGES = Codec.of(Letter.Pages.class);
  private static final byte[] NOTHING = {};

  /**
   * The second part of the key of a reservation's row, its mark of a grant, its spans and pages.
   */
  static final long KEYS = 0;

  static final long GRANTED = 1;
  private static final long SPANS = 2;
  private static final long PAGES = 3;

  private final Context context;
  private final Schema schema;
  private final Store store;
  private final Locks locks;
  private final Post post;
  private final Map<Name, Locks.Claim> claims = new HashMap<>();
  private final GrowthAllowance room;
  private final Map<Name, PutOff> putOff = new LinkedHashMap<>();

  public Reservations(
      Context context, Schema schema, Locks locks, Post post, GrowthAllowance room) {
    this.room = room;
    this.schema = schema;
    this.context = context;
    this.store = context.store;
    this.locks = locks;
    this.post = post;
    var rows = new ArrayList<Map.Entry<Name, Stored>>();
    store.scan(
        Trees.RESERVATIONS,
        row ->
            row.low() != KEYS
                || rows.add(
                    Map.entry(new Name(row.high(), row.row()), STORED.decode(row.bytes()))));
    rows.sort(Comparator.comparingLong(row -> row.getValue().number()));
    for (var row : rows) {
      queue(row.getKey(), row.getValue());
      // Nobody knows any longer whether these changed since they were lent.
      row.getValue().keys().forEach(wanted -> locks.touch(wanted.spot()));
    }
  }

  public void reserve(int from, Letter.Reserve asked) {
    var stored = new Stored(context.newNumber(), asked.keys(), asked.isDivisible());
    store.put(Trees.RESERVATIONS, from, KEYS, asked.round(), STORED.encode(stored));
    queue(new Name(from, asked.round()), stored);
  }

  /** Grants at once those of the keys that are free. */
  public void reserveFree(int from, long round, List<Wanted> keys) {
    var free = new ArrayList<Wanted>(keys.size());
    var held = new ArrayList<Spot>();
    for (Wanted wanted : keys) {
      if (locks.isHeld(wanted.spot())) {
        held.add(wanted.spot());
      } else {
        free.add(wanted);
      }
    }
    reserve(from, new Letter.Reserve(round, free));
    var name = new Name(from, round);
    send(name, pick(name, free, held, fittingBytes()));
  }

  public void widen(int from, Letter.Spans spans) {
    store.put(Trees.RESERVATIONS, from, SPANS, spans.round(), STORED_SPANS.encode(spans));
  }

  public void widen(int from, Letter.Pages pages) {
    store.put(Trees.RESERVATIONS, from, PAGES, pages.round(), STORED_PAGES.encode(pages));
  }

  /** Notes what a round wants to hear of, and frees its keys. Its changes are already made. */
  public void release(int from, Letter.Release release, List<Spot> touched) {
    for (Spot spot : release.wakeFor()) {
      if (touched.contains(spot)) {
        post.send(from, new Letter.Wake(spot));
      } else {
        wakeFor(from, spot);
      }
    }
    free(new Name(from, release.round()));
  }

  public void wakeFor(int from, Spot spot) {
    store.put(Trees.WAKES, spot.high(), spot.low(), wakeRow(spot.type(), from), NOTHING);
  }

  public void noWake(int from, Spot spot) {
    store.remove(Trees.WAKES, spot.high(), spot.low(), wakeRow(spot.type(), from));
  }

  public void forget(int from) {
    var rounds = new ArrayList<Row>();
    store.scanAt(Trees.RESERVATIONS, from, KEYS, Long.MIN_VALUE, rounds::add);
    rounds.forEach(row -> free(new Name(from, row.row())));
    var wakes = new ArrayList<Row>();
    store.scan(Trees.WAKES, row -> (int) row.row() != from || wakes.add(row));
    wakes.forEach(row -> store.remove(Trees.WAKES, row.high(), row.low(), row.row()));
  }

  public boolean hasWakes() {
    return !store.isEmpty(Trees.WAKES);
  }

  public void changed(Spot spot) {
    wake(spot);
    wake(Spot.anyOf(spot.type()));
  }

  private void wake(Spot spot) {
    Row wake;
    while ((wake = store.firstAt(Trees.WAKES, spot.high(), spot.low(), wakeRow(spot.type(), 0)))
            != null
        && wake.row() >> Integer.SIZE == spot.type()) {
      store.remove(Trees.WAKES, wake.high(), wake.low(), wake.row());
      post.send((int) wake.row(), new Letter.Wake(spot));
    }
  }

  private static long wakeRow(int type, int partition) {
    return (long) type << Integer.SIZE | partition;
  }

  private void queue(Name name, Stored asked) {
    List<Spot> spots = asked.keys.stream().map(Wanted::spot).toList();
    claims.put(name, locks.claim(spots, () -> grant(name, asked)));
  }

  private void free(Name name) {
    putOff.remove(name);
    locks.release(Objects.requireNonNull(claims.remove(name), "a release of nothing"));
    remove(store, name.partition(), name.round());
  }

  static void remove(Store store, long partition, long round) {
    store.remove(Trees.RESERVATIONS, partition, KEYS, round);
    store.remove(Trees.RESERVATIONS, partition, GRANTED, round);
    store.remove(Trees.RESERVATIONS, partition, SPANS, round);
    store.remove(Trees.RESERVATIONS, partition, PAGES, round);
  }

  private void grant(Name name, Stored asked) {
    if (store.contains(Trees.RESERVATIONS, name.partition(), GRANTED, name.round())) {
      return;
    }
    long fittingBytes = fittingBytes();
    Letter.Grant grant = pick(name, asked.keys, List.of(), fittingBytes);
    if (asked.isDivisible || isAllItCanBe(grant, fittingBytes)) {
      send(name, grant);
    } else {
      putOff.put(name, new PutOff(asked.keys, fittingBytes, context.clockMillis));
    }
  }

  private static boolean isAllItCanBe(Letter.Grant grant, long allowedBytes) {
    return grant.withheld().isEmpty() || allowedBytes >= Letter.Grant.MAX_BYTES;
  }

  /** Makes the grants that have room by now. */
  public void grantPutOff() {
    for (var each = putOff.entrySet().iterator(); each.hasNext(); ) {
      var next = each.next();
      PutOff it = next.getValue();
      long waitedMillis = context.clockMillis - it.sinceMillis;
      long allowedBytes = (waitedMillis < PATIENCE_MILLIS ? 1 : 2) * fittingBytes();
      boolean givesUp = waitedMillis >= GIVE_UP_MILLIS && room.freeBytesToLimit() > 0;
      if (!givesUp && allowedBytes <= it.triedBytes) {
        continue;
      }
      Letter.Grant grant = pick(next.getKey(), it.keys, List.of(), allowedBytes);
      if (givesUp || isAllItCanBe(grant, allowedBytes)) {
        send(next.getKey(), grant);
        each.remove();
      } else {
        next.setValue(new PutOff(it.keys, allowedBytes, it.sinceMillis));
      }
    }
  }

  /** Room comes free without a word. */
  public long nextBatchMillis() {
    return putOff.isEmpty() ? Long.MAX_VALUE : context.clockMillis + RETRY_MILLIS;
  }

  private long fittingBytes() {
    return Math.max(LITTLE_BYTES, room.freeBytesToLimit() / GRANTS_PER_FREE);
  }

  private Letter.Grant pick(Name name, List<Wanted> keys, List<Spot> held, long mostBytes) {
    byte[] spans = store.get(Trees.RESERVATIONS, name.partition(), SPANS, name.round());
    byte[] pages = store.get(Trees.RESERVATIONS, name.partition(), PAGES, name.round());
    return new Lending(store, schema, held, mostBytes)
        .grant(
            name.round(),
            keys,
            spans == null ? List.of() : STORED_SPANS.decode(spans).spans(),
            pages == null ? List.of() : STORED_PAGES.decode(pages).pages());
  }

  private void send(Name name, Letter.Grant grant) {
    store.put(Trees.RESERVATIONS, name.partition(), GRANTED, name.round(), NOTHING);
    room.charge(grant.rows().length);
    post.send((int) name.partition(), grant);
  }
}
