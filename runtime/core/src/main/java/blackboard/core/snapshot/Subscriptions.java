package blackboard.core.snapshot;

import blackboard.core.channel.Outgoing;
import blackboard.core.machine.Caller;
import blackboard.core.room.Surroundings;
import blackboard.core.snapshot.VersionChanges.Table;
import blackboard.core.store.Store;
import blackboard.core.verbs.Refusal;
import blackboard.core.verbs.Search;
import blackboard.wire.codec.MalformedException;
import blackboard.wire.memory.Charge;
import blackboard.wire.memory.Use;
import blackboard.wire.space.KeyRanges;
import blackboard.wire.space.Push;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.Timings;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The mirrors that follow one partition, at its leader, which closes each version first. Each is an
 * open call, on which every version's changes are pushed in order by a reader's thread.
 *
 * <p>Nothing is queued or stored for a subscriber. One that cannot be sent a version is told that
 * it was skipped, and reads the gap from the snapshots. Any thread may call it.
 */
public final class Subscriptions {
  private static final long MAX_LEASE_MILLIS = 60_000;
  private static final int OVERHEAD_BYTES = 512;

  /** A subscriber that is further behind does better to read the gap in one step. */
  private static final int MOST_BEHIND = 16;

  /** How long the version before a gap is kept for a subscriber that has no anchor. */
  private static final long GAP_PIN_MILLIS = 15_000;

  private static final class Subscription {
    final long subscriber;
    final Caller caller;
    final Charge charge;
    List<Table> tables;
    long sent;

    /** The last push, which may still be in the connection's queue. */
    long pushBytes;

    boolean inGap;
    boolean open = true;

    Subscription(long subscriber, Caller caller, Charge charge, List<Table> tables, long sent) {
      this.subscriber = subscriber;
      this.caller = caller;
      this.charge = charge;
      this.tables = tables;
      this.sent = sent;
    }

    boolean tryCharge(List<Table> wanted, long newPushBytes) {
      long bytes = OVERHEAD_BYTES + newPushBytes;
      for (Table table : wanted) {
        bytes += OVERHEAD_BYTES + table.held().sizeBytes();
      }
      if (bytes > charge.bytes() && !charge.tryAdd(bytes - charge.bytes())) {
        return false;
      }
      charge.set(bytes);
      tables = wanted;
      pushBytes = newPushBytes;
      return true;
    }
  }

  private record Due(Subscription subscription, List<Table> tables) {}

  private final int partition;
  private final Snapshots snapshots;
  private final Surroundings surroundings;
  private final Map<Long, Subscription> all = new LinkedHashMap<>();

  /** A run that is known to have ended, while the entry that closes it here has yet to commit. */
  private @Nullable Snapshot foreseen;

  private boolean sending;
  private boolean closed;

  public Subscriptions(int partition, Snapshots snapshots, Surroundings surroundings) {
    this.partition = partition;
    this.snapshots = snapshots;
    this.surroundings = surroundings;
  }

  public synchronized void call(Caller caller, Request.Follow request) {
    Subscription old = all.get(request.subscriber());
    switch (request) {
      case Request.Subscribe subscribe -> {
        if (old != null) {
          end(old);
        }
        subscribe(caller, subscribe);
      }
      case Request.Amend amend -> {
        if (old != null) {
          // Without room the subscriber only has to fetch more.
          var _ = old.tryCharge(amended(old.tables, amend), old.pushBytes);
        }
        answer(caller, old == null ? -1 : old.sent);
      }
    }
  }

  private void subscribe(Caller caller, Request.Subscribe request) {
    if (!caller.isClient()) {
      throw Refusal.invalid("only a client can subscribe");
    }
    if (closed || request.leaseMillis() <= 0) {
      answer(caller, request.since());
      return;
    }
    var schema = surroundings.program().orElseThrow(Refusal::noProgram).schema();
    if (request.tables().isEmpty() || request.tables().size() > schema.layout().types().size()) {
      throw Refusal.invalid("a subscription names no table, or more than the program has");
    }
    List<Table> tables =
        request.tables().stream()
            .map(each -> new Table(Search.storedType(schema, each.type()).id(), ranges(each)))
            .toList();
    Charge charge = surroundings.memory().open(Use.SUBSCRIPTIONS);
    var added = new Subscription(request.subscriber(), caller, charge, tables, request.since());
    if (!added.tryCharge(tables, 0)) {
      throw new Refusal(Reply.Why.BUSY, "the node has no room for another mirror; try again");
    }
    // One that is catching up may still need the version before its last gap.
    added.inGap = isAbsent(added, request.since());
    all.put(added.subscriber, added);
    caller.later(Math.min(request.leaseMillis(), MAX_LEASE_MILLIS), () -> end(added));
    wake();
  }

  private static List<Table> amended(List<Table> tables, Request.Amend amend) {
    var amended = new ArrayList<>(tables);
    for (Request.Keys added : amend.added()) {
      KeyRanges keys = ranges(added);
      amended.replaceAll(each ->
          each.type() == added.type() ? new Table(each.type(), each.held().with(keys)) : each);
    }
    for (Request.Keys dropped : amend.dropped()) {
      KeyRanges keys = ranges(dropped);
      amended.replaceAll(each ->
          each.type() == dropped.type() ? new Table(each.type(), each.held().without(keys)) : each);
    }
    return amended;
  }

  private static KeyRanges ranges(Request.Keys keys) {
    try {
      return KeyRanges.decode(keys.ranges());
    } catch (MalformedException e) {
      throw Refusal.invalid("the keys cannot be read: %s".formatted(e.getMessage()));
    }
  }

  /**
   * Pushes a run that has ended with the tables of this frozen state, without waiting to log that.
   */
  public synchronized void foresee(long run, Store state) {
    foreseen = new Snapshot(run, state);
    wake();
  }

  private synchronized long newest() {
    return Math.max(snapshots.newestClosed(), foreseen == null ? -1 : foreseen.version);
  }

  private synchronized Snapshot snapshot(long version) {
    return foreseen != null && foreseen.version == version ? foreseen : snapshots.get(version);
  }

  /** Starts to push, if a version has closed that a subscriber lacks. */
  public synchronized void wake() {
    if (foreseen != null && foreseen.version <= snapshots.newestClosed()) {
      foreseen = null;
    }
    if (sending || all.isEmpty()) {
      return;
    }
    long newest = newest();
    for (Subscription each : all.values()) {
      if (each.sent < newest) {
        sending = true;
        each.caller.later(0, this::send);
        return;
      }
    }
  }

  /** Drops them all without an answer: the host sends their calls on to the next leader. */
  public synchronized void clear() {
    foreseen = null;
    List.copyOf(all.values()).forEach(this::drop);
  }

  public synchronized void close() {
    closed = true;
    clear();
  }

  /** Pushes one version to all who are due it. The next is another job, so reads get their turn. */
  private void send() {
    var due = new ArrayList<Due>();
    long version = oldestDue(due);
    try {
      VersionChanges changes = due.isEmpty() ? null : changes(version);
      for (Due each : due) {
        boolean able =
            changes != null
                && !each.subscription.caller.isSwamped()
                && !isAbsent(each.subscription, version);
        Push push = changes != null && able ? changes.push(partition, version, each.tables) : null;
        deliver(
            each.subscription,
            version,
            push == null || push.tables().isEmpty() ? null : push.encode());
      }
    } finally {
      synchronized (this) {
        sending = false;
        wake();
      }
    }
  }

  /** Pushes would only pile up before the one change that takes it over them all. */
  private boolean isAbsent(Subscription subscription, long version) {
    return snapshots.hasStayedBefore(
        anchorOf(subscription), version - MOST_BEHIND, Timings.ABSENT_MIRROR_MILLIS);
  }

  /** Its holder. A mirror whose anchor has lapsed has only its target until it has caught up. */
  private long anchorOf(Subscription subscription) {
    long usual = subscription.subscriber + Request.Pin.ANCHOR;
    return snapshots.hasPin(usual) ? usual : subscription.subscriber + Request.Pin.TARGET;
  }

  private synchronized long oldestDue(List<Due> due) {
    long newest = newest();
    long oldest = newest;
    for (Subscription each : List.copyOf(all.values())) {
      if (each.caller.isGone()) {
        end(each);
      } else if (each.sent < newest - MOST_BEHIND) {
        deliver(each, newest, null);
      } else {
        oldest = Math.min(oldest, each.sent);
      }
    }
    for (Subscription each : all.values()) {
      if (each.sent == oldest && oldest < newest) {
        due.add(new Due(each, each.tables));
      }
    }
    return oldest + 1;
  }

  private @Nullable VersionChanges changes(long version) {
    try {
      var program = surroundings.program().orElseThrow(Refusal::noProgram);
      return new VersionChanges(
          snapshot(version - 1).state(program), snapshot(version).state(program));
    } catch (Refusal _) {
      return null;
    }
  }

  private synchronized void deliver(Subscription to, long version, byte @Nullable [] push) {
    if (!to.open) {
      return;
    }
    if (push != null && to.tryCharge(to.tables, push.length)) {
      to.caller.push(to.subscriber, push);
      to.inGap = false;
    } else {
      if (!to.inGap) {
        keepForGap(to);
      }
      to.caller.push(to.subscriber, Push.skipped(partition, version).encode());
      to.inGap = true;
    }
    to.sent = version;
  }

  private void keepForGap(Subscription subscription) {
    try {
      boolean isAnchored = snapshots.hasPin(anchorOf(subscription));
      snapshots.pin(
          subscription.sent,
          subscription.subscriber + Request.Pin.GAP,
          isAnchored ? Timings.ANCHOR_MILLIS : GAP_PIN_MILLIS);
    } catch (Refusal _) {
      // The subscriber then goes back to its anchor, or fetches all that it holds here.
    }
  }

  private synchronized void end(Subscription subscription) {
    if (subscription.open) {
      drop(subscription);
      answer(subscription.caller, subscription.sent);
    }
  }

  private void drop(Subscription subscription) {
    subscription.open = false;
    subscription.tables = List.of();
    subscription.charge.close();
    all.remove(subscription.subscriber);
  }

  private static void answer(Caller caller, long version) {
    caller.answer(Outgoing.REPLIES.encode(new Reply.Version(version, 0)));
  }
}
