package blackboard.tools.chaos;

import blackboard.core.mesh.Handshake;
import blackboard.net.Address;
import blackboard.net.Listener;
import blackboard.net.NioNetwork;
import blackboard.wire.Network.Connection;
import blackboard.wire.Network.Receiver;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Loopback proxies, one at each node's advertised address. A cut holds frames back and closes
 * nothing, as a broken cable would. A node's first frame says who is calling; clients count as 0.
 */
final class Switchboard implements AutoCloseable {
  static final int CLIENT = 0;

  /** Which senders cannot reach which receivers. */
  @FunctionalInterface
  interface Cut {
    Cut NONE = (_, _) -> false;

    boolean blocks(int from, int to);
  }

  /** One direction of one connection. */
  private record Flow(int from, int to, Connection in, Connection out, ArrayDeque<byte[]> held) {}

  private final NioNetwork loop =
      NioNetwork.start("switchboard", Optional.empty(), Throwable::printStackTrace);
  private final Map<Connection, Flow> flows = new HashMap<>();
  private Cut cut = Cut.NONE;

  /** Opens a proxy for a node, on a free port, and returns its address. */
  String open(int node, String address) throws IOException {
    Listener listener = loop.bind(new Address("127.0.0.1", 0));
    loop.execute(() -> listener.accept(new Proxy(node, address)));
    return listener.address().toString();
  }

  /** Replaces the cut, and returns once it is in force. */
  void set(Cut next) {
    CompletableFuture.runAsync(
            () -> {
              cut = next;
              List.copyOf(flows.values()).forEach(this::forward);
            },
            loop)
        .join();
  }

  private void forward(Flow flow) {
    boolean blocked = cut.blocks(flow.from, flow.to);
    while (!blocked && !flow.held.isEmpty()) {
      flow.out.send(flow.held.remove());
    }
    flow.in.setReading(!blocked);
  }

  @Override
  public void close() {
    loop.close();
  }

  private final class Proxy implements Receiver {
    private final int node;
    private final String address;

    Proxy(int node, String address) {
      this.node = node;
      this.address = address;
    }

    @Override
    public void frame(Connection from, ByteBuffer frame) {
      Flow flow = flows.get(from);
      if (flow == null) {
        int caller =
            Handshake.isHandshake(frame) && Handshake.read(frame) instanceof Handshake.Hello hello
                ? hello.from().node()
                : CLIENT;
        Connection onward = loop.connect(address, this);
        flow = new Flow(caller, node, from, onward, new ArrayDeque<>());
        flows.put(from, flow);
        flows.put(onward, new Flow(node, caller, onward, from, new ArrayDeque<>()));
      }
      byte[] bytes = new byte[frame.remaining()];
      frame.get(bytes);
      flow.held.add(bytes);
      forward(flow);
    }

    @Override
    public void closed(Connection connection, String reason) {
      Flow flow = flows.remove(connection);
      if (flow != null) {
        flows.remove(flow.out);
        flow.out.close();
      }
    }
  }
}
