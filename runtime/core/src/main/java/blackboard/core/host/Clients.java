package blackboard.core.host;

import blackboard.core.access.Login;
import blackboard.core.limits.Limits;
import blackboard.core.mesh.Loop;
import blackboard.wire.Envelope;
import blackboard.wire.Envelope.Answer;
import blackboard.wire.Envelope.Redirect;
import blackboard.wire.Envelope.Unread;
import blackboard.wire.FormatLevel;
import blackboard.wire.Network.Connection;
import blackboard.wire.RefusalCode;
import blackboard.wire.Speaks;
import blackboard.wire.access.Grant;
import blackboard.wire.codec.Codec;
import blackboard.wire.codec.MalformedException;
import blackboard.wire.space.Timings;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Clients' connections. One is not read while the node's mailboxes are full or while the client
 * leaves its answers unread, so overload makes clients wait.
 */
final class Clients {
  private static final Codec<Envelope> CODEC = Codec.of(Envelope.class);
  private static final int RECHECK_MILLIS = 2;

  /** A connection that is read again may take this long to get through what has waited. */
  private static final long AFTER_PAUSE_NANOS = 1_000_000_000;

  /** While others' answers have no room, a client that reads nothing for so long is closed. */
  private static final long STOPPED_READER_NANOS = 2_000_000_000;

  private static final int MOST_NAMED = 10;
  private static final int LARGE_CALL_BYTES = 64 << 10;
  private static final String BUSY = "its node has too many large calls waiting";
  private static final long MIN_UNREAD_BYTES = 8 << 20;

  private final long cluster;
  private final int self;
  private final Loop loop;
  private final Readers readers;
  private final FetchPace fetches;
  private final Limits limits;
  private final Owner owner;
  private final AtomicLong waitingBytes;
  private final ReceivedCall.Server server;
  private final Tunnels tunnels;
  private final Logins logins;
  private final Map<Connection, Client> clients = new LinkedHashMap<>();
  private final Set<Client> behind = new LinkedHashSet<>();

  /** The large answers that leaders have read, and that wait for their groups' word. */
  private final AtomicLong reservedBytes = new AtomicLong();

  private long pausedNanos;

  Clients(
      long cluster,
      int self,
      Loop loop,
      Readers readers,
      FetchPace fetches,
      Limits limits,
      Owner owner,
      AtomicLong waitingBytes,
      ReceivedCall.Server server) {
    this.cluster = cluster;
    this.self = self;
    this.loop = loop;
    this.readers = readers;
    this.fetches = fetches;
    this.limits = limits;
    this.owner = owner;
    this.waitingBytes = waitingBytes;
    this.server = server;
    pausedNanos = loop.nanos() - AFTER_PAUSE_NANOS;
    logins = new Logins(cluster, loop, owner, this::closed);
    tunnels = new Tunnels(loop, limits, logins::closed);
  }

  boolean mayBeNode(Connection connection) {
    return logins.mayBeNode(connection);
  }

  void frame(Connection from, ByteBuffer frame) {
    if (tunnels.frame(from, frame)) {
      return;
    }
    Client client = clients.get(from);
    boolean first = client == null;
    if (client == null) {
      if (logins.opens(from, frame)) return;
      client = new Client(from);
      clients.put(from, client);
    }
    client.heardNanos = loop.nanos();
    Envelope envelope;
    try {
      // A connection is paused only after a frame, and there may be any number of connections.
      if (frame.remaining() > LARGE_CALL_BYTES && waitingBytes.get() > 2 * limits.queueBytes()) {
        client.reply(new Unread(Envelope.callOf(frame), false, BUSY));
        client.pauseIfFull();
        return;
      }
      envelope = CODEC.decode(frame);
    } catch (MalformedException e) {
      client.malformed(0, String.valueOf(e.getMessage()));
      return;
    }
    if (envelope instanceof Envelope.ToNode opening && opening.call() < 0) {
      client.reads = Speaks.ofCall(opening.call());
    }
    if (envelope.isForeignTo(cluster)) {
      client.reply(new Envelope.Stranger());
      client.pauseIfFull();
    } else if (envelope instanceof Envelope.Onward(long _, int node)) {
      forget(from);
      owner
          .address(node)
          .filter(_ -> first && node != self)
          .ifPresentOrElse(address -> tunnels.open(from, address, logins.of(from)), client::close);
    } else if (envelope instanceof Answer
        || envelope instanceof Redirect
        || envelope instanceof Unread
        || envelope instanceof Envelope.Stranger
        || envelope instanceof Envelope.Login
        || envelope instanceof Envelope.ServiceLeft
        || envelope instanceof Envelope.Barred
        || envelope instanceof Envelope.Denied
        || envelope instanceof Envelope.Pushed) {
      client.malformed(0, "it sent an answer, not a call");
    } else if (!Speaks.isAdmitted(client.reads, owner.level())) {
      client.reply(shutOut(envelope, client.reads));
      client.pauseIfFull();
    } else {
      client.serveIfAllowed(envelope);
      client.pauseIfFull();
    }
  }

  /**
   * A level never falls, so a client of the last release is barred, and stops saying that it is
   * ready. An older one may belong to a cluster in which only this node was upgraded, too early.
   */
  private Envelope shutOut(Envelope call, FormatLevel spoken) {
    String why = Speaks.refusal(spoken, owner.level());
    return Speaks.isAdmitted(spoken, FormatLevel.FLOOR)
        ? new Envelope.Barred(cluster, why)
        : new Unread(numberOf(call), false, why);
  }

  private static long numberOf(Envelope call) {
    return switch (call) {
      case Envelope.ToLeader it -> it.call();
      case Envelope.ToReplica it -> it.call();
      case Envelope.ToNode it -> it.call();
      case Envelope.WhoSucceeds it -> it.call();
      default -> throw new IllegalArgumentException(call + " is no call");
    };
  }

  /**
   * Ends the open calls of clients that cannot read the level, whose answers might be new, and of
   * those whose tokens are revoked.
   */
  void review() {
    logins.review();
    readingLessThan(owner.level()).toList().forEach(Client::close);
  }

  boolean havePausedLately() {
    return loop.nanos() - pausedNanos < AFTER_PAUSE_NANOS
        || clients.values().stream().anyMatch(client -> client.paused);
  }

  List<String> ofEarlierReleases() {
    return readingLessThan(FormatLevel.NEWEST)
        .limit(MOST_NAMED)
        .map(client -> client.connection.toString())
        .toList();
  }

  private Stream<Client> readingLessThan(FormatLevel level) {
    return clients.values().stream().filter(client -> !client.reads.isAtLeast(level));
  }

  void skipped(Connection from, ByteBuffer head, int bytes, int mostBytes) {
    boolean forGood = bytes > mostBytes;
    String reason =
        forGood
            ? "this call has %d bytes, and node %d takes at most %d, an eighth of its heap"
                .formatted(bytes, self, mostBytes)
            : BUSY;
    from.send(CODEC.encode(new Unread(Envelope.callOf(head), forGood, reason)));
  }

  void closed(Connection connection) {
    tunnels.closed(connection);
    logins.closed(connection);
    forget(connection);
  }

  private void forget(Connection connection) {
    Client client = clients.remove(connection);
    if (client != null) {
      client.open = false;
      client.pushes.discard();
    }
  }

  /** What waits in the connections of clients that have had large answers. */
  long unreadBytes() {
    if (behind.isEmpty()) return 0;
    behind.removeIf(client -> !client.open || client.connection.queuedBytes() == 0);
    return behind.stream().mapToLong(client -> client.connection.queuedBytes()).sum();
  }

  void close() {
    List.copyOf(clients.values()).forEach(Client::close);
    tunnels.close();
    logins.close();
  }

  private final class Client implements ReceivedCall.Origin {
    private final Connection connection;
    private final Pushes pushes;
    private final @Nullable Login login;
    private volatile boolean open = true;
    private volatile long heardNanos;
    private FormatLevel reads = FormatLevel.UNNAMED;
    private boolean paused;

    // The least that it has been seen to leave unread since its last large answer, and when.
    private long leastQueuedBytes = Long.MAX_VALUE;
    private long readNanos;

    Client(Connection connection) {
      this.connection = connection;
      pushes = new Pushes(connection, loop::schedule);
      login = logins.of(connection);
    }

    void serveIfAllowed(Envelope call) {
      Envelope objection = login == null ? null : login.objection(numberOf(call), call);
      if (objection == null) {
        server.serve(this, call);
      } else {
        reply(objection);
      }
    }

    @Override
    public Grant grant() {
      return login == null ? Grant.OWNER : login.grant();
    }

    @Override
    public void audit(String deed) {
      String line = "audit: %s at %s %s".formatted(grant().holder(), connection, deed);
      // A rule's name must not be able to begin a line of its own.
      owner.note(line.replaceAll("\\p{Cc}", "?"));
    }

    @Override
    public String toString() {
      return connection.toString();
    }

    @Override
    public void afterAudit(Runnable job) {
      owner.syncNotes(job);
    }

    @Override
    public void reply(Envelope envelope) {
      if (!open) {
        return;
      }
      // Calls that were read before the pause can have answers far larger than themselves.
      boolean swamped =
          envelope instanceof Answer answer
              && answer.body().length > ReceivedCall.LARGE_ANSWER_BYTES
              && isSwamped();
      connection.send(
          CODEC.encode(swamped ? swampedRedirect(((Answer) envelope).call()) : envelope));
    }

    private Redirect swampedRedirect(long call) {
      RefusalCode code = RefusalCode.SWAMPED;
      return new Redirect(call, 0, code.words(), true, code);
    }

    /** All clients have a bound together too, which is higher for one that has read everything. */
    private boolean isSwamped() {
      long own = connection.queuedBytes();
      long most = Math.max(MIN_UNREAD_BYTES, 2 * limits.queueBytes());
      if (unreadBytes() > 3 * most) {
        behind.stream().filter(Client::hasStoppedReading).toList().forEach(Client::close);
      }
      boolean swamped =
          own > most || unreadBytes() > (own > ReceivedCall.LARGE_ANSWER_BYTES ? 2 : 3) * most;
      if (!swamped) {
        leastQueuedBytes = Long.MAX_VALUE;
        behind.add(this);
      }
      return swamped;
    }

    private boolean hasStoppedReading() {
      if (connection.queuedBytes() < leastQueuedBytes) {
        leastQueuedBytes = connection.queuedBytes();
        readNanos = loop.nanos();
      }
      return loop.nanos() - readNanos > STOPPED_READER_NANOS;
    }

    @Override
    public boolean push(Envelope.Pushed pushed) {
      if (!open) {
        return true;
      }
      // What was queued before tells of the client, and this frame only of a large version.
      boolean swamped =
          connection.queuedBytes() > Math.max(MIN_UNREAD_BYTES, limits.queueBytes()) / 2;
      pushes.add(CODEC.encode(pushed));
      return swamped;
    }

    @Override
    public void addUnsent(long bytes) {
      readers.addUnsent(bytes);
    }

    @Override
    public boolean tryReserve(long bytes) {
      long limit = limits.queueBytes();
      long before = reservedBytes.getAndUpdate(now -> bytes > 0 && now > limit ? now : now + bytes);
      return bytes < 0 || before <= limit;
    }

    @Override
    public void addPushers(int more) {
      pushes.addSenders(more);
    }

    @Override
    public void later(long delayMillis, Runnable job) {
      Runnable read = () -> readers.execute(loop.stopOnFailure(job));
      if (delayMillis == 0) {
        read.run();
      } else {
        loop.execute(() -> loop.schedule(delayMillis, read));
      }
    }

    @Override
    public void inTurn(int callBytes, IntSupplier answer) {
      fetches.inTurn(callBytes, () -> open ? answer.getAsInt() : 0);
    }

    @Override
    public boolean isClient() {
      return true;
    }

    @Override
    public boolean isGone() {
      return !open;
    }

    @Override
    public boolean isSilent() {
      return loop.nanos() - heardNanos > Timings.SILENT_TAKER_MILLIS * 1_000_000;
    }

    @Override
    public void malformed(long call, String reason) {
      if (open) {
        owner.note("closed a client's connection: " + reason);
        close();
      }
    }

    void close() {
      connection.close();
      closed(connection);
    }

    void pauseIfFull() {
      if (open && !paused && isFull()) {
        paused = true;
        connection.setReading(false);
        loop.schedule(RECHECK_MILLIS, this::recheck);
      }
    }

    private void recheck() {
      if (open && isFull()) {
        loop.schedule(RECHECK_MILLIS, this::recheck);
      } else if (open) {
        paused = false;
        pausedNanos = loop.nanos();
        connection.setReading(true);
      }
    }

    private boolean isFull() {
      long limit = limits.queueBytes();
      return waitingBytes.get() > limit || connection.queuedBytes() > limit / 4;
    }
  }
}
