package blackboard.core.channel;

import blackboard.core.channel.Message.AnnouncementId;
import blackboard.core.engine.tuples.Context;
import blackboard.core.engine.tuples.Spot;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.ledger.Ledger;
import blackboard.wire.codec.Codec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The outputs that other partitions' {@link OutputAnnouncer}s have promised this one. An output is
 * <i>overdue</i> once its completion can have ended as unknown. It then bars clients' changes at
 * its key, of any type, until it has come or has been called off.
 */
public final class ExpectedOutputs {
  private static final Codec<Message.Announce> ROWS = Codec.of(Message.Announce.class);
  private static final long ASK_MILLIS = 200;

  private record Name(int from, AnnouncementId id) {}

  private static final class Expected {
    final long row;
    final int[] keys;
    final long sinceMillis;
    final long overdueMillis;

    /** How many chunks of its channel bring it, once it is settled. */
    long chunks = Long.MAX_VALUE;

    Expected(long row, int[] keys, long sinceMillis, long overdueMillis) {
      this.row = row;
      this.keys = keys;
      this.sinceMillis = sinceMillis;
      this.overdueMillis = overdueMillis;
    }

    boolean isSettled() {
      return chunks != Long.MAX_VALUE;
    }
  }

  private final Context context;
  private final Ledger ledger;
  private final Outgoing outgoing;
  private final Map<Name, Expected> expected = new LinkedHashMap<>();
  private final List<Name> settled = new ArrayList<>();

  /** None is overdue before this. */
  private long firstOverdueMillis = Long.MAX_VALUE;

  private long nextAskMillis = Long.MAX_VALUE;

  public ExpectedOutputs(Context context, Ledger ledger, Outgoing outgoing) {
    this.context = context;
    this.ledger = ledger;
    this.outgoing = outgoing;
    // The partition's clock has missed the time without a leader, so all that is stored is overdue.
    context.store.scan(
        Trees.META,
        Trees.META_EXPECTED,
        0,
        0,
        row -> {
          if (row.high() != Trees.META_EXPECTED) {
            return false;
          }
          Message.Announce it = ROWS.decode(row.bytes());
          add(new Name((int) row.low(), it.id()), new Expected(row.row(), it.keys(), -1, -1));
          return true;
        });
  }

  /** Sorted hashes of keys, which are stored. Two keys with one hash only wait for each other. */
  public static int[] hashesOf(Stream<Spot> spots) {
    return spots
        .mapToInt(it ->
            (int) (((it.high() * 0x9E3779B97F4A7C15L + it.low()) * 0xC2B2AE3D27D4EB4FL) >>> 32))
        .sorted()
        .distinct()
        .toArray();
  }

  static String whyBarred(int partition, int sender) {
    return "a key on partition %d waits for a completed lease's output from partition %d; see cluster status"
        .formatted(partition, sender);
  }

  /** Why a client may not change these keys now, if it may not. */
  public Optional<String> objection(Supplier<Stream<Spot>> spots) {
    return context.clockMillis < firstOverdueMillis
        ? Optional.empty()
        : barredBy(hashesOf(spots.get())).map(sender -> whyBarred(context.partition, sender));
  }

  private Optional<Integer> barredBy(int[] keys) {
    if (context.clockMillis < firstOverdueMillis) {
      return Optional.empty();
    }
    return expected.entrySet().stream()
        .filter(it -> it.getValue().overdueMillis <= context.clockMillis)
        .filter(it -> overlap(it.getValue().keys, keys))
        .findFirst()
        .map(it -> it.getKey().from);
  }

  private static boolean overlap(int[] some, int[] others) {
    return some.length > others.length
        ? overlap(others, some)
        : Arrays.stream(some).anyMatch(key -> Arrays.binarySearch(others, key) >= 0);
  }

  /** The outputs of a later completion must not pass overdue ones either. */
  public void hear(int from, Message.Announce it) {
    var name = new Name(from, it.id());
    Optional<Integer> barredBy = Optional.empty();
    if (!expected.containsKey(name)) {
      barredBy = barredBy(it.keys());
      if (barredBy.isEmpty()) {
        long row = context.newNumber();
        long nowMillis = context.clockMillis;
        context.store.put(Trees.META, Trees.META_EXPECTED, from, row, ROWS.encode(it));
        add(name, new Expected(row, it.keys(), nowMillis, nowMillis + it.graceMillis()));
      }
    }
    outgoing.send(from, new Message.Expecting(it.id(), barredBy));
  }

  private void add(Name name, Expected it) {
    expected.put(name, it);
    firstOverdueMillis = Math.min(firstOverdueMillis, it.overdueMillis);
    nextAskMillis = Math.min(nextAskMillis, it.sinceMillis + ASK_MILLIS);
  }

  public void hear(int from, Message.Settled news) {
    for (AnnouncementId id : news.ids()) {
      var name = new Name(from, id);
      Expected it = expected.get(name);
      if (it != null && !it.isSettled()) {
        it.chunks = news.chunks();
        settled.add(name);
      }
    }
  }

  /**
   * Forgets what has come, asks after what is late, and returns when to do so next. The tuples of
   * all accepted chunks must be in their places.
   */
  public long review() {
    settled.removeIf(this::forgetIfCome);
    if (context.clockMillis >= nextAskMillis) {
      Map<Integer, List<AnnouncementId>> late = new TreeMap<>();
      firstOverdueMillis = Long.MAX_VALUE;
      expected.forEach((name, it) -> {
        firstOverdueMillis = Math.min(firstOverdueMillis, it.overdueMillis);
        if (!it.isSettled() && it.sinceMillis + ASK_MILLIS <= context.clockMillis) {
          late.computeIfAbsent(name.from, _ -> new ArrayList<>()).add(name.id);
        }
      });
      late.forEach((from, ids) -> outgoing.send(from, new Message.AskOutcome(ids)));
      nextAskMillis = expected.isEmpty() ? Long.MAX_VALUE : context.clockMillis + ASK_MILLIS;
    }
    return nextAskMillis;
  }

  private boolean forgetIfCome(Name name) {
    Expected it = expected.get(name);
    if (it == null || ledger.accepted(name.from) < it.chunks) {
      return false;
    }
    expected.remove(name);
    context.store.remove(Trees.META, Trees.META_EXPECTED, name.from, it.row);
    return true;
  }
}
