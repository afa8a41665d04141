package blackboard.core.control;

import blackboard.core.Node;
import blackboard.core.log.Identity;
import blackboard.core.log.Storage;
import blackboard.wire.Envelope;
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
import java.util.function.Consumer;

/**
 * Finds out who a starting node is, and gets it a first map. Only an explicit first start makes a
 * cluster: any other empty data folder waits, however long, for a node that has one.
 */
public final class Enrolment {
  private static final long RETRY_MILLIS = 200;

  /** After this many failures to join, the control group may be waiting for this very node. */
  private static final int PATIENT_REFUSALS = 2;

  private final Node.Config config;
  private final Node.Parts parts;
  private final Storage storage;
  private final BiConsumer<Integer, ClusterMap> then;
  private final int firstSeed;
  private int attempts;
  private int refusals;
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
    firstSeed = parts.random().nextInt(1 + config.join().size());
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
    String seed = seeds.get((firstSeed + attempts++) % seeds.size());
    ask(
        seed,
        new NodeRequest.GetMap(0),
        reply -> {
          if (reply.orElse(null) instanceof NodeReply.Whole(ClusterMap map)) {
            consider(seed, map);
          } else {
            retry("waiting for an answer from " + String.join(", ", seeds));
          }
        });
  }

  /** A member that has lost its data takes its place again without a majority. */
  private void consider(String seed, ClusterMap map) {
    Optional<Member> self =
        map.members().stream()
            .filter(member -> member.address().equals(config.address()))
            .filter(member ->
                config.id() == 0 ? refusals >= PATIENT_REFUSALS : config.id() == member.id())
            .findFirst();
    if (self.isPresent()) {
      adopt(self.get().id(), map);
      return;
    }
    var join = new ControlRequest.Join(0, config.id(), profile(config, storage), map.version());
    ask(
        seed,
        new NodeRequest.Forward(0, join),
        reply -> {
          switch (reply.orElse(null)) {
            case NodeReply.Forwarded(ControlReply.Joined(int id, ClusterMap current)) ->
                adopt(id, current);
            case NodeReply.Forwarded(ControlReply.Refused refused) -> {
              refusals++;
              retry(refused.message());
            }
            case null, default -> retry(seed + " has stopped answering");
          }
        });
  }

  private void ask(String seed, NodeRequest request, Consumer<Optional<NodeReply>> then) {
    DirectCall.make(
        parts.network(),
        seed,
        new Envelope.ToNode(1, Codec.of(NodeRequest.class).encode(request)),
        2 * config.tuning().callMillis(),
        body -> {
          if (!closed) {
            then.accept(body.map(Codec.of(NodeReply.class)::decode));
          }
        });
  }

  private void retry(String why) {
    // In a new cluster most seeds are themselves just starting.
    if (attempts > seeds().size() && !why.equals(lastWait)) {
      lastWait = why;
      parts.events().log("cannot join yet: " + why);
    }
    parts.network().schedule(Math.min(RETRY_MILLIS, 5L * attempts), this::askSeed);
  }

  /** The map goes first, so that a folder with an identity also knows whom to call. */
  private void adopt(int id, ClusterMap map) {
    SavedMap.write(
        storage,
        map,
        () -> {
          storage.setIdentity(new Identity(map.cluster(), id));
          storage.sync(() -> then.accept(id, map));
        });
  }
}
