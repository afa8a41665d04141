package blackboard.web;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.net.Authority;
import blackboard.net.Credentials;
import blackboard.wire.access.Grants;
import blackboard.wire.access.Token;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeyringTest {
  /** This is an open bug. Once it is mended, the token must be admitted. */
  @Test
  void aServerWithANamedTokenStillRefusesTheOwners(@TempDir Path folder) throws IOException {
    Authority.issue(folder, List.of());
    Credentials owners = Credentials.load(folder);
    Credentials services = owners.withToken(new Token(1, 1, Token.drawSecret()).text());

    assertThat(Keyring.ofCluster(owners).judge(owners.token())).isInstanceOf(Grants.Admitted.class);
    assertThat(Keyring.ofCluster(services).judge(owners.token()))
        .isInstanceOf(Grants.Rejected.class);
  }
}
