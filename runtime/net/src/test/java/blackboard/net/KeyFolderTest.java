package blackboard.net;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A file that cannot be used is named, stays out of use, and holds back no other. */
class KeyFolderTest {
  @TempDir private Path folder;
  @TempDir private Path next;
  private KeyFolder keys;
  private KeyFiles before;

  @BeforeEach
  void serve() throws Exception {
    Authority.issue(folder, List.of());
    keys = KeyFolder.follow(folder);
    keys.openHttpsKey();
    before = keys.now().files;
  }

  @ParameterizedTest
  @ValueSource(strings = {"-9d", "+9d"})
  void anHttpsKeyOutsideItsTimeIsNotTaken(String start) throws IOException {
    TrustTest.keytool(
        next,
        "-genkeypair -keystore https.p12 -dname CN=web -keyalg EC -validity 3 -startdate " + start);
    install("https.p12");

    assertThat(keys.now().files).isEqualTo(before);
    assertWarnsOf("https.p12");
  }

  @Test
  void aBadHttpsKeyKeepsNoRetiredAuthority() throws IOException {
    Authority.issue(next, List.of());
    KeyFiles fresh = KeyFiles.read(next);
    Files.write(next.resolve("https.p12"), new byte[9]);
    install("https.p12", "ca.pem", "member.p12");

    assertThat(keys.now().files)
        .isEqualTo(new KeyFiles(fresh.authorities(), fresh.member(), before.https()));
    assertWarnsOf("https.p12");
  }

  @Test
  void aBadMemberKeyHoldsBackNoHttpsKey() throws IOException {
    Authority.issue(next, List.of());
    KeyFiles fresh = KeyFiles.read(next);
    Files.write(next.resolve("member.p12"), new byte[9]);
    install("member.p12", "https.p12");

    assertThat(keys.now().files)
        .isEqualTo(new KeyFiles(before.authorities(), before.member(), fresh.https()));
    assertWarnsOf("member.p12");
  }

  private void install(String... files) throws IOException {
    for (String file : files) Files.move(next.resolve(file), folder.resolve(file), ATOMIC_MOVE);
    keys.reload();
  }

  private void assertWarnsOf(String file) {
    assertThat(keys.warnings(Instant.now())).singleElement().asString().contains(file);
  }
}
