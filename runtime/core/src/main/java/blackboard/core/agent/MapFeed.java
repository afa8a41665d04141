package blackboard.core.agent;

import blackboard.core.control.MapHistory;
import blackboard.core.control.Silence;
import blackboard.core.control.Tree;
import blackboard.core.machine.Caller;
import blackboard.wire.Envelope;
import blackboard.wire.codec.Codec;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.ControlReply;
import blackboard.wire.control.ControlRequest;
import blackboard.wire.control.Incarnation;
import blackboard.wire.control.MapDelta;
import blackboard.wire.control.Member;
import blackboard.wire.control.NodeReply;
import blackboard.wire.control.NodeRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * A node's place in the {@link Tree}. It always has one call waiting at its parent, which brings
 * the map's news and shows that it is alive, and it holds its children's calls likewise. When the
 * parent fails it tries the control group, and when that fails too, any other node: the control
 * group may be waiting for this node to hear that it is a voter.
 */
final class MapFeed {
  private static final int ASKED_AT_ONCE = 8;

  /** Longer than it takes to try the parent, the control group and any other node in turn. */
  private static final int MOST_BEATS_WITHOUT_WORD = 12;

  private static final int BEATS_FOR_FIRST_WORD = 10;

  private record Child(Caller caller, long have) {}

  private final int self;
  private final Supplier<Incarnation> incarnation;
  private final Consumer<NodeReply.Verdict> dismissed;
  private final NodeConfig config;
  private final NodeParts parts;
  private final AgentCalls calls;
  private final MapHistory history;
  private final Runnable changed;
  private final Silence silence = new Silence();
  private final List<Child> waiting = new ArrayList<>();

  /** The addresses of nodes that have called since the map last changed, and that it lacks. */
  private final Map<Integer, String> unlistedCallers = new TreeMap<>();

  private int parent;
  private boolean inTouch;
  private boolean missesControl;
  private int beatsWithoutWord;
  private boolean closed;

  /**
   * Makes a feed that has yet to start.
   *
   * @param changed runs after each change of the map, and at the first word from another node
   * @param dismissed hears another node's word that this one is no member
   */
  MapFeed(
      Supplier<Incarnation> incarnation,
      NodeConfig config,
      NodeParts parts,
      AgentCalls calls,
      MapHistory history,
      Runnable changed,
      Consumer<NodeReply.Verdict> dismissed) {
    self = incarnation.get().node();
    this.incarnation = incarnation;
    this.dismissed = dismissed;
    this.config = config;
    this.parts = parts;
    this.calls = calls;
    this.history = history;
    this.changed = changed;
    findPlace();
  }

  void close() {
    closed = true;
  }

  private void findPlace() {
    Tree tree = new Tree(history.map());
    parent = history.map().member(self).map(tree::parent).orElse(Tree.ROOT);
    silence.watch(tree.children(self));
    calls.setUpstream(parent);
  }

  private NodeRequest.Follow request() {
    ClusterMap map = history.map();
    return new NodeRequest.Follow(map.cluster(), incarnation.get(), map.version());
  }

  /** A node that has lost its map does not know where the control group is. */
  void start() {
    if (history.map().version() == 0) {
      askAnyone();
    } else {
      follow();
    }
  }

  private void follow() {
    if (closed) {
      return;
    }
    if (parent == Tree.ROOT) {
      askControl();
    } else {
      calls.node(
          parent,
          request(),
          reply -> {
            calls.setUpstream(reply instanceof NodeReply.Refused ? detour() : parent);
            proceed(reply, this::goRound);
          });
    }
  }

  /**
   * The way to the control group past a silent parent. When a large cluster is overloaded every
   * parent seems silent, so its nodes spread out over those above them.
   */
  private int detour() {
    ClusterMap map = history.map();
    if (!isLarge()) {
      return Tree.ROOT;
    }
    int slot = map.member(self).map(Member::slot).orElse(0);
    List<Member> above =
        map.members().stream().filter(m -> m.up() && m.slot() < slot && m.id() != parent).toList();
    return above.isEmpty() ? Tree.ROOT : above.get(parts.random().nextInt(above.size())).id();
  }

  private boolean isLarge() {
    return config.tuning().isLarge(history.map());
  }

  private void goRound() {
    if (calls.upstream() == Tree.ROOT) {
      askControl();
      return;
    }
    // The leader gets only a sign of life, since it could not send the map to every node.
    var alive = new NodeRequest.Follow(history.map().cluster(), incarnation.get(), Long.MAX_VALUE);
    calls.report(new ControlRequest.Follow(alive), _ -> {});
    calls.node(calls.upstream(), request(), reply -> proceed(reply, this::askAnyone));
  }

  private void askControl() {
    calls.report(
        new ControlRequest.Follow(request()),
        reply -> {
          missesControl = !(reply instanceof ControlReply.Followed);
          if (reply instanceof ControlReply.Followed(NodeReply news)) {
            proceed(news, this::askAnyone);
          } else {
            askAnyone();
          }
        });
  }

  /** Asks several at once, since most of the nodes that an old map or command names may be gone. */
  private void askAnyone() {
    List<String> addresses = new ArrayList<>(config.join());
    List<Member> members = history.map().members();
    // Seeds get half the tries, since they are what an operator gives when addresses have changed.
    if (addresses.isEmpty()
        || (inTouch && isLarge())
        || (members.size() > 1 && parts.random().nextBoolean())) {
      addresses = new ArrayList<>(members.stream().map(Member::address).toList());
    }
    addresses.removeIf(config.address()::equals);
    if (closed || addresses.isEmpty()) {
      rest();
      return;
    }
    Collections.shuffle(addresses, parts.random());
    // A node that has withdrawn wants the map's news too, but must give no sign of life.
    NodeRequest request =
        calls.hasWithdrawn() ? new NodeRequest.GetMap(history.map().version()) : request();
    Set<String> awaited = new HashSet<>();
    for (String address :
        addresses.stream().distinct().limit(isLarge() ? 1 : ASKED_AT_ONCE).toList()) {
      awaited.add(address);
      DirectCall.make(
          parts.network(),
          address,
          new Envelope.ToNode(
              1, history.map().cluster(), Codec.of(NodeRequest.class).encode(request)),
          config.tuning().callMillis(),
          body -> {
            body.map(Codec.of(NodeReply.class)::decode).ifPresent(it -> learnFrom(address, it));
            // The first answer ends the round: waiting on a dead address would make this node
            // silent.
            if (awaited.remove(address) && (body.isPresent() || awaited.isEmpty())) {
              awaited.clear();
              rest();
            }
          });
    }
  }

  ClusterMap map() {
    return history.map();
  }

  /** Asks whoever is at an address for its whole map. */
  void fetchFrom(String address) {
    fetchFrom(address, () -> {});
  }

  private void fetchFrom(String address, Runnable then) {
    getMap(
        address,
        0,
        reply -> {
          reply.ifPresent(it -> learnFrom(address, it));
          then.run();
        });
  }

  /**
   * Runs a job once its map is as new as that of every member that answers, but for some.
   *
   * @param others the addresses of nodes that its map may be too old to list
   */
  void catchUp(List<Integer> excepted, List<String> others, Runnable then) {
    ClusterMap before = map();
    Set<String> addresses = new TreeSet<>(others);
    addresses.addAll(unlistedCallers.values());
    for (Member member : before.members()) {
      if (!excepted.contains(member.id())) {
        addresses.add(member.address());
      }
    }
    addresses.remove(config.address());
    Set<String> awaited = new HashSet<>(addresses);
    awaited.add(config.address());
    Consumer<String> heard =
        address -> {
          if (!awaited.remove(address) || !awaited.isEmpty() || closed) {
            return;
          }
          if (!nodesOf(before).containsAll(nodesOf(map()))) {
            catchUp(excepted, List.of(), then);
          } else {
            then.run();
          }
        };
    for (String address : addresses) {
      Runnable done = () -> heard.accept(address);
      getMap(
          address,
          before.version(),
          reply -> {
            if (reply.filter(MapFeed::hasNews).isPresent()) {
              fetchFrom(address, done);
            } else {
              done.run();
            }
          });
    }
    heard.accept(config.address());
  }

  private static List<Integer> nodesOf(ClusterMap map) {
    return map.members().stream().map(Member::id).toList();
  }

  private static boolean hasNews(NodeReply reply) {
    return reply instanceof NodeReply.Whole
        || (reply instanceof NodeReply.Deltas(List<MapDelta> news) && !news.isEmpty());
  }

  private void getMap(String address, long have, Consumer<Optional<NodeReply>> then) {
    byte[] request = Codec.of(NodeRequest.class).encode(new NodeRequest.GetMap(have));
    DirectCall.make(
        parts.network(),
        address,
        new Envelope.ToNode(1, map().cluster(), request),
        config.tuning().callMillis(),
        body -> then.accept(body.map(Codec.of(NodeReply.class)::decode)));
  }

  /**
   * No hello has shown that a member answers there. It may be a node that was removed, and has gone
   * on to maps of its own, which only a whole one would show.
   */
  private void learnFrom(String address, NodeReply reply) {
    switch (reply) {
      case NodeReply.Deltas _ when hasNews(reply) -> fetchFrom(address);
      case NodeReply.Whole(ClusterMap whole) when !history.mayLeadTo(whole) -> {}
      default -> learn(reply);
    }
  }

  private void rest() {
    parts.network().schedule(config.tuning().beatMillis() / (isLarge() ? 1 : 4), this::follow);
  }

  private void proceed(NodeReply reply, Runnable otherwise) {
    if (reply instanceof NodeReply.Refused && !closed) {
      otherwise.run();
    } else {
      missesControl = false;
      learn(reply);
      follow();
    }
  }

  private void learn(NodeReply reply) {
    if (closed || reply instanceof NodeReply.Refused) {
      return;
    }
    if (reply instanceof NodeReply.Verdict verdict) {
      dismissed.accept(verdict);
      return;
    }
    beatsWithoutWord = 0;
    boolean news = history.learn(reply);
    if (news) {
      unlistedCallers.clear();
      findPlace();
      answerChildren();
    }
    if (news || !inTouch) {
      inTouch = true;
      changed.run();
    }
  }

  void serve(Caller caller, NodeRequest.Follow follow) {
    ClusterMap map = history.map();
    if (map.member(follow.node()).filter(m -> m.address().equals(follow.address())).isPresent()) {
      silence.heard(follow.node());
    } else if (follow.have() > map.version()) {
      unlistedCallers.put(follow.node(), follow.address());
    }
    if (follow.have() < map.version()) {
      answer(new Child(caller, follow.have()));
    } else {
      waiting.add(new Child(caller, follow.have()));
    }
  }

  /** Whether it has only just started, so that the first word from another node may be near. */
  boolean awaitsFirstWord() {
    return !inTouch && beatsWithoutWord <= BEATS_FOR_FIRST_WORD;
  }

  /** Whether it has had to ask the control group itself, and got no answer the last time. */
  boolean missesControl() {
    return missesControl;
  }

  /** Why the node's map may be far behind, if so. */
  Optional<String> problem() {
    return inTouch && beatsWithoutWord <= MOST_BEATS_WITHOUT_WORD
        ? Optional.empty()
        : Optional.of(
            "it has had no news of the cluster " + (inTouch ? "lately" : "since it started"));
  }

  void beat() {
    beatsWithoutWord++;
    answerChildren();
    List<Integer> silent = silence.beat(config.tuning().silentBeats(history.map()));
    if (!silent.isEmpty()) {
      calls.report(new ControlRequest.Suspect(silent), _ -> {});
    }
  }

  private void answerChildren() {
    waiting.forEach(this::answer);
    waiting.clear();
  }

  private void answer(Child child) {
    child.caller().answer(Codec.of(NodeReply.class).encode(history.since(child.have())));
  }
}
