package blackboard.net;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.wire.Network;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CallersTest implements Network.Receiver {
  private static final int MOST = 4;
  private static final int CLIENT = 1;
  private static final int PEER = 2;

  /** Its answer is never read, so the client stays busy. */
  private static final int SLOW_CLIENT = 3;

  private final List<String> log = new CopyOnWriteArrayList<>();
  private final NioNetwork network = NioNetwork.start("loop", Optional.empty(), Fatal::failed);
  private final List<Socket> sockets = new ArrayList<>();
  private Listener listener;

  @BeforeEach
  void listen() throws IOException {
    listener = network.bind(new Address("127.0.0.1", 0));
    network.execute(() -> listener.accept(this, new Callers(network, n -> n >= MOST, log::add)));
  }

  @AfterEach
  void closeAll() throws IOException {
    for (Socket socket : sockets) socket.close();
    network.close();
  }

  @Override
  public void frame(Network.Connection from, ByteBuffer frame) {
    int kind = frame.get();
    if (kind == PEER) from.allowLargeFrames();
    from.send(new byte[kind == SLOW_CLIENT ? 20 << 20 : 1]);
  }

  @Override
  public void closed(Network.Connection connection, String reason) {}

  private Socket connect() throws IOException {
    var socket = new Socket(InetAddress.getLoopbackAddress(), listener.address().port());
    sockets.add(socket);
    return socket;
  }

  private Socket greet() throws IOException {
    Socket socket = connect();
    socket.getOutputStream().write(FrameDecoder.greeting());
    socket.getInputStream().readNBytes(FrameDecoder.greeting().length);
    return socket;
  }

  private static boolean isAnswered(Socket socket, int kind) throws IOException {
    var out = new DataOutputStream(socket.getOutputStream());
    out.writeInt(1);
    out.write(kind);
    return socket.getInputStream().readNBytes(Integer.BYTES + 1).length > 0;
  }

  @Test
  void aPortFullOfBusyClientsRefusesAnotherButNotAPeer() throws IOException {
    for (int i = 0; i < MOST; i++) assertThat(isAnswered(greet(), SLOW_CLIENT)).isTrue();
    assertThat(isAnswered(greet(), CLIENT)).isFalse();
    assertThat(isAnswered(greet(), PEER)).isTrue();
    assertThat(log).singleElement().asString().contains("ulimit -n");
  }

  @Test
  void silentConnectionsMakeWayAndAnIdlePeerStays() throws IOException {
    Socket peer = greet();
    assertThat(isAnswered(peer, PEER)).isTrue();
    for (int i = 0; i < 6 * MOST; i++) connect();
    assertThat(isAnswered(greet(), CLIENT)).isTrue();
    assertThat(isAnswered(peer, PEER)).isTrue();
  }
}
