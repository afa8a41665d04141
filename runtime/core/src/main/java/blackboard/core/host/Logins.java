package blackboard.core.host;

import blackboard.core.access.Login;
import blackboard.core.mesh.Loop;
import blackboard.wire.Envelope;
import blackboard.wire.Network.Connection;
import blackboard.wire.access.Grant;
import blackboard.wire.access.Grants;
import blackboard.wire.codec.Codec;
import blackboard.wire.codec.MalformedException;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The connections that have only a token's rights. One without a member's key must begin with a
 * token. One with that key may, as when a node passes a client's connection on.
 */
final class Logins {
  private static final int MOST_LOGIN_BYTES = 1024;

  /** A close may lose the frame before it, so a rejected caller gets this long to read why. */
  private static final long LINGER_MILLIS = 500;

  private final long cluster;
  private final Loop loop;
  private final Owner owner;
  private final Consumer<Connection> closed;
  private final Map<Connection, Login> byConnection = new LinkedHashMap<>();
  private final Set<Connection> rejected = new LinkedHashSet<>();

  /**
   * Makes one without connections.
   *
   * @param closed hears of each connection that this closes
   */
  Logins(long cluster, Loop loop, Owner owner, Consumer<Connection> closed) {
    this.cluster = cluster;
    this.loop = loop;
    this.owner = owner;
    this.closed = closed;
  }

  /** False for a connection that has only a token, whose frames no link may take for a peer's. */
  boolean mayBeNode(Connection connection) {
    return connection.isMember()
        && of(connection) == null
        && (rejected.isEmpty() || !rejected.contains(connection));
  }

  @Nullable Login of(Connection connection) {
    return byConnection.isEmpty() ? null : byConnection.get(connection);
  }

  /**
   * Looks at a frame from a connection that has made no call yet, and says whether that is dealt
   * with: it was a login or a service's goodbye, or should have been a login.
   */
  boolean opens(Connection from, ByteBuffer frame) {
    Envelope small = smallEnvelope(frame);
    if (small instanceof Envelope.ServiceLeft(long service)) {
      owner.serviceLeft(service);
      close(from);
      return true;
    } else if (rejected.contains(from)) {
      from.setReading(false);
      return true;
    }
    Envelope.Login opening = small instanceof Envelope.Login login ? login : null;
    boolean isLoggedIn = byConnection.containsKey(from);
    if (opening == null && (isLoggedIn || from.isMember())) return false;
    if (opening == null || isLoggedIn) {
      close(from);
    } else {
      logIn(from, opening);
    }
    return true;
  }

  private static @Nullable Envelope smallEnvelope(ByteBuffer frame) {
    try {
      return frame.remaining() <= MOST_LOGIN_BYTES ? Codec.of(Envelope.class).decode(frame) : null;
    } catch (MalformedException _) {
      return null;
    }
  }

  private void logIn(Connection from, Envelope.Login opening) {
    Grants.Verdict verdict =
        from.isOwners(opening.token())
            ? new Grants.Admitted(Grant.OWNER)
            : owner.grants().judge(opening.token());
    switch (verdict) {
      case Grants.Admitted(Grant grant) ->
          byConnection.put(from, new Login(opening, grant, owner::nameOfSpace));
      case Grants.Undecided() -> close(from);
      case Grants.Rejected(String reason) -> {
        bar(from, reason);
        rejected.add(from);
        loop.schedule(LINGER_MILLIS, () -> close(from));
      }
    }
  }

  /** Closes the connections of revoked tokens, which ends their open calls. */
  void review() {
    if (byConnection.isEmpty()) return;
    Set<Grant> good = Set.copyOf(owner.grants().all());
    new LinkedHashMap<>(byConnection)
        .forEach((connection, login) -> {
          if (!login.grant().equals(Grant.OWNER) && !good.contains(login.grant())) {
            // One that has only lost a space logs in again.
            if (!owner.grants().equals(Grants.UNKNOWN)
                && good.stream().noneMatch(it -> it.digest().equals(login.grant().digest()))) {
              bar(connection, login.grant().holder() + " has been revoked");
            }
            close(connection);
          }
        });
  }

  void closed(Connection connection) {
    byConnection.remove(connection);
    rejected.remove(connection);
  }

  private void bar(Connection connection, String reason) {
    connection.send(Codec.of(Envelope.class).encode(new Envelope.Barred(cluster, reason)));
  }

  void close() {
    List.copyOf(rejected).forEach(this::close);
    List.copyOf(byConnection.keySet()).forEach(this::close);
  }

  private void close(Connection connection) {
    connection.close();
    closed.accept(connection);
  }
}
