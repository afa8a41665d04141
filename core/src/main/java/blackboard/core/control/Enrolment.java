package blackboard.core.control;

import blackboard.core.Node;
import blackboard.core.log.Identity;
import blackboard.core.log.Storage;
import blackboard.wire.Envelope;
import blackboard.wire.Group;
import blackboard.wire.codec.Codec;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.ControlReply;
import blackboard.wire.control.ControlRequest;
import blackboard.wire.control.Member;
import blackboard.wire.control.NodeReply;
import blackboard.wire.control.NodeRequest;
import blackboard.wire.control.Placement;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;

/**
 * Finds out who a starting node is, and gets it a first map. Only an explicit first start makes a
 * cluster: any other empty data folder waits, however long, for a node that has one.
 */
public final class Enrolment {
  private static final long RETRY_MILLIS = 200;

  /** After this many rounds with no leader, the control group may be waiting for this very node. */
  private static final int PATIENT_ROUNDS = 5;

  private final Node.Config config;
  private final Node.Parts parts;
  private final Storage storage;
  private final BiConsumer<Integer, ClusterMap> then;
  private int attempts;
  private int leaderlessRounds;
  private String lastWait = "";
  private boolean closed;

  /**
   * Prepares to enrol a node.
   *
   * @param then gets the node's id and map, once both are on disk
   */
  public Enrolment(Node.Config config, Node.Parts parts, BiConsumer<Integer, ClusterMap> then) {
    this.config = config;
    this.parts = parts;
    this.then = then;
    storage = parts.storage();
  }

  static Member.Profile profile(Node.Config config, Storage storage) {
    return new Member.Profile(
        config.address(),
        config.http(),
        config.host(),
        config.zone(),
        config.cores(),
        storage.bootId());
  }

  public void start() {
    Identity identity = storage.identity().orElse(null);
    Optional<ClusterMap> saved = SavedMap.read(storage);
    if (identity != null && config.id() != 0 && config.id() != identity.node()) {
      parts
          .events()
          .failed(
              "the data folder is node %d's, not node %d's; check --data and --id"
                  .formatted(identity.node(), config.id()));
    } else if (identity != null) {
      then.accept(
          identity.node(),
          saved
              .filter(map -> map.cluster() == identity.cluster())
              .orElseGet(() -> alone(identity.cluster(), 0, identity.node(), List.of())));
    } else if (config.create() && saved.filter(map -> map.version() > 1).isEmpty()) {
      int id = Math.max(1, config.id());
      long cluster = parts.random().nextLong() | 1;
      adopt(id, alone(cluster, 1, id, List.of(new Placement.Founder(id, storage.bootId()))));
    } else if (seeds().isEmpty()) {
      parts
          .events()
          .failed(
              "the data folder belongs to no cluster; start with --join ADDRESS to join one, or with"
                  + " --create for the first start of a new one");
    } else {
      askSeed();
    }
  }

  public void close() {
    closed = true;
  }

  /** A map of this node alone. Version 0 stands in for one that was lost, and is never acted on. */
  private ClusterMap alone(long cluster, long version, int id, List<Placement.Founder> founders) {
    var self = new Member(id, profile(config, storage), 1, true, false);
    var control = new Placement(1, List.of(id), List.of(), 0, founders);
    return new ClusterMap(cluster, version, 0, List.of(self), control, List.of(), 0);
  }

  private List<String> seeds() {
    return config.join().stream().filter(seed -> !seed.equals(config.address())).toList();
  }

  private void askSeed() {
    List<String> seeds = seeds();
    byte[] request = Codec.of(NodeRequest.class).encode(new NodeRequest.GetMap(0));
    DirectCall.make(
        parts.network(),
        seeds.get(attempts++ % seeds.size()),
        new Envelope.ToNode(1, request),
        config.tuning().callMillis(),
        body -> {
          if (body.map(Codec.of(NodeReply.class)::decode).orElse(null)
              instanceof NodeReply.Whole(ClusterMap map)) {
            consider(map);
          } else {
            retry("waiting for an answer from " + String.join(", ", seeds));
          }
        });
  }

  /** A member that has lost its data takes its place again without a majority. */
  private void consider(ClusterMap map) {
    Optional<Member> self =
        map.members().stream()
            .filter(member -> member.address().equals(config.address()))
            .filter(member ->
                config.id() == 0 ? leaderlessRounds >= PATIENT_ROUNDS : config.id() == member.id())
            .findFirst();
    if (self.isPresent()) {
      adopt(self.get().id(), map);
    } else {
      askControl(map, 0);
    }
  }

  private void askControl(ClusterMap map, int index) {
    List<Integer> holders = map.control().holders();
    if (index == holders.size()) {
      leaderlessRounds++;
      retry("waiting for the control group to have a leader");
      return;
    }
    var join = new ControlRequest.Join(0, config.id(), profile(config, storage));
    DirectCall.make(
        parts.network(),
        map.member(holders.get(index)).orElseThrow().address(),
        new Envelope.ToLeader(1, Group.CONTROL, Codec.of(ControlRequest.class).encode(join)),
        2 * config.tuning().callMillis(),
        body -> {
          ControlReply reply = body.map(Codec.of(ControlReply.class)::decode).orElse(null);
          if (reply instanceof ControlReply.Joined(int id, ClusterMap current)) {
            adopt(id, current);
          } else if (reply instanceof ControlReply.Refused refused) {
            retry(refused.message());
          } else if (!closed) {
            askControl(map, index + 1);
          }
        });
  }

  private void retry(String why) {
    if (closed) {
      return;
    }
    if (!why.equals(lastWait)) {
      lastWait = why;
      parts.events().log("cannot join yet: " + why);
    }
    // Quick at first, because the nodes of a new cluster start together.
    parts.network().schedule(Math.min(RETRY_MILLIS, 20L * attempts), this::askSeed);
  }

  /** The map goes first, so that a folder with an identity also knows whom to call. */
  private void adopt(int id, ClusterMap map) {
    if (closed) {
      return;
    }
    SavedMap.write(
        storage,
        map,
        () -> {
          storage.setIdentity(new Identity(map.cluster(), id));
          storage.sync(() -> then.accept(id, map));
        });
  }
}
