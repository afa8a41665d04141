package blackboard.net;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An outside authority may vouch for a web server, and never for a member. */
@Timeout(120)
class TrustTest {
  private static final String STORE = "javax.net.ssl.trustStore";

  @TempDir private static Path ours;
  @TempDir private static Path outside;
  private static String ownAuthority;

  @BeforeAll
  static void issue() throws IOException {
    Authority.issue(ours, List.of());
    ownAuthority = Files.readString(ours.resolve("ca.pem"));
    keytool(
        outside,
        "-genkeypair -keystore member.p12 -dname CN=Blackboard\\20HTTPS,O=Outside -keyalg EC -ext bc:c -startdate -1d");
    keytool(outside, "-exportcert -keystore member.p12 -rfc -file ca.pem");
    keytool(outside, "-importcert -keystore cacerts -noprompt -file ca.pem");
    Files.write(ours.resolve("ca.pem"), Files.readAllBytes(outside.resolve("ca.pem")), APPEND);
    Files.writeString(outside.resolve("ca.pem"), ownAuthority, APPEND);
    Authority.writeToken(outside, "no token of this cluster");
  }

  @Test
  void oneThatIsAppendedMakesNeitherAnOwnerNorANode() throws IOException {
    SSLContext member = Credentials.load(ours).membersContext();
    SSLContext outsider = Credentials.load(outside).membersContext();
    assertThat(connects(member, member, true)).isTrue();
    assertThat(connects(outsider, member, true)).isFalse();
    assertThat(connects(member, outsider, false)).isFalse();
    assertThat(connects(Credentials.load(ours).sslContext(), outsider, false)).isTrue();
  }

  @Test
  void appendingNeitherAddsNorDropsOneForAClient(@TempDir Path client) throws IOException {
    SSLContext member = Credentials.load(ours).membersContext();
    SSLContext handmade = Credentials.load(outside).membersContext();
    Authority.writeToken(client, "the token of some client");
    for (Path first : List.of(ours, outside)) {
      Files.write(client.resolve("ca.pem"), Files.readAllBytes(first.resolve("ca.pem")));
      SSLContext caller = Credentials.load(client).membersContext();
      assertThat(connects(caller, member, false)).isTrue();
      assertThat(connects(caller, handmade, false)).isEqualTo(first.equals(outside));
    }
  }

  @Test
  void oneThatJavaKnowsIsGoodOnlyForHttps(@TempDir Path feed) throws IOException {
    Files.writeString(feed.resolve("ca.pem"), ownAuthority);
    Authority.writeToken(feed, "the token of some feed");
    SSLContext server = Credentials.load(outside).membersContext();
    assertThat(connects(Credentials.load(feed).sslContext(), server, false)).isFalse();
    System.setProperty(STORE, outside.resolve("cacerts").toString());
    System.setProperty(STORE + "Password", Credentials.STORE_PASSWORD);
    try {
      assertThat(connects(Credentials.load(feed).sslContext(), server, false)).isTrue();
      assertThat(connects(Credentials.load(feed).membersContext(), server, false)).isFalse();
    } finally {
      System.clearProperty(STORE);
      System.clearProperty(STORE + "Password");
    }
  }

  private static boolean connects(SSLContext caller, SSLContext server, boolean needsKey)
      throws IOException {
    InetAddress here = InetAddress.getLoopbackAddress();
    try (var port = server.getServerSocketFactory().createServerSocket(0, 1, here);
        Socket out = caller.getSocketFactory().createSocket(here, port.getLocalPort());
        Socket in = port.accept()) {
      ((SSLSocket) in).setNeedClientAuth(needsKey);
      var served = CompletableFuture.supplyAsync(() -> exchanges(in), Thread::startVirtualThread);
      boolean answered = exchanges(out);
      return served.join() && answered;
    }
  }

  private static boolean exchanges(Socket socket) {
    try {
      socket.getOutputStream().write(1);
      return socket.getInputStream().read() == 1;
    } catch (IOException _) {
      return false;
    }
  }

  static void keytool(Path folder, String arguments) throws IOException {
    String tool = Path.of(System.getProperty("java.home"), "bin", "keytool").toString();
    String all = arguments + " -storepass " + Credentials.STORE_PASSWORD;
    Process process =
        new ProcessBuilder(Stream.concat(Stream.of(tool), Stream.of(all.split(" "))).toList())
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .start();
    String said = process.inputReader().readAllAsString();
    assertThat(process.onExit().join().exitValue()).as(said).isZero();
  }
}
