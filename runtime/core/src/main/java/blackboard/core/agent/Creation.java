package blackboard.core.agent;

import blackboard.wire.Network;
import blackboard.wire.control.CreationRequest;
import blackboard.wire.control.NodeReply;
import blackboard.wire.control.NodeRequest;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Makes a cluster of nodes that all have the same {@code --join} addresses, the <i>founders</i>. No
 * node can tell its first start from one on an emptied disk, so only an operator's request begins
 * this. The first founder carries it out, and only if no founder knows of a cluster.
 */
public final class Creation {
  /** In this time the members of an earlier cluster dial the founders, if they can. */
  private static final long LISTEN_MILLIS = 2000;

  static final NodeReply KNOWS_A_CLUSTER =
      new NodeReply.Refused("it belongs to a cluster, or has heard from one since it started");

  interface Calls {
    void ask(String address, NodeRequest request, Consumer<Optional<NodeReply>> then);
  }

  private final String address;
  private final NodeReply.Waiting self;
  private final Network network;
  private final Calls calls;
  private final Runnable create;
  private boolean knowsACluster;
  private int answers;

  Creation(NodeConfig config, NodeParts parts, Calls calls, Runnable create) {
    this.calls = calls;
    this.create = create;
    address = config.address();
    network = parts.network();
    self =
        new NodeReply.Waiting(
            parts.storage().bootId(), config.join().stream().distinct().sorted().toList());
  }

  /** From now on this process takes part in no creation. */
  void noteCluster() {
    knowsACluster = true;
  }

  /** How often it has said that it knows of no cluster. */
  int answers() {
    return answers;
  }

  String advice() {
    return knowsACluster ? "" : "; if there is no cluster yet, run 'blackboard cluster create'";
  }

  NodeReply waiting() {
    if (knowsACluster) {
      return KNOWS_A_CLUSTER;
    }
    answers++;
    return self;
  }

  /**
   * It asks everyone twice. A cluster could pass from one founder to another between their first
   * answers, but not if each still says the same afterwards.
   */
  void create(NodeRequest.Create request, Consumer<NodeReply> answer) {
    if (request.bootId() != self.bootId()) {
      answer.accept(new NodeReply.Refused("it has restarted meanwhile"));
    } else if (self.founders().indexOf(address) != 0) {
      answer.accept(
          new NodeReply.Refused("--join must name it as it advertises itself, " + address));
    } else {
      Consumer<List<Long>> confirm =
          before -> canvass(List.of(), answer, after -> answer.accept(decide(before, after)));
      canvass(List.of(), answer, ids -> network.schedule(LISTEN_MILLIS, () -> confirm.accept(ids)));
    }
  }

  /** Adds the boot ids of the founders that have yet to be asked, or refuses the request. */
  private void canvass(List<Long> bootIds, Consumer<NodeReply> answer, Consumer<List<Long>> then) {
    if (1 + bootIds.size() == self.founders().size()) {
      then.accept(bootIds);
      return;
    }
    String next = self.founders().get(1 + bootIds.size());
    calls.ask(
        next,
        new NodeRequest.GetWaiting(),
        reply -> {
          if (reply.orElse(null) instanceof NodeReply.Waiting(long bootId, List<String> founders)
              && founders.equals(self.founders())) {
            canvass(Stream.concat(bootIds.stream(), Stream.of(bootId)).toList(), answer, then);
          } else {
            answer.accept(new NodeReply.Refused(CreationRequest.objection(next, reply)));
          }
        });
  }

  private NodeReply decide(List<Long> before, List<Long> after) {
    if (knowsACluster) {
      return KNOWS_A_CLUSTER;
    } else if (!before.equals(after)) {
      return new NodeReply.Refused("another node has restarted meanwhile");
    }
    noteCluster();
    create.run();
    return new NodeReply.Noted();
  }
}
