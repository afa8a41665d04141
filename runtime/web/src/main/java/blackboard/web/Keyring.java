package blackboard.web;

import static java.nio.charset.StandardCharsets.UTF_8;

import blackboard.net.Credentials;
import blackboard.wire.access.Grant;
import blackboard.wire.access.Grants;
import blackboard.wire.access.Token;
import java.security.MessageDigest;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The tokens that a server accepts. Any thread may use it. */
public final class Keyring {
  private final Optional<byte[]> ownersToken;

  /** The connections on which a named token has been used. */
  private final Set<Guard> guards = ConcurrentHashMap.newKeySet();

  private volatile Grants grants = Grants.UNKNOWN;

  private Keyring(Optional<String> ownersToken) {
    this.ownersToken = ownersToken.map(token -> token.getBytes(UTF_8));
  }

  /**
   * Accepts the cluster's own token, if the credentials have it, and those that {@link #update}
   * brings. A named token counts only for what it was granted, even if it is the server's own.
   */
  public static Keyring ofCluster(Credentials credentials) {
    return new Keyring(Optional.of(credentials.token()).filter(it -> Token.parse(it).isEmpty()));
  }

  /** Lets one token do everything. */
  static Keyring of(String token) {
    return new Keyring(Optional.of(token));
  }

  /** Takes the named tokens as they are now, and closes the connections of those that are gone. */
  public synchronized void update(Grants now) {
    Grants before = grants;
    grants = now;
    if (!before.all().equals(now.all())) guards.forEach(Guard::review);
  }

  Grants.Verdict judge(String token) {
    return ownersToken.filter(it -> MessageDigest.isEqual(it, token.getBytes(UTF_8))).isPresent()
        ? new Grants.Admitted(Grant.OWNER)
        : grants.judge(token);
  }

  boolean holds(Grant grant) {
    return grants.all().contains(grant);
  }

  void watch(Guard guard) {
    guards.add(guard);
  }

  void forget(Guard guard) {
    guards.remove(guard);
  }
}
