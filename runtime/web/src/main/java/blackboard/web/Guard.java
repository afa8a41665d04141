package blackboard.web;

import static java.nio.charset.StandardCharsets.UTF_8;

import blackboard.wire.access.Grant;
import blackboard.wire.access.Grants;
import blackboard.wire.access.Token;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides who may call, for one connection. With credentials, whoever has a token. Without, any
 * program on this machine, but no web page other than the server's own and the {@link
 * AllowedOrigins}: a browser names the page in {@code Origin}, and a page that has pointed its own
 * name at this machine shows in {@code Host}.
 */
final class Guard {
  private static final Pattern LOOPBACK =
      Pattern.compile("(?i)(localhost|127(\\.\\d{1,3}){3}|\\[::1])(:\\d+)?");

  private final Optional<WebServer.Security> security;
  private String acceptedHost = "localhost";

  /** The header that was last accepted. Most connections repeat it, and are not judged again. */
  private String acceptedLogin = "";

  private @Nullable Grant grant;

  /** The named tokens whose requests may be under way. A proxy sends several on one connection. */
  private volatile List<Grant> inUse = List.of();

  /** Likewise the owner's, which can be replaced. */
  private volatile @Nullable String ownersToken;

  private volatile @Nullable Channel watched;
  private volatile boolean revoked;

  Guard(Optional<WebServer.Security> security) {
    this.security = security;
    grant = security.isPresent() ? null : Grant.OWNER;
  }

  /** Who made the latest request, or null if it had no good token. */
  @Nullable Grant grant() {
    return grant;
  }

  /** Whether the last request's headers would be admitted again, whatever the target. */
  boolean admitsAgain(Routes routes) {
    return security.isPresent()
        ? grant != null && !revoked && !keyring().lacksLease()
        : routes.soleCaller().isEmpty();
  }

  /**
   * Judges a request by its head, before any of its body is kept.
   *
   * @param isAlone whether all of the connection's earlier requests are over
   */
  @Nullable HttpError refusal(HttpRequest head, Routes routes, Channel channel, boolean isAlone) {
    HttpHeaders headers = head.headers();
    String host = headers.get(HttpHeaderNames.HOST, "localhost");
    String origin = headers.get(HttpHeaderNames.ORIGIN);
    String scheme = security.isPresent() ? "https://" : "http://";
    if (origin != null
        && !origin.equalsIgnoreCase(scheme + host)
        && !routes.origins().has(origin)) {
      return new HttpError(403, "forbidden", "a page from " + origin + " may not call this server");
    }
    if (security.isPresent()) {
      String login = headers.get(HttpHeaderNames.AUTHORIZATION, "");
      if (grant != null && !revoked && isAccepted(login) && !keyring().lacksLease()) return null;
      HttpError refusal = logIn(login, channel, isAlone);
      return refusal == null || routes.needsNoToken(head) ? null : refusal;
    }
    if (routes.soleCaller().isPresent()) {
      String token = token(headers.get(HttpHeaderNames.AUTHORIZATION, ""));
      return routes.soleCaller().get().judge(token) instanceof Grants.Admitted
          ? null
          : new HttpError(401, "unauthorized", "this server answers only the command that runs it");
    }
    if (host.equals(acceptedHost) || LOOPBACK.matcher(host).matches()) {
      acceptedHost = host;
      return null;
    }
    return new HttpError(
        403, "forbidden", "this server answers only to localhost and 127.0.0.1, not to " + host);
  }

  /** It takes the same time wherever they differ, since a proxy's callers share a connection. */
  private boolean isAccepted(String login) {
    if (login.length() != acceptedLogin.length()) return false;
    int difference = 0;
    for (int i = 0; i < login.length(); i++) {
      difference |= login.charAt(i) ^ acceptedLogin.charAt(i);
    }
    return difference == 0;
  }

  private @Nullable HttpError logIn(String login, Channel channel, boolean isAlone) {
    grant = null;
    if (isAlone) {
      inUse = List.of();
      ownersToken = null;
    }
    String token = token(login);
    return switch (keyring().judge(token)) {
      case Grants.Admitted(Grant admitted) -> {
        grant = admitted;
        acceptedLogin = login;
        if (admitted.equals(Grant.OWNER)) {
          ownersToken = token;
        } else if (!inUse.contains(admitted)) {
          inUse = Stream.concat(inUse.stream(), Stream.of(admitted)).toList();
        }
        closeOnRevocation(channel);
        yield null;
      }
      case Grants.Undecided() ->
          HttpError.unavailable("this server has yet to hear whether the token is good; retry");
      case Grants.Rejected(String reason) ->
          new HttpError(
              401,
              "unauthorized",
              Token.parse(token).isPresent()
                  ? reason
                  : "send a token of this cluster as 'Authorization: Bearer TOKEN'");
    };
  }

  private void closeOnRevocation(Channel channel) {
    if (watched == null) {
      watched = channel;
      keyring().watch(this);
      var _ = channel.closeFuture().addListener(_ -> keyring().forget(this));
    }
    // It may have been revoked since it was judged.
    review();
  }

  /** Closes the connection if one of its tokens is gone. Any thread may call this. */
  void review() {
    Channel channel = watched;
    String owners = ownersToken;
    boolean isReplaced = owners != null && !keyring().isOwners(owners);
    if (channel != null && (isReplaced || !inUse.stream().allMatch(keyring()::holds))) {
      revoked = true;
      var _ = channel.close();
    }
  }

  private Keyring keyring() {
    return security.orElseThrow().keyring();
  }

  /** A browser can only send the token as the password of a Basic login. */
  static String token(String authorization) {
    String[] parts = authorization.split(" +", 2);
    if (parts.length < 2) return "";
    if (parts[0].equalsIgnoreCase("Bearer")) return parts[1];
    if (!parts[0].equalsIgnoreCase("Basic")) return "";
    try {
      String login = new String(Base64.getDecoder().decode(parts[1]), UTF_8);
      return login.substring(login.indexOf(':') + 1);
    } catch (IllegalArgumentException _) {
      return "";
    }
  }
}
