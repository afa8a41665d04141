package blackboard.core;

import blackboard.core.control.Agent;
import blackboard.core.control.Dismissal;
import blackboard.core.control.Enrolment;
import blackboard.core.control.Tuning;
import blackboard.core.host.Handshake;
import blackboard.core.host.Limits;
import blackboard.core.log.Storage;
import blackboard.core.machine.Machine;
import blackboard.program.Layout;
import blackboard.program.Schema;
import blackboard.wire.Envelope;
import blackboard.wire.Group;
import blackboard.wire.Network;
import blackboard.wire.codec.Codec;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.Incarnation;
import blackboard.wire.control.NodeReply;
import blackboard.wire.control.NodeRequest;
import blackboard.wire.control.NodeStatus;
import blackboard.wire.memory.Account;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One node, put together from the parts that a real process or the simulator hands in. It first
 * finds out who it is: from its data folder, by creating a cluster, or by joining one. Only the
 * loop thread may use it.
 */
public final class Node implements Network.Receiver, AutoCloseable {
  /**
   * What an operator chooses.
   *
   * @param id 0 to take the data folder's, or else to be given one
   * @param create whether an empty data folder starts a new cluster
   * @param join addresses of other nodes, for an empty data folder or when all known ones fail
   * @param address where others reach this node, as {@code host:port}
   * @param http the URL of its HTTP service, or empty
   * @param queueBytes what one partition may keep queued, for each purpose
   * @param oldVersionBytes what all partitions together may hold for readers who might come
   */
  public record Config(
      int id,
      boolean create,
      List<String> join,
      String address,
      String http,
      String host,
      String zone,
      int cores,
      long queueBytes,
      long oldVersionBytes,
      Limits limits,
      Tuning tuning) {}

  /**
   * What the node runs on.
   *
   * @param background loads programs and reads checkpoints
   * @param loader turns a jar and its space's layout into a program, as {@code Programs::load} does
   * @param wrap gives the machine that really runs in place of each one that the node makes
   * @param memory the account that all of the node charges
   * @param heapFull why the heap is full though the account is not, if so; any thread may call it
   * @param cpuNanos the processor time that the whole process has used
   */
  public record Parts(
      Network network,
      Storage storage,
      Executor workers,
      Executor readers,
      Executor background,
      RandomGenerator random,
      BiFunction<byte[], Layout, Schema> loader,
      BiFunction<Group, Machine, Machine> wrap,
      Account memory,
      Supplier<Optional<String>> heapFull,
      LongSupplier cpuNanos,
      Events events) {
    /** Why the disk or the heap has no room for more tuples, if so. Any thread may ask. */
    public Optional<String> full() {
      Optional<String> disk = storage.full();
      return disk.isPresent() ? disk : heapFull.get();
    }
  }

  /** What the process around a node hears, on the loop thread. */
  public interface Events {
    /** The node knows its id and answers calls. */
    void serving(int id);

    /** The node has been drained or removed, and is no longer a member. It should stop. */
    void left();

    /** The cluster has gone on without the node, which now joins it as a new one. */
    default void departed(int oldId) {
      log("node " + oldId + " is no longer a member, so this machine joins as a new node");
    }

    /** The node cannot go on, for a reason in words for a user. It should stop. */
    void failed(String message);

    /** Something that an operator may want in the node's log. */
    void log(String message);
  }

  private final Config config;
  private final Parts parts;
  private final Enrolment enrolment;
  private volatile @Nullable Agent agent;
  private boolean closed;

  /** Makes a node, which starts on the loop's next turn. */
  public Node(Config config, Parts parts) {
    this.config = config;
    this.parts = parts;
    enrolment = new Enrolment(config, parts, this::serve);
    parts.network().execute(enrolment::start);
  }

  private void serve(Incarnation self, ClusterMap map) {
    if (!closed) {
      agent = new Agent(self, map, config, parts, this::dismissed);
      agent.start();
      parts.events().serving(self.node());
    }
  }

  private void dismissed(Dismissal news) {
    agent = null;
    enrolment.dismissed(news);
  }

  /** The node's copy of the map, once it has one. Any thread may ask. */
  public Optional<ClusterMap> map() {
    return Optional.ofNullable(agent).map(Agent::map).filter(map -> map.version() > 0);
  }

  /** What the node sees, once it serves. */
  public Optional<NodeStatus> status() {
    return Optional.ofNullable(agent).map(Agent::status);
  }

  @Override
  public void frame(Network.Connection from, ByteBuffer frame) {
    if (agent != null) {
      agent.host().frame(from, frame);
    } else if (!Handshake.isHandshake(frame)
        && Codec.of(Envelope.class).decode(frame)
            instanceof Envelope.ToNode(long call, byte[] body)) {
      enrolment
          .answer(Codec.of(NodeRequest.class).decodeAtMost(Envelope.MAX_ITEMS, body))
          .map(reply -> new Envelope.Answer(call, Codec.of(NodeReply.class).encode(reply)))
          .ifPresentOrElse(
              answer -> from.send(Codec.of(Envelope.class).encode(answer)), from::close);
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

  /** Stops the node's own work. The storage and the network are their owner's to close. */
  @Override
  public void close() {
    closed = true;
    enrolment.close();
    if (agent != null) {
      agent.close();
    }
  }
}
