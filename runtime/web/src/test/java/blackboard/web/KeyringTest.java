package blackboard.web;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.wire.access.Grant;
import blackboard.wire.access.Grants;
import blackboard.wire.access.Role;
import blackboard.wire.access.Token;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class KeyringTest {
  private static final Duration HOUR = Duration.ofHours(1);

  @Test
  void aNamedTokenIsUndecidedWithoutALeaseAndTheOwnersIsNot() {
    String secret = Token.drawSecret();
    String named = new Token(1, 1, secret).text();
    Keyring keyring = Keyring.of("owner");
    keyring.update(
        new Grants(1, 1, List.of(new Grant("app", Role.READ, List.of(), Token.digest(secret)))));

    keyring.endLease();
    assertThat(keyring.judge(named)).isInstanceOf(Grants.Undecided.class);
    assertThat(keyring.judge("owner")).isInstanceOf(Grants.Admitted.class);

    long suspendedUntil = System.currentTimeMillis() - 1;
    keyring.renew(new Keyring.Lease(System.nanoTime() + HOUR.toNanos(), suspendedUntil));
    assertThat(keyring.judge(named)).isInstanceOf(Grants.Undecided.class);

    keyring.renew(Keyring.Lease.fromNow(HOUR));
    assertThat(keyring.judge(named)).isInstanceOf(Grants.Admitted.class);
  }
}
