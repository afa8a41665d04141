package blackboard.web;

import blackboard.net.Credentials;
import blackboard.wire.access.Grant;
import blackboard.wire.access.Grants;
import blackboard.wire.access.Token;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The tokens that a server accepts. Any thread may use it. */
public final class Keyring {
  /**
   * When a server's right to judge named tokens ends. Either clock ends it, since the monotonic one
   * stands still while a machine is suspended.
   */
  public record Lease(long endNanos, long endEpochMillis) {
    public static Lease fromNow(Duration time) {
      return new Lease(
          System.nanoTime() + time.toNanos(), System.currentTimeMillis() + time.toMillis());
    }

    boolean isOver() {
      return System.nanoTime() - endNanos >= 0 || System.currentTimeMillis() >= endEpochMillis;
    }
  }

  /** The digest of the server's own token, if that is the owner's. */
  private final Optional<String> ownDigest;

  /** The connections on which a token has been used. */
  private final Set<Guard> guards = ConcurrentHashMap.newKeySet();

  private volatile Grants grants = Grants.UNKNOWN;
  private volatile Optional<String> learnedDigest = Optional.empty();

  /** Null for a node, whose tokens are always the ones that it has saved. */
  private volatile @Nullable Lease lease;

  private Keyring(Optional<String> ownersToken) {
    ownDigest = ownersToken.map(Token::digest);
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

  /** Tells a server that lacks the owner's token what to know it by. */
  public synchronized void updateOwner(Optional<String> digest) {
    if (digest.equals(learnedDigest)) return;
    learnedDigest = digest;
    guards.forEach(Guard::review);
  }

  /** Lets it judge named tokens until then. */
  public synchronized void renew(Lease next) {
    Lease present = lease;
    if (present == null || present.isOver() || next.endNanos - present.endNanos > 0) lease = next;
  }

  /** It leaves named tokens undecided until it has another lease. */
  public synchronized void endLease() {
    lease = new Lease(System.nanoTime(), 0);
  }

  boolean lacksLease() {
    Lease present = lease;
    return present != null && present.isOver();
  }

  Grants.Verdict judge(String token) {
    if (isOwners(token)) return new Grants.Admitted(Grant.OWNER);
    Grants.Verdict verdict = grants.judge(token);
    return verdict instanceof Grants.Admitted && lacksLease() ? new Grants.Undecided() : verdict;
  }

  boolean isOwners(String token) {
    return ownDigest.or(() -> learnedDigest).filter(Token.digest(token)::equals).isPresent();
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
