package blackboard.net;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.wire.Network;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.Security;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(30)
class NioNetworkTest {
  private static final Optional<Credentials> NONE = Optional.empty();

  static {
    // TLS changes its keys after 128 GiB each way, which a busy pair of nodes reaches within hours.
    Security.setProperty(
        "jdk.tls.keyLimits", "AES/GCM/NoPadding KeyUpdate 2^15, ChaCha20-Poly1305 KeyUpdate 2^15");
  }

  @TempDir static Path folder;
  private static Optional<Credentials> ours;
  private static Optional<Credentials> theirs;

  private final List<NioNetwork> networks = new ArrayList<>();
  private final BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();
  private final Ear server = new Ear(true);
  private final Ear client = new Ear(false);

  @BeforeAll
  static void makeCredentials() throws IOException {
    Authority.issue(folder.resolve("ours"), List.of("node1.example", "192.0.2.7"));
    Authority.issue(folder.resolve("theirs"), List.of());
    ours = Credentials.find(folder.resolve("ours"));
    theirs = Credentials.find(folder.resolve("theirs"));
  }

  @AfterEach
  void closeAll() {
    networks.forEach(NioNetwork::close);
    assertThat(failures).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void framesOfEverySizeArriveInOrder(boolean tls) throws Exception {
    Address address = listen(tls ? ours : NONE);
    SplittableRandom random = new SplittableRandom(1);
    List<byte[]> frames = new ArrayList<>(List.of(new byte[0], new byte[20 << 20]));
    for (int i = 0; i < 2000; i++) {
      frames.add(new byte[random.nextInt(1 << random.nextInt(20))]);
    }
    frames.forEach(random::nextBytes);
    send(tls ? ours : NONE, "localhost:" + address.port(), frames);
    for (byte[] frame : frames) {
      assertThat(client.heard.take()).isEqualTo(ByteBuffer.wrap(frame));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReceiverThatStopsReadingPushesBackAndLosesNothing(boolean tls) throws Exception {
    Address address = listen(tls ? ours : NONE);
    NioNetwork serving = networks.getFirst();
    NioNetwork network = start(tls ? ours : NONE);
    Network.Connection out = on(network, () -> network.connect(address.toString(), client));
    network.execute(() -> out.send(new byte[1]));
    client.heard.take();
    on(serving, () -> server.setReading(false));
    byte[] megabyte = new byte[1 << 20];
    for (int i = 0; i < 100; i++) {
      network.execute(() -> out.send(megabyte));
    }
    assertThat(client.heard.poll(1, SECONDS)).isNull();
    assertThat(on(network, out::queuedBytes)).isGreaterThan(50L << 20);
    on(serving, () -> server.setReading(true));
    for (int i = 0; i < 100; i++) {
      assertThat(client.heard.take()).isEqualTo(ByteBuffer.wrap(megabyte));
    }
  }

  @Test
  void aNodeWithOtherCredentialsIsToldFromOneThatIsGone() throws IOException {
    Address address = listen(ours);
    assertThat(Greeting.from(address, theirs, 20_000).orElseThrow().mismatch())
        .hasValue("it has other credentials");
    assertThat(Greeting.from(address, ours, 20_000).orElseThrow().mismatch()).isEmpty();
    assertThat(Greeting.from(listen(NONE), NONE, 20_000).orElseThrow().mismatch()).isEmpty();
  }

  @Test
  @Timeout(180)
  void keysChangeWhileBothEndsHaveMoreToSendThanTheSocketsHold() throws Exception {
    Address address = listen(ours);
    NioNetwork network = start(ours);
    Network.Connection out = on(network, () -> network.connect(address.toString(), client));
    network.execute(() -> out.send(new byte[1]));
    client.heard.take();
    NioNetwork serving = networks.getFirst();
    byte[] large = new byte[16 << 20];
    new SplittableRandom(2).nextBytes(large);
    for (int round = 0; round < 20; round++) {
      on(serving, () -> server.setReading(false));
      on(network, () -> client.setReading(false));
      serving.execute(() -> server.last.send(large));
      network.execute(() -> out.send(large));
      assertThat(client.heard.poll(100, MILLISECONDS)).isNull();
      serving.execute(() -> server.setReading(true));
      network.execute(() -> client.setReading(true));
      // The server's own frame, and its echo of the client's.
      for (int i = 0; i < 2; i++) {
        assertThat(ByteBuffer.wrap(large).equals(client.heard.poll(30, SECONDS))).isTrue();
      }
      server.heard.clear();
    }
  }

  @Test
  void aFrameThatComesWithTheEndOfAHandshakeIsNotLeftWaiting() throws Exception {
    Address address = listen(ours);
    NioNetwork serving = networks.getFirst();
    slowDown(serving);
    try (var socket =
        ours.orElseThrow()
            .sslContext()
            .getSocketFactory()
            .createSocket(address.host(), address.port())) {
      socket.setTcpNoDelay(true);
      // The server is to hear the handshake begin only after its first attempt to write.
      for (int turn = 0; turn < 3; turn++) {
        on(serving, serving::nanos);
      }
      socket.getOutputStream().write(Arrays.copyOf(FrameDecoder.greeting(), 12));
      assertThat(server.heard.poll(20, SECONDS)).isEqualTo(ByteBuffer.allocate(0));
    }
  }

  /** Makes each turn long enough for a peer to answer between the turn's reads and its writes. */
  private static void slowDown(NioNetwork network) {
    network.execute(() ->
        network.atEndOfTurn(() -> {
          LockSupport.parkNanos(200_000_000);
          slowDown(network);
        }));
  }

  /** An older release hangs up on a newer greeting, at times before it has sent its own. */
  @Test
  void aPeerThatHangsUpAfterItsHandshakeMayBeOfAnotherRelease() throws Exception {
    var sockets = ours.orElseThrow().sslContext().getServerSocketFactory();
    try (var port = sockets.createServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      send(ours, "127.0.0.1:" + port.getLocalPort(), List.of(new byte[64]));
      try (Socket caller = port.accept()) {
        assertThat(caller.getInputStream().read()).isNotNegative();
      }
      assertThat(client.heard.take())
          .asString()
          .contains("release")
          .doesNotContain(Credentials.VARIABLE);
    }
  }

  @Test
  void onlyTheSameCredentialsGetIn() throws Exception {
    Address address = listen(ours);
    for (Optional<Credentials> wrong : List.of(theirs, NONE)) {
      send(wrong, address.toString(), List.of(new byte[64]));
      assertThat(client.heard.take()).asString().contains("credentials");
      assertThat(server.heard.take()).isInstanceOf(String.class);
    }
  }

  @Test
  void trustingTheServerIsNotEnoughWithoutACertificate() throws Exception {
    Address address = listen(ours);
    SSLContext anonymous = SSLContext.getInstance("TLSv1.3");
    anonymous.init(null, new TrustManager[] {KeyFiles.read(folder.resolve("ours")).trust()}, null);
    try (Socket plain = new Socket(InetAddress.getLoopbackAddress(), address.port());
        var socket = (SSLSocket) anonymous.getSocketFactory().createSocket(plain, "", 0, true)) {
      socket.getOutputStream().write(ByteBuffer.allocate(12).put(FrameDecoder.greeting()).array());
    } catch (IOException _) {
      // The refusal may overtake the write.
    }
    assertThat(server.heard.take()).asString().contains("TLS failed");
  }

  @Test
  void renewedCredentialsWorkWithTheOldOnes() throws Exception {
    Path path = folder.resolve("theirs");
    byte[] before = Files.readAllBytes(path.resolve(Credentials.MEMBER_FILE));
    Authority.issue(path, List.of("*.example"));
    assertThat(Files.readAllBytes(path.resolve(Credentials.MEMBER_FILE))).isNotEqualTo(before);
    send(Credentials.find(path), listen(theirs).toString(), List.of(new byte[3]));
    assertThat(client.heard.take()).isEqualTo(ByteBuffer.allocate(3));
  }

  @Test
  void theKeyForHttpsIsNoMembersAtEitherEnd(@TempDir Path posing) throws Exception {
    copy("ours", Credentials.AUTHORITY_FILE, posing);
    copy("ours", Credentials.TOKEN_FILE, posing);
    Files.copy(
        folder.resolve("ours").resolve(Credentials.HTTPS_FILE),
        posing.resolve(Credentials.MEMBER_FILE));

    send(Credentials.find(posing), listen(ours).toString(), List.of(new byte[3]));
    send(ours, listen(Credentials.find(posing)).toString(), List.of(new byte[3]));

    for (Ear end : List.of(server, server, client, client)) {
      assertThat(end.heard.take()).isInstanceOf(String.class);
    }
  }

  @Test
  void aRunningServerChangesItsAuthority(@TempDir Path changing, @TempDir Path caller)
      throws Exception {
    String both = "";
    for (String source : List.of("ours", "theirs")) {
      both += Files.readString(folder.resolve(source).resolve(Credentials.AUTHORITY_FILE));
    }
    for (Path each : List.of(changing, caller)) {
      copy("ours", Credentials.TOKEN_FILE, each);
      copy("ours", Credentials.MEMBER_FILE, each);
    }
    copy("ours", Credentials.AUTHORITY_FILE, changing);
    Files.writeString(caller.resolve(Credentials.AUTHORITY_FILE), both);
    Credentials own = Credentials.load(changing);
    Optional<Credentials> oldKeyTrustingBoth = Credentials.find(caller);
    String address = listen(Optional.of(own)).toString();

    copy("theirs", Credentials.MEMBER_FILE, changing);
    own.reload();
    assertThat(own.warnings(Instant.now()))
        .singleElement()
        .asString()
        .contains("signed by no authority");
    assertThat(getsIn(ours, address)).isTrue();

    Files.writeString(changing.resolve(Credentials.AUTHORITY_FILE), both);
    own.reload();
    assertThat(own.warnings(Instant.now())).isEmpty();
    assertThat(getsIn(oldKeyTrustingBoth, address)).isTrue();
    assertThat(getsIn(theirs, address)).isTrue();

    copy("theirs", Credentials.AUTHORITY_FILE, changing);
    own.reload();
    assertThat(getsIn(oldKeyTrustingBoth, address)).isFalse();
    assertThat(getsIn(theirs, address)).isTrue();
  }

  private static void copy(String source, String file, Path to) throws IOException {
    Files.write(to.resolve(file), Files.readAllBytes(folder.resolve(source).resolve(file)));
  }

  private boolean getsIn(Optional<Credentials> caller, String address) throws InterruptedException {
    send(caller, address, List.of(new byte[3]));
    return client.heard.take() instanceof ByteBuffer;
  }

  @Test
  void aBrowsersRequestIsCutOff() throws Exception {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), listen(NONE).port())) {
      socket.getOutputStream().write("POST / HTTP/1.1\r\nHost: x\r\n\r\n".getBytes(US_ASCII));
      assertThat(server.heard.take()).asString().contains("not a Blackboard");
      assertThat(socket.getInputStream().readAllBytes().length).isLessThanOrEqualTo(8);
    }
  }

  @Test
  void aPortBeyondLoopbackNeedsCredentials() {
    assertThatThrownBy(() -> start(NONE).bind(Address.parse("0.0.0.0:0")))
        .hasMessageContaining("blackboard credentials");
  }

  @Test
  void failuresToConnectAreReported() throws Exception {
    Listener unused = start(NONE).bind(Address.parse("127.0.0.1:0"));
    unused.close();
    send(NONE, unused.address().toString(), List.of());
    assertThat(client.heard.take()).asString().contains("refused");
    send(NONE, "no port", List.of());
    assertThat(client.heard.take()).asString().contains("is not host:port");
  }

  @Test
  void addressesAreParsedStrictly() {
    assertThat(Address.parse("[::1]:70")).isEqualTo(new Address("[::1]", 70));
    assertThat(Address.parse("db_1.local:70")).isEqualTo(new Address("db_1.local", 70));
    for (String bad :
        List.of("", "a", "a:", ":1", "a:70000", "http://a:1", "a:1/x", "u@a:1", "::1")) {
      assertThatThrownBy(() -> Address.parse(bad), bad).hasMessageContaining("is not host:port");
    }
  }

  @Test
  void otherThreadsAreRefused() throws Exception {
    NioNetwork network = start(NONE);
    String address = listen(NONE).toString();
    Network.Connection connection = on(network, () -> network.connect(address, client));
    for (Runnable misuse :
        List.<Runnable>of(
            () -> network.schedule(0, () -> {}),
            () -> network.atEndOfTurn(() -> {}),
            () -> connection.send(new byte[1]))) {
      assertThatThrownBy(misuse::run).hasMessage("only test-loop may do this");
    }
  }

  @Test
  void aJobThatThrowsEndsTheLoop() throws Exception {
    RuntimeException broken = new IllegalStateException("broken");
    start(NONE)
        .execute(() -> {
          throw broken;
        });
    assertThat(failures.take()).isSameAs(broken);
  }

  private NioNetwork start(Optional<Credentials> credentials) {
    networks.add(NioNetwork.start("test-loop", credentials, failures::add));
    return networks.getLast();
  }

  private Address listen(Optional<Credentials> credentials) throws IOException {
    NioNetwork network = start(credentials);
    Listener listener = network.bind(Address.parse("127.0.0.1:0"));
    network.execute(() -> listener.accept(server));
    return listener.address();
  }

  private void send(Optional<Credentials> credentials, String address, List<byte[]> frames) {
    NioNetwork network = start(credentials);
    network.execute(() -> frames.forEach(network.connect(address, client)::send));
  }

  private static <T> T on(NioNetwork network, Supplier<T> job) {
    return CompletableFuture.supplyAsync(job, network).orTimeout(10, SECONDS).join();
  }

  /** Collects frames, as buffers, and reasons for closing, as strings. */
  private static final class Ear implements Network.Receiver {
    final BlockingQueue<Object> heard = new LinkedBlockingQueue<>();
    private final boolean echoes;
    private Network.Connection last;

    Ear(boolean echoes) {
      this.echoes = echoes;
    }

    boolean setReading(boolean reading) {
      last.setReading(reading);
      return reading;
    }

    @Override
    public void frame(Network.Connection from, ByteBuffer frame) {
      byte[] bytes = new byte[frame.remaining()];
      frame.get(bytes);
      last = from;
      heard.add(ByteBuffer.wrap(bytes));
      if (echoes) {
        from.send(bytes);
      }
    }

    @Override
    public void closed(Network.Connection connection, String reason) {
      heard.add(reason);
    }
  }
}
