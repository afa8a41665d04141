package blackboard.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuthorityTest {
  @TempDir Path folder;

  @Test
  void theCertificateForHttpsIsShortAndItsEndIsForetold(@TempDir Path keys) throws IOException {
    Authority.issue(keys, List.of());
    Credentials credentials = Credentials.load(keys);
    credentials.prepareToServeHttps();
    Instant end = credentials.expiries().get(Credentials.HTTPS_FILE);

    assertThat(Duration.between(Instant.now(), end).toDays()).isBetween(365L, 397L);
    assertThat(credentials.warnings(end.minus(Duration.ofDays(31)))).isEmpty();
    assertThat(credentials.warnings(end.minus(Duration.ofDays(29))))
        .singleElement()
        .asString()
        .contains("https.p12 expires");
  }

  @Test
  void aRenewalKeepsTheHostsUnlessItNamesOthers() throws IOException {
    Authority.issue(folder, List.of("a.example", "*.b.example", "10.0.0.7", "fd00::1"));
    Authority.issue(folder, List.of());
    assertThat(Authority.hostsIn(folder))
        .containsExactly("a.example", "*.b.example", "10.0.0.7", "fd00:0:0:0:0:0:0:1");
    Authority.issue(folder, List.of("c.example"));
    assertThat(Authority.hostsIn(folder)).containsExactly("c.example");
  }

  @Test
  void theKeyAloneGivesAWholeFolderOfTheSameAuthority() throws IOException {
    Authority.issue(folder, List.of());
    String authority = Files.readString(folder.resolve(Credentials.AUTHORITY_FILE));
    for (String name :
        List.of(Credentials.AUTHORITY_FILE, Credentials.TOKEN_FILE, Credentials.MEMBER_FILE)) {
      Files.delete(folder.resolve(name));
    }
    Authority.issue(folder, List.of());
    var _ = Credentials.load(folder);
    assertThat(folder.resolve(Credentials.AUTHORITY_FILE)).hasContent(authority);
  }

  @Test
  void aKeyRenewsOnlyWhileItsFolderTrustsItsAuthority(@TempDir Path next) throws IOException {
    Authority.issue(folder, List.of());
    Authority.issue(next, List.of());
    Path trusted = folder.resolve(Credentials.AUTHORITY_FILE);
    String successor = Files.readString(next.resolve(Credentials.AUTHORITY_FILE));
    Files.writeString(trusted, successor + Files.readString(trusted));
    Authority.issue(folder, List.of());

    Files.writeString(trusted, successor);
    KeyFiles before = KeyFiles.read(folder);
    assertThatThrownBy(() -> Authority.issue(folder, List.of()))
        .hasMessageContaining("authority that ca.pem does not name");
    assertThat(KeyFiles.read(folder)).isEqualTo(before);
  }

  @Test
  void aFirstRunThatWasKilledIsDoneAgainButANodesCopyIsLeftAlone() throws IOException {
    Files.writeString(folder.resolve(Authority.KEY_FILE + ".new"), "half");
    Authority.issue(folder, List.of());
    var _ = Credentials.load(folder);

    Files.delete(folder.resolve(Authority.KEY_FILE));
    assertThatThrownBy(() -> Authority.issue(folder, List.of())).hasMessageContaining("not empty");
  }
}
