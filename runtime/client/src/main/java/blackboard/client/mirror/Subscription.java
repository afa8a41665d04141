package blackboard.client.mirror;

import blackboard.client.context.OpenSpace;
import blackboard.client.transport.Futures;
import blackboard.wire.space.KeyRanges;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * Keeps a mirror's call open at one partition's leader, and tells it which keys the mirror holds.
 * Nothing depends on the leader's having that right, so an amendment may be late or lost. It may
 * rest while the mirror holds none, and then nothing is pushed.
 */
public final class Subscription {
  /** A leader forgets a silent mirror after this long. Each renewal names all the keys afresh. */
  private static final long LEASE_MILLIS = 30_000;

  private static final long PATIENCE_MILLIS = 3000;
  private static final long RETRY_MILLIS = 100;

  /** Keys come and go in bursts, which share an amendment. */
  private static final long AMEND_MILLIS = 50;

  /** To end a call and open another costs about as much as so many pushes of no use. */
  private static final int IDLE_STEPS = 4;

  private final OpenSpace open;
  private final int partition;
  private final long subscriber;
  private final LongSupplier since;

  /** Each table's number, which is negative while the space lacks it. On the loop thread. */
  private int[] types;

  /** On the loop thread. */
  private final KeyRanges[] held;

  /** For each table, the keys that have come or gone since the leader was told. */
  private final Map<Integer, TreeMap<Long, Boolean>> untold = new TreeMap<>();

  private volatile boolean closed;
  private volatile boolean resting;
  private int idleSteps;

  /** Whether a call is out, or about to be tried again. On the loop thread. */
  private boolean calling;

  public Subscription(
      OpenSpace open, int partition, long subscriber, int[] types, LongSupplier since) {
    this.open = open;
    this.partition = partition;
    this.subscriber = subscriber;
    this.types = types;
    this.since = since;
    this.held = new KeyRanges[types.length];
    Arrays.fill(held, KeyRanges.NONE);
  }

  /** On the loop thread. */
  public void start() {
    if (!calling) renew();
  }

  private void renew() {
    calling = isWanted() && namedCount() > 0 && !open.client.isClosed();
    if (!calling) return;
    Futures.when(
        open.partitions.subscribe(partition, this::request, LEASE_MILLIS, PATIENCE_MILLIS),
        _ -> renew(),
        _ -> open.client.network.schedule(RETRY_MILLIS, this::renew));
  }

  private boolean isWanted() {
    return !closed && !resting;
  }

  /** Notes that the mirror holds a key here, or is fetching one, which ends any rest. */
  public synchronized void need() {
    idleSteps = 0;
    if (resting) {
      resting = false;
      open.client.network.execute(this::start);
    }
  }

  /** Notes a step at which the mirror holds no key here. After a few, it rests. */
  public synchronized void idle() {
    if (!resting && ++idleSteps > IDLE_STEPS) {
      resting = true;
      open.client.network.execute(this::endCall);
    }
  }

  public boolean isResting() {
    return resting;
  }

  /** Ends the open call, so that the next names these tables. On the loop thread. */
  public void widenTo(int[] more) {
    types = more;
    if (calling) {
      endCall();
    } else {
      renew();
    }
  }

  private int namedCount() {
    return (int) Arrays.stream(types).takeWhile(id -> id >= 0).count();
  }

  private Request request(long ageMillis) {
    List<Request.Keys> tables = new ArrayList<>();
    for (int i = 0, count = namedCount(); i < count; i++)
      tables.add(new Request.Keys(types[i], held[i].encode()));
    long leaseMillis = isWanted() ? Math.max(1, LEASE_MILLIS - ageMillis) : 0;
    return new Request.Subscribe(subscriber, since.getAsLong(), tables, leaseMillis);
  }

  /** Notes that the mirror has begun or ceased to hold a key. */
  public synchronized void note(int table, long keyHigh, boolean holds) {
    if (untold.isEmpty()) {
      open.client.network.execute(() -> open.client.network.schedule(AMEND_MILLIS, this::amend));
    }
    untold.computeIfAbsent(table, _ -> new TreeMap<>()).put(keyHigh, holds);
  }

  private void amend() {
    var amend = new Request.Amend(subscriber, new ArrayList<>(), new ArrayList<>());
    synchronized (this) {
      untold.forEach((table, keys) -> {
        var came = new KeyRanges.Builder();
        var went = new KeyRanges.Builder();
        keys.forEach((key, holds) -> (holds ? came : went).add(key, key));
        held[table] = held[table].without(went.build()).with(came.build());
        amend.added().add(new Request.Keys(types[table], came.build().encode()));
        amend.dropped().add(new Request.Keys(types[table], went.build().encode()));
      });
      untold.clear();
    }
    if (isWanted()) tell(amend);
  }

  /** On the loop thread. */
  public void close() {
    closed = true;
    endCall();
  }

  private void endCall() {
    if (calling) tell(new Request.Subscribe(subscriber, 0, List.of(), 0));
  }

  private void tell(Request request) {
    var _ = open.partitions.ask(partition, request, Reply.Version.class, 0, PATIENCE_MILLIS);
  }
}
