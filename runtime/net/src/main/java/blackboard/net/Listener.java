package blackboard.net;

import blackboard.wire.Network;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.SelectionKey;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.channels.UnsupportedAddressTypeException;
import java.util.function.Consumer;

/** A bound port. Connections wait in the operating system's queue until {@link #accept}. */
public final class Listener implements AutoCloseable {
  private static final int BACKLOG = 4096;
  private static final long PAUSE_MILLIS = 100;

  private final NioNetwork network;
  private final ServerSocketChannel socket;
  private final Address address;

  Listener(NioNetwork network, Address wanted, InetSocketAddress resolved) throws IOException {
    this.network = network;
    this.socket = ServerSocketChannel.open();
    try {
      socket.setOption(StandardSocketOptions.SO_REUSEADDR, true);
      socket.bind(resolved, BACKLOG).configureBlocking(false);
    } catch (IOException e) {
      socket.close();
      throw new IOException("cannot listen on " + wanted + ": " + e.getMessage(), e);
    } catch (UnsupportedAddressTypeException e) {
      socket.close();
      throw new IOException("cannot listen on " + wanted + ": this machine has no IPv6", e);
    }
    this.address = new Address(wanted.host(), socket.socket().getLocalPort());
  }

  /** The address asked for, with the port that was chosen if it was 0. */
  public Address address() {
    return address;
  }

  /** Starts to hand connections' frames to a receiver. Call it on the loop thread. */
  public void accept(Network.Receiver receiver) {
    accept(receiver, _ -> {});
  }

  /** The same, with a log that hears when the port is full. */
  public void accept(Network.Receiver receiver, Consumer<String> log) {
    accept(receiver, new Callers(network, count -> Descriptors.areUsedUp(count, 1), log));
  }

  void accept(Network.Receiver receiver, Callers callers) {
    try {
      SelectionKey key = network.register(socket, SelectionKey.OP_ACCEPT);
      key.attach((Runnable) () -> acceptWaiting(key, receiver, callers));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    network.close(socket);
  }

  private void acceptWaiting(SelectionKey key, Network.Receiver receiver, Callers callers) {
    try {
      while (network.mayGreet()) {
        if (!callers.makeRoom()) {
          pause(key);
          return;
        }
        SocketChannel next = socket.accept();
        if (next == null) return;
        String peer = String.valueOf(next.socket().getRemoteSocketAddress());
        new NioConnection(network, receiver, peer).accept(next, callers);
      }
    } catch (IOException _) {
      // Most likely there are too many open files, and trying again at once would spin.
      pause(key);
    }
  }

  private void pause(SelectionKey key) {
    network.setInterest(key, 0);
    network.schedule(PAUSE_MILLIS, () -> network.setInterest(key, SelectionKey.OP_ACCEPT));
  }
}
