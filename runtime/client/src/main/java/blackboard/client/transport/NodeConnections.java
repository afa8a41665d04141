package blackboard.client.transport;

import blackboard.wire.Envelope;
import blackboard.wire.Network;
import blackboard.wire.RefusalCode;
import blackboard.wire.Speaks;
import blackboard.wire.codec.Codec;
import blackboard.wire.codec.MalformedException;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.Member;
import blackboard.wire.control.NodeReply;
import blackboard.wire.control.NodeRequest;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The connections to nodes, and the calls that are open on each. It belongs to the loop thread.
 *
 * <p>A paused or cut-off node closes nothing, so a link that is silent while calls are open is
 * pinged. If that goes unanswered its callers are told to try elsewhere, but the link stays for a
 * while yet: a node that is only slow will still answer, and asking it again would slow it more.
 * Silence is counted in ticks rather than read from the clock, so that a pause of this process is
 * not blamed on the nodes. A new link carries calls only once its first ping is answered: a change
 * to a node that is down is then known not to have been sent. While a node that is wanted does not
 * answer, {@link ClientDetours} looks for another way to it. A node of another cluster counts as
 * down.
 *
 * <p>While most nodes answer their pings late, the ticks grow longer. Those nodes are starved or
 * swamped, and to ask others or to open more connections would only add to their load.
 *
 * <p>An address can pass to another node, so the first ping asks who answers there. A call that is
 * meant for another is not sent.
 */
public final class NodeConnections {
  /** How a call ended. */
  public sealed interface Outcome {}

  public record Answered(byte[] body) implements Outcome {}

  public record Redirected(int leader, String reason, boolean wasAdmitted, RefusalCode code)
      implements Outcome {}

  public record Unread(boolean forGood, String reason) implements Outcome {}

  public record Lost(boolean sent, String reason) implements Outcome {}

  /** The token does not allow it. If it was revoked meanwhile, a change may have applied. */
  public record Denied(boolean mayHaveApplied, String reason) implements Outcome {}

  /** Hears of a node's silence while a call to it stays open. */
  interface Impatience {
    /** A ping is overdue, so it is time to ask who else might answer. */
    void doubted();

    /** It is time to try elsewhere. */
    void stalled();
  }

  /**
   * How many ticks make up the silence after which a node gets no more calls. Usually each has 50
   * ms.
   */
  private static final int SILENT_TICKS = 20;

  /**
   * A link is pinged after one whole tick of silence, and a tick later for so many others that are
   * quiet too.
   */
  private static final int PING_TICKS = 2;

  private static final int QUIET_LINKS_PER_TICK = 64;
  private static final int MOST_PING_TICKS = 6;

  /** Counted from the ping: after these, the other replicas are asked for a successor. */
  private static final int DOUBT_TICKS = 2;

  /** Counted from the ping: after these, a call that any replica could answer goes to another. */
  private static final int HASTY_TICKS = 4;

  /** After these the connection is closed, since a new one may get through where it cannot. */
  private static final int DEAD_TICKS = 120;

  /** How often a link on a detour tries the direct way again. */
  private static final int HOMING_TICKS = 40;

  /** What a slow way carries in a tick: 2 Mbit/s. */
  private static final long SLOW_BYTES_PER_TICK = 12_500;

  private static final int MOST_SLOWDOWN = 10;

  /** Among fewer, one node's trouble would set the pace. */
  private static final int LEAST_LINKS_TO_COMPARE = 3;

  private static final int IDLE_TICKS = 6000;
  private static final long REOPEN_NANOS = 100_000_000;
  private static final long PING = Speaks.CALL;
  private static final Codec<Envelope> ENVELOPES = Codec.of(Envelope.class);

  static final String SILENT = "it does not answer";
  static final byte[] NOTHING_NEWER =
      Codec.of(NodeRequest.class).encode(new NodeRequest.GetMap(Long.MAX_VALUE));

  /** Its answer is the only one that names the node, and that every token may have. */
  private static final byte[] WHO_ANSWERS =
      Codec.of(NodeRequest.class).encode(new NodeRequest.GetStatus());

  /** In place of an id, for a call that is meant for whoever has the address. */
  public static final int ANY_NODE = 0;

  /** How often a name that leads to the wrong node is looked up again. */
  private static final long REDIAL_NANOS = 1_000_000_000;

  /** A way is chosen by a ping of several packets, since a link may pass only small ones. */
  private static final byte[] LARGE_ECHO =
      Codec.of(NodeRequest.class).encode(new NodeRequest.Echo(new byte[12 << 10]));

  private static final class Open {
    final int node;
    final Envelope envelope;
    final long deadlineNanos;
    final Consumer<Outcome> then;
    final @Nullable Impatience impatience;
    boolean doubted;
    boolean told;

    /** The link's count of sent bytes, at this call's end. */
    long sentBytes;

    long sentNanos;

    Open(
        int node,
        Envelope envelope,
        long deadlineNanos,
        Consumer<Outcome> then,
        @Nullable Impatience impatience) {
      this.node = node;
      this.envelope = envelope;
      this.deadlineNanos = deadlineNanos;
      this.then = then;
      this.impatience = impatience;
    }
  }

  private final Network network;
  private final long usualTickMillis;
  private long tickMillis;
  private final ClientDetours detours;
  private final Map<String, Link> links = new LinkedHashMap<>();
  private final Map<Long, Consumer<byte[]>> listeners = new HashMap<>();
  private List<Member> members = List.of();
  private long cluster = Envelope.ANY_CLUSTER;
  private LongSupplier meant = () -> Envelope.ANY_CLUSTER;
  private volatile boolean displaced;

  /** Why the cluster will never take this client's token again, once a node has said so. */
  private volatile @Nullable String barred;

  private long lastCall;
  private int pingTicks = PING_TICKS;
  private long longFrameTicks;
  private boolean ticking;
  private boolean closed;

  public NodeConnections(Network network, long silenceMillis) {
    this.network = network;
    this.usualTickMillis = Math.max(1, silenceMillis / SILENT_TICKS);
    this.tickMillis = usualTickMillis;
    this.detours =
        new ClientDetours(network, () -> tickMillis, () -> ping(LARGE_ECHO), this::workingWay);
  }

  private byte[] ping(byte[] request) {
    return ENVELOPES.encode(new Envelope.ToNode(PING, cluster, request));
  }

  /** The cluster that calls must name. */
  public long cluster() {
    return cluster;
  }

  /**
   * Until there is a map, each stranger makes it ask again: the cluster may just have been made.
   */
  public void keepTo(LongSupplier id) {
    meant = id;
    cluster = id.getAsLong();
  }

  public boolean isDisplaced() {
    return displaced;
  }

  public Optional<String> whyBarred() {
    return Optional.ofNullable(barred);
  }

  private void bar(String reason) {
    barred = reason;
    for (Link link : List.copyOf(links.values())) {
      link.endSearch();
      link.fail(reason, new Denied(link.proven, reason));
    }
  }

  private boolean isGivenUp(Member member) {
    Link link = links.get(member.address());
    return link != null && link.failure != null;
  }

  public void learn(ClusterMap map) {
    cluster = map.cluster();
    members = map.members();
    detours.learn(map);
  }

  /** Sends one call. {@code then} runs once, and never before this returns. */
  void call(
      int node,
      String address,
      LongFunction<Envelope> envelope,
      long deadlineNanos,
      Consumer<Outcome> then) {
    call(node, address, envelope, deadlineNanos, then, null);
  }

  /**
   * If the node falls silent, {@code impatience} hears of it and the call stays open, instead of
   * being lost.
   */
  void call(
      int node,
      String address,
      LongFunction<Envelope> envelope,
      long deadlineNanos,
      Consumer<Outcome> then,
      @Nullable Impatience impatience) {
    String why = barred;
    if (why != null) {
      network.execute(() -> then.accept(new Denied(false, why)));
      return;
    }
    Link link = links.computeIfAbsent(address, Link::new);
    link.revive();
    String obstacle = link.leadsAstray(node) ? link.whoIsThere() : link.failure;
    if (closed || obstacle != null) {
      var lost = new Lost(false, obstacle == null ? "the client is closed" : obstacle);
      network.execute(() -> then.accept(lost));
      return;
    }
    long number = ++lastCall;
    link.add(number, new Open(node, envelope.apply(number), deadlineNanos, then, impatience));
  }

  /** For a call that no other node can answer: if it is lost, other ways are tried first. */
  public void callByAnyWay(
      int node,
      String address,
      LongFunction<Envelope> envelope,
      long deadlineNanos,
      Consumer<Outcome> then) {
    call(
        node,
        address,
        envelope,
        deadlineNanos,
        first -> {
          Link link = links.get(address);
          if (!(first instanceof Lost) || link == null) {
            then.accept(first);
            return;
          }
          link.afterSearch(() -> {
            if (link.connection != null && link.failure == null) {
              call(node, address, envelope, deadlineNanos, then);
            } else {
              then.accept(first);
            }
          });
        });
  }

  /** Hands over what any node pushes to a listener, until it is set to null. */
  void listen(long listener, @Nullable Consumer<byte[]> heard) {
    listeners.compute(listener, (_, _) -> heard);
  }

  /** What waits in this process for a node's connection; nothing once the node is given up. */
  long unsentBytes(String address) {
    Link link = links.get(address);
    return link == null || link.failure != null || link.connection == null
        ? 0
        : link.connection.queuedBytes();
  }

  /** Whether a node is worth calling. Asking about one that is not starts to probe it. */
  public boolean isLively(int node, String address) {
    Link link = links.get(address);
    if (link == null) return true;
    if (link.leadsAstray(node)) return false;
    if (link.failure == null) return link.silentTicks < pingTicks + HASTY_TICKS;
    link.revive();
    return false;
  }

  /** Rises while any node sends a frame that takes more than a tick to arrive. */
  public long longFrameTicks() {
    return longFrameTicks;
  }

  private Optional<Integer> workingWay(String address) {
    Link link = links.get(address);
    if (link == null) return Optional.of(ClientDetours.DIRECT);
    return link.failure == null && link.search == null ? Optional.of(link.way) : Optional.empty();
  }

  public void close() {
    closed = true;
    for (Link link : List.copyOf(links.values())) {
      link.endSearch();
      link.fail("the client is closed");
    }
  }

  private void keepTicking() {
    if (ticking) return;
    ticking = true;
    network.schedule(tickMillis, this::tick);
  }

  private void tick() {
    ticking = false;
    tickMillis =
        Math.clamp(
            usualDelayMillis() / DOUBT_TICKS, usualTickMillis, MOST_SLOWDOWN * usualTickMillis);
    long quiet = links.values().stream().filter(link -> link.silentTicks > 0).count();
    pingTicks = (int) Math.min(MOST_PING_TICKS, PING_TICKS + quiet / QUIET_LINKS_PER_TICK);
    for (Link link : List.copyOf(links.values())) link.tick();
  }

  /** The lower median of how late the nodes answer. */
  private long usualDelayMillis() {
    long now = network.nanos();
    long[] delays =
        links.values().stream()
            .map(link -> link.lateness)
            .filter(lateness -> lateness.isKnown(now))
            .mapToLong(Lateness::millis)
            .sorted()
            .toArray();
    return delays.length < LEAST_LINKS_TO_COMPARE ? 0 : delays[(delays.length - 1) / 2];
  }

  private final class Link implements ClientDetours.Traveller {
    private final String address;
    private final Map<Long, Open> open = new LinkedHashMap<>();
    private final Lateness lateness = new Lateness();
    private Network.@Nullable Connection connection;
    private int way = ClientDetours.DIRECT;
    private ClientDetours.@Nullable Search search;
    private int detourTicks;
    private boolean proven;

    /** Who answers on this connection, once that is known. */
    private int node = ANY_NODE;

    private boolean isAnotherWanted;

    private boolean pinging;
    private int silentTicks;
    private int idleTicks;
    private long queuedBytes;
    private long receivedBytes;
    private long sentBytes;
    private long sentBytesAtPing;
    private long confirmedBytes;

    /** A new connection must first confirm what the last did not, or a slower way would never. */
    private long owedBytes;

    private long openedNanos;
    private long pingedNanos;

    /** Why the node was last given up, until it is heard again. */
    private @Nullable String failure;

    Link(String address) {
      this.address = address;
    }

    @Override
    public String address() {
      return address;
    }

    @Override
    public int way() {
      return way;
    }

    @Override
    public boolean isOpen() {
      return proven;
    }

    @Override
    public boolean mayStillBeSending() {
      return sentBytes - confirmedBytes > silentTicks * SLOW_BYTES_PER_TICK
          || confirmedBytes < owedBytes;
    }

    @Override
    public void adopt(Network.Connection other, int through) {
      List<Open> sent = proven ? List.copyOf(open.values()) : List.of();
      if (proven) open.clear();
      owedBytes = sentBytes + (sentBytes - confirmedBytes);
      disconnect();
      connection = other;
      way = through;
      failure = null;
      endSearch();
      greet(other);
      for (Open call : sent) call.then.accept(new Lost(true, "its connection was replaced"));
    }

    /** Somebody wants this node. */
    void revive() {
      if (failure != null) seek();
      reopenIfDue();
    }

    private void seek() {
      if (closed) return;
      if (search == null) search = detours.search(this);
      search.want();
    }

    void afterSearch(Runnable job) {
      if (failure != null) seek();
      if (search == null) {
        job.run();
      } else {
        search.afterPass(job);
      }
    }

    void endSearch() {
      if (search != null) search.end();
      search = null;
    }

    private void reopenIfDue() {
      if (connection != null || closed) return;
      if (failure != null && network.nanos() - openedNanos < REOPEN_NANOS) return;
      connection = network.connect(address, this);
      connection.discardOnClose();
      greet(connection);
    }

    private void greet(Network.Connection fresh) {
      openedNanos = network.nanos();
      fresh.send(ping(WHO_ANSWERS));
      pingedNanos = openedNanos;
      pinging = true;
      keepTicking();
    }

    /** Whether another node answers than the one that is wanted. If so, it will dial again. */
    boolean leadsAstray(int wanted) {
      boolean isAstray = wanted != ANY_NODE && node != ANY_NODE && wanted != node;
      isAnotherWanted |= isAstray;
      return isAstray;
    }

    String whoIsThere() {
      return "node " + node + " has its address";
    }

    /**
     * The map may have two members at one address, and the one that is there must keep its link.
     */
    private boolean shouldDialAgain() {
      return isAnotherWanted
          && network.nanos() - openedNanos >= REDIAL_NANOS
          && members.stream().noneMatch(it -> it.id() == node && it.address().equals(address));
    }

    void add(long number, Open call) {
      open.put(number, call);
      idleTicks = 0;
      if (proven && connection != null) send(call, connection);
      keepTicking();
    }

    private void send(Open call, Network.Connection on) {
      byte[] frame = ENVELOPES.encode(call.envelope);
      sentBytes += frame.length;
      call.sentBytes = sentBytes;
      call.sentNanos = network.nanos();
      on.send(frame);
    }

    @Override
    public void frame(Network.Connection from, ByteBuffer frame) {
      if (!from.equals(connection)) return;
      Envelope envelope;
      try {
        envelope = ENVELOPES.decode(frame);
      } catch (MalformedException e) {
        fail("it does not speak this client's protocol: " + e.getMessage());
        return;
      }
      if (!proven && envelope instanceof Envelope.Answer answer) {
        // Only a node that has yet to join refuses to say who it is.
        Optional<String> refusal = NodeReply.refusalIn(answer.body());
        if (refusal.isPresent()) {
          fail(refusal.get());
          return;
        }
        node = NodeReply.senderOf(answer.body()).orElse(ANY_NODE);
      }
      if (!(envelope instanceof Envelope.Stranger || envelope instanceof Envelope.Barred)) {
        heard(from);
      }
      switch (envelope) {
        case Envelope.Barred(long judge, String reason)
            when judge == cluster || cluster == Envelope.ANY_CLUSTER ->
            bar(reason);
        case Envelope.Denied(long call, String reason) -> end(call, new Denied(false, reason));
        case Envelope.Stranger _, Envelope.Barred _ -> {
          if (members.isEmpty()) cluster = meant.getAsLong();
          fail(new Lost(false, "a node of another cluster has its address"));
          displaced |= members.stream().allMatch(NodeConnections.this::isGivenUp);
        }
        case Envelope.Answer(long call, byte[] body) -> end(call, new Answered(body));
        case Envelope.Redirect(
                long call,
                int leader,
                String reason,
                boolean wasAdmitted,
                var code) ->
            end(call, new Redirected(leader, reason, wasAdmitted, code));
        case Envelope.Unread(long call, boolean forGood, String reason) ->
            end(call, new Unread(forGood, reason));
        case Envelope.Pushed(long listener, byte[] body) ->
            listeners.getOrDefault(listener, _ -> {}).accept(body);
        case Envelope.ToLeader _,
            Envelope.ToReplica _,
            Envelope.ToNode _,
            Envelope.WhoSucceeds _,
            Envelope.Login _,
            Envelope.ServiceLeft _,
            Envelope.Onward _ ->
            fail("it sent a call instead of an answer");
      }
    }

    private void heard(Network.Connection from) {
      silentTicks = 0;
      failure = null;
      if (displaced) displaced = false;
      endSearch();
      if (!proven) {
        proven = true;
        List<Open> astray = open.values().stream().filter(it -> leadsAstray(it.node)).toList();
        open.values().removeIf(it -> leadsAstray(it.node));
        for (Open held : open.values()) send(held, from);
        var lost = new Lost(false, whoIsThere());
        for (Open call : astray) network.execute(() -> call.then.accept(lost));
      }
    }

    private void end(long number, Outcome outcome) {
      long now = network.nanos();
      if (number == PING) {
        lateness.notePing(now - pingedNanos, now);
        pinging = false;
        confirmedBytes = Math.max(confirmedBytes, sentBytesAtPing);
      }
      Open call = open.remove(number);
      if (call == null) return;
      lateness.noteCall(now - call.sentNanos, now);
      confirmedBytes = Math.max(confirmedBytes, call.sentBytes);
      call.then.accept(outcome);
    }

    @Override
    public void closed(Network.Connection broken, String reason) {
      if (broken.equals(connection)) fail(reason);
    }

    void tick() {
      if (connection == null) return;
      if (shouldDialAgain()) {
        fail(whoIsThere());
        return;
      }
      keepTicking();
      if (way != ClientDetours.DIRECT
          && idleTicks < HOMING_TICKS
          && ++detourTicks % HOMING_TICKS == 0) {
        detours.tryDirect(this);
      }
      if (open.isEmpty() && !pinging) {
        silentTicks = 0;
        if (++idleTicks >= IDLE_TICKS) {
          disconnect();
          links.remove(address);
        }
        return;
      }
      if (silentTicks > 0 && connection.receivedBytes() > receivedBytes) longFrameTicks++;
      // A long frame in either direction holds the ping up, but shows that the node is alive.
      boolean moving =
          connection.queuedBytes() < queuedBytes || connection.receivedBytes() > receivedBytes;
      queuedBytes = connection.queuedBytes();
      receivedBytes = connection.receivedBytes();
      silentTicks = moving ? Math.min(silentTicks + 1, pingTicks) : silentTicks + 1;
      if (silentTicks >= pingTicks && !pinging) {
        pinging = true;
        pingedNanos = network.nanos();
        sentBytesAtPing = sentBytes;
        connection.send(ping(NOTHING_NEWER));
      }
      if (silentTicks >= DEAD_TICKS) {
        fail(SILENT);
        return;
      }
      boolean silent = silentTicks >= SILENT_TICKS;
      if (silent) failure = SILENT;
      long now = network.nanos();
      lose(call ->
          now - call.deadlineNanos >= 0 || (silent && (!proven || call.impatience == null)));
      if (silentTicks < pingTicks + DOUBT_TICKS) return;
      boolean hasty = silentTicks >= pingTicks + HASTY_TICKS;
      if (hasty) seek();
      for (Open call : List.copyOf(open.values())) {
        if (call.impatience == null || call.told) continue;
        if (silent || (hasty && call.envelope instanceof Envelope.ToReplica)) {
          call.told = true;
          call.impatience.stalled();
        } else if (!call.doubted) {
          call.doubted = true;
          call.impatience.doubted();
        }
      }
    }

    void fail(String reason) {
      fail(new Lost(proven, reason));
    }

    private void fail(Lost lost) {
      fail(lost.reason(), lost);
    }

    void fail(String reason, Outcome outcome) {
      failure = reason;
      disconnect();
      List<Open> calls = List.copyOf(open.values());
      open.clear();
      for (Open call : calls) call.then.accept(outcome);
    }

    private void disconnect() {
      Network.Connection old = connection;
      connection = null;
      way = ClientDetours.DIRECT;
      proven = false;
      node = ANY_NODE;
      isAnotherWanted = false;
      pinging = false;
      silentTicks = 0;
      queuedBytes = 0;
      receivedBytes = 0;
      confirmedBytes = sentBytes;
      if (old != null) old.close();
    }

    private void lose(Predicate<Open> which) {
      List<Open> calls = open.values().stream().filter(which).toList();
      if (calls.isEmpty()) return;
      open.values().removeIf(which);
      var lost = new Lost(proven, SILENT);
      for (Open call : calls) call.then.accept(lost);
    }
  }
}
