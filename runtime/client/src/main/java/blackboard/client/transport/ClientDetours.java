package blackboard.client.transport;

import blackboard.wire.Envelope;
import blackboard.wire.Network;
import blackboard.wire.codec.Codec;
import blackboard.wire.codec.MalformedException;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.Member;
import blackboard.wire.control.NodeReply;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds a way to a node that this client cannot reach, through another node that can, and through a
 * second if that one is out of reach too. A way is a connection of its own which the node in
 * between passes on, so calls, pushes and back-pressure need to know nothing of it. On the loop
 * thread.
 *
 * <p>A node that pushes back is silent too, yet answers a new connection's first ping. So a search
 * first tries the present way afresh, and goes no further if that answers. The answer says whether
 * the node is pushing back. If it is not, the old connection is dead, and the new one takes its
 * place.
 */
final class ClientDetours {
  /** The way that leads through no other node. Any other is named by that node's id. */
  static final int DIRECT = 0;

  /** How long the present way has to itself, and by how much another must beat it. */
  private static final int HEAD_START_TICKS = 3;

  private static final int MARGIN_TICKS = 2;

  /** A way costs two handshakes in turn, and on a busy machine one can take a second. */
  private static final int PATIENCE_TICKS = 80;

  /** How long a call that only this node can answer waits for a way. */
  private static final int WAIT_TICKS = 20;

  private static final int SHORTEST_REST_TICKS = 5;
  private static final int LONGEST_REST_TICKS = 40;

  /** However many nodes fall silent at once, the others are not swamped with handshakes. */
  private static final int MOST_SCOUTS = 64;

  private static final Codec<Envelope> ENVELOPES = Codec.of(Envelope.class);
  private static final byte[] STRANGER = ENVELOPES.encode(new Envelope.Stranger());

  /** The link to one node. */
  interface Traveller extends Network.Receiver {
    String address();

    int way();

    /** Whether it has a connection that has been answered. */
    boolean isOpen();

    /** Whether a slow way could explain its silence, since its ping waits behind much else. */
    boolean mayStillBeSending();

    /** Takes over a connection that has just answered a ping. */
    void adopt(Network.Connection connection, int way);
  }

  private final Network network;
  private final LongSupplier tickMillis;
  private final Supplier<byte[]> ping;
  private final Function<String, Optional<Integer>> workingWay;
  private @Nullable ClusterMap map;
  private int lastWay = DIRECT;
  private int scoutCount;

  /**
   * Makes the searches of one client.
   *
   * @param workingWay the way by which the node at an address answers, as far as is known
   */
  ClientDetours(
      Network network,
      LongSupplier tickMillis,
      Supplier<byte[]> ping,
      Function<String, Optional<Integer>> workingWay) {
    this.network = network;
    this.tickMillis = tickMillis;
    this.ping = ping;
    this.workingWay = workingWay;
  }

  void learn(ClusterMap newer) {
    map = newer;
  }

  /** Ends a link's detour if its node answers directly again. */
  void tryDirect(Traveller link) {
    new Scout(
            link,
            DIRECT,
            scout -> {
              if (scout.answered && link.way() != DIRECT) scout.giveConnectionToLink();
              scout.close();
            })
        .start();
  }

  /** It must be told for as long as the link is silent and wanted. */
  Search search(Traveller link) {
    return new Search(link);
  }

  private Optional<Member> member(int node) {
    return map == null ? Optional.empty() : map.member(node);
  }

  private Optional<Integer> wayTo(int node) {
    return member(node).map(Member::address).flatMap(workingWay);
  }

  /** Whether a node answers directly, or through one that does. */
  private boolean canHelp(int node) {
    return wayTo(node)
        .filter(way -> way == DIRECT || wayTo(way).equals(Optional.of(DIRECT)))
        .isPresent();
  }

  /** A node that the control group has given up is not looked for. */
  private Optional<Member> soughtAt(String address) {
    if (map == null) return Optional.empty();
    return map.members().stream()
        .filter(member -> member.up() && member.address().equals(address))
        .findFirst();
  }

  /** A node of 0.4.0 does not say. */
  private static boolean saysItReadsAll(ByteBuffer frame) {
    try {
      return ENVELOPES.decode(frame) instanceof Envelope.Answer answer
          && Codec.of(NodeReply.class).decode(answer.body()) instanceof NodeReply.Echoed echo
          && !echo.pushesBack();
    } catch (MalformedException _) {
      return false;
    }
  }

  /** Passes over all the ways to one node, with longer and longer rests between. */
  final class Search {
    private final Traveller link;
    private final ArrayDeque<Integer> untried = new ArrayDeque<>();
    private final List<Scout> scouts = new ArrayList<>();
    private final List<Runnable> waiters = new ArrayList<>();
    private @Nullable Scout present;
    private @Nullable Scout found;
    private boolean passing;
    private boolean ticking;
    private boolean over;
    private int passTicks;
    private int foundTicks;
    private int restTicks;
    private long restEndNanos = network.nanos();

    private Search(Traveller link) {
      this.link = link;
    }

    /** Begins a pass, unless one is under way or has only just failed. */
    void want() {
      if (passing || over || network.nanos() - restEndNanos < 0) return;
      passing = true;
      passTicks = 0;
      keepTicking();
    }

    /** Runs a job once the pass that is under way has ended, or has had its fair time. */
    void afterPass(Runnable job) {
      if (passing && passTicks < WAIT_TICKS) {
        waiters.add(job);
      } else {
        network.execute(job);
      }
    }

    void end() {
      over = true;
      endPass();
    }

    private void keepTicking() {
      if (ticking) return;
      ticking = true;
      network.schedule(tickMillis.getAsLong(), this::tick);
    }

    private void tick() {
      ticking = false;
      if (!passing) return;
      keepTicking();
      if (passTicks++ == 0) listWays();
      if (passTicks == WAIT_TICKS) releaseWaiters();
      if (found != null) {
        if (++foundTicks >= MARGIN_TICKS) take(found);
      } else if (present == null || present.closed || passTicks > HEAD_START_TICKS) {
        sendScout();
      }
    }

    private void listWays() {
      Member sought = soughtAt(link.address()).orElse(null);
      if (sought == null || map == null) return;
      List<Member> others = new ArrayList<>(map.members());
      Collections.rotate(others, -others.indexOf(sought));
      others.removeIf(other -> other.id() == sought.id() || !other.up());
      Set<Integer> ways = new LinkedHashSet<>(List.of(link.way(), DIRECT));
      others.forEach(other -> ways.add(other.id()));
      untried.addAll(ways);
    }

    /** A node that is silent itself is passed over for as long as the others may still answer. */
    private void sendScout() {
      Optional<Integer> way =
          present == null
              ? untried.stream().findFirst()
              : untried.stream()
                  .filter(each -> each == DIRECT || canHelp(each))
                  .min(Comparator.comparing(each -> each != DIRECT && each != lastWay));
      if (way.isEmpty()) {
        if (scouts.stream().allMatch(scout -> scout.closed)) endPass();
        return;
      }
      if (scoutCount >= MOST_SCOUTS && way.get() != lastWay) return;
      untried.remove(way.get());
      var scout = new Scout(link, way.get(), this::heard);
      if (present == null) present = scout;
      scouts.add(scout);
      scout.start();
    }

    private void heard(Scout scout) {
      if (scout.closed) {
        if (scout.equals(found)) found = null;
      } else if (scout.equals(present) && !link.isOpen()) {
        take(scout);
      } else if (scout.equals(present) && (!scout.isReadingAll || link.mayStillBeSending())) {
        endPass();
      } else if (found == null || scout.equals(present)) {
        found = scout;
        foundTicks = 0;
      }
    }

    private void take(Scout scout) {
      if (scout.way != DIRECT) lastWay = scout.way;
      scout.giveConnectionToLink();
      end();
    }

    private void endPass() {
      passing = false;
      if (present != null) {
        restTicks = Math.clamp(2L * restTicks, SHORTEST_REST_TICKS, LONGEST_REST_TICKS);
        restEndNanos = network.nanos() + restTicks * tickMillis.getAsLong() * 1_000_000;
      }
      scouts.forEach(Scout::close);
      scouts.clear();
      untried.clear();
      present = null;
      found = null;
      releaseWaiters();
    }

    private void releaseWaiters() {
      waiters.forEach(network::execute);
      waiters.clear();
    }
  }

  /** A connection that carries one ping, and is then closed or handed to the link. */
  private final class Scout implements Network.Receiver {
    private final Traveller link;
    private final int way;
    private final Consumer<Scout> news;
    private Network.@Nullable Connection connection;
    private boolean isReadingAll;
    private boolean answered;
    private boolean closed;
    private boolean adopted;

    Scout(Traveller link, int way, Consumer<Scout> news) {
      this.link = link;
      this.way = way;
      this.news = news;
    }

    void start() {
      scoutCount++;
      if (way == DIRECT) {
        connection = network.connect(link.address(), this);
      } else {
        Optional<Member> between = member(way);
        Optional<Member> sought = soughtAt(link.address());
        if (map == null || between.isEmpty() || sought.isEmpty()) {
          close();
          return;
        }
        Optional<Member> nearer = wayTo(way).flatMap(ClientDetours.this::member);
        connection = network.connect(nearer.orElseGet(between::get).address(), this);
        if (nearer.isPresent())
          connection.send(ENVELOPES.encode(new Envelope.Onward(map.cluster(), way)));
        connection.send(ENVELOPES.encode(new Envelope.Onward(map.cluster(), sought.get().id())));
      }
      connection.discardOnClose();
      connection.send(ping.get());
      network.schedule(
          PATIENCE_TICKS * tickMillis.getAsLong(),
          () -> {
            if (!answered) fail();
          });
    }

    @Override
    public void frame(Network.Connection from, ByteBuffer frame) {
      if (adopted) {
        link.frame(from, frame);
      } else if (frame.equals(ByteBuffer.wrap(STRANGER))) {
        fail();
      } else if (!closed && !answered) {
        answered = true;
        isReadingAll = saysItReadsAll(frame);
        news.accept(this);
      }
    }

    @Override
    public void closed(Network.Connection broken, String reason) {
      if (adopted) {
        link.closed(broken, reason);
      } else {
        fail();
      }
    }

    private void fail() {
      if (closed) return;
      answered = false;
      close();
      news.accept(this);
    }

    void giveConnectionToLink() {
      Network.Connection open = connection;
      connection = null;
      close();
      adopted = true;
      if (open != null) link.adopt(open, way);
    }

    void close() {
      if (closed) return;
      closed = true;
      scoutCount--;
      if (connection != null) connection.close();
    }
  }
}
