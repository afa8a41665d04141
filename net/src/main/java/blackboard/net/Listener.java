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
    try {
      SelectionKey key = network.register(socket, SelectionKey.OP_ACCEPT);
      key.attach((Runnable) () -> acceptWaiting(key, receiver));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    network.close(socket);
  }

  private void acceptWaiting(SelectionKey key, Network.Receiver receiver) {
    try {
      for (SocketChannel next = socket.accept(); next != null; next = socket.accept()) {
        String peer = String.valueOf(next.socket().getRemoteSocketAddress());
        new NioConnection(network, receiver, peer).accept(next);
      }
    } catch (IOException _) {
      // Most likely there are too many open files, and trying again at once would spin.
      network.setInterest(key, 0);
      network.schedule(PAUSE_MILLIS, () -> network.setInterest(key, SelectionKey.OP_ACCEPT));
    }
  }
}
