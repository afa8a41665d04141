package blackboard.core;

import blackboard.core.agent.Agent;
import blackboard.core.agent.Dismissal;
import blackboard.core.agent.Enrolment;
import blackboard.core.agent.Lineage;
import blackboard.core.agent.NodeConfig;
import blackboard.core.agent.NodeParts;
import blackboard.core.agent.Readings;
import blackboard.core.agent.Redemption;
import blackboard.core.agent.SavedPins;
import blackboard.core.mesh.Handshake;
import blackboard.wire.Envelope;
import blackboard.wire.Network;
import blackboard.wire.access.Grant;
import blackboard.wire.access.Grants;
import blackboard.wire.codec.Codec;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.Incarnation;
import blackboard.wire.control.NodeReply;
import blackboard.wire.control.NodeReply.Diagnosis;
import blackboard.wire.control.NodeRequest;
import blackboard.wire.control.NodeStatus;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One node, put together from the parts that a real process or the simulator hands in. It first
 * finds out who it is: from its data folder, by creating a cluster, or by joining one. Only the
 * loop thread may use it.
 */
public final class Node implements Network.Receiver, AutoCloseable {
  private final NodeConfig config;
  private final NodeParts parts;
  private final Enrolment enrolment;
  private final Lineage lineage;
  private final SavedPins savedPins;
  private final Redemption redemption;
  private volatile @Nullable Agent agent;
  private boolean closed;

  /** Makes a node, which starts on the loop's next turn. */
  public Node(NodeConfig config, NodeParts parts) {
    this.config = config;
    this.parts = parts;
    enrolment = new Enrolment(config, parts, this::serve);
    lineage = new Lineage(parts.storage());
    savedPins = new SavedPins(parts.storage());
    redemption = new Redemption(parts, lineage, () -> Optional.ofNullable(agent));
    parts.network().execute(() -> redemption.start(enrolment::start));
  }

  private void serve(Incarnation self, ClusterMap map) {
    if (!closed) {
      lineage.doubtIfMayHaveMoved(map, config);
      agent = new Agent(self, map, config, parts, lineage, savedPins, this::dismissed);
      agent.start();
      parts.events().serving(self.node());
    }
  }

  private void dismissed(Dismissal news) {
    Incarnation last = Objects.requireNonNull(agent).incarnation();
    agent = null;
    parts.events().grants(Grants.UNKNOWN);
    enrolment.dismissed(last, news);
  }

  /** The node's copy of the map, once it has one. Any thread may ask. */
  public Optional<ClusterMap> map() {
    return Optional.ofNullable(agent).map(Agent::map).filter(map -> map.version() > 0);
  }

  /** What the node sees, once it serves. */
  public Optional<NodeStatus> status() {
    return Optional.ofNullable(agent).map(Agent::status);
  }

  /** Its status, with what it sees of links and runs. */
  public Optional<Diagnosis> diagnosis() {
    return Optional.ofNullable(agent).map(Agent::diagnosis);
  }

  /** What it measures for its metrics, once it serves. */
  public Optional<Readings> readings() {
    return Optional.ofNullable(agent).map(Agent::readings);
  }

  /** How long it is until the next timer or lease of a space is due on this node. */
  public Optional<Long> millisToNextTimer(int space) {
    return Optional.ofNullable(agent).flatMap(it -> it.millisToNextTimer(space));
  }

  @Override
  public boolean acceptsTokens() {
    return true;
  }

  @Override
  public void frame(Network.Connection from, ByteBuffer frame) {
    if (agent != null) {
      agent.host().frame(from, frame);
    } else if (from.isMember() && Handshake.isHandshake(frame)) {
      enrolment.noteMemberCalled();
      from.close();
    } else if (from.isMember()
        && Codec.of(Envelope.class).decode(frame)
            instanceof Envelope.ToNode(long call, long _, byte[] body)) {
      NodeRequest request = Codec.of(NodeRequest.class).decodeAtMost(Envelope.MAX_ITEMS, body);
      if (request instanceof NodeRequest.Create) {
        parts
            .events()
            .log(
                "audit: %s at %s asks to create the cluster".formatted(Grant.OWNER.holder(), from));
      }
      enrolment.answer(
          request,
          given ->
              given
                  .map(reply -> new Envelope.Answer(call, Codec.of(NodeReply.class).encode(reply)))
                  .ifPresentOrElse(
                      answer -> from.send(Codec.of(Envelope.class).encode(answer)), from::close));
    } else {
      from.close();
    }
  }

  @Override
  public void skipped(Network.Connection from, ByteBuffer head, int bytes, int mostBytes) {
    if (agent != null) {
      agent.host().skipped(from, head, bytes, mostBytes);
    } else {
      from.close();
    }
  }

  @Override
  public void closed(Network.Connection connection, String reason) {
    if (agent != null) {
      agent.host().closed(connection, reason);
    }
  }

  /**
   * Hands over what the node leads, so that its stop costs no election, and prepares the proof that
   * its folder is the latest. The node may serve no more afterwards.
   *
   * @param losesWitness whether the witness is known not to last until the next start
   */
  public void prepareToStop(boolean losesWitness, Runnable done) {
    if (agent == null || closed) {
      done.run();
    } else {
      agent.prepareToStop(losesWitness, done);
    }
  }

  /** Stops the node's own work. The storage and the network are their owner's to close. */
  @Override
  public void close() {
    closed = true;
    enrolment.close();
    redemption.close();
    if (agent != null) {
      agent.close();
    }
  }
}
