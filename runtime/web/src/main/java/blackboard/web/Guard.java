package blackboard.web;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Decides who may call, for one connection. With credentials, whoever has the token. Without, any
 * program on this machine, but no web page other than the server's own: a browser names the page in
 * {@code Origin}, and a page that has pointed its own name at this machine shows in {@code Host}.
 */
final class Guard {
  private static final Pattern LOOPBACK =
      Pattern.compile("(?i)(localhost|127(\\.\\d{1,3}){3}|\\[::1])(:\\d+)?");

  private final Optional<WebServer.Security> security;
  private String acceptedHost = "localhost";

  Guard(Optional<WebServer.Security> security) {
    this.security = security;
  }

  @Nullable HttpError refusal(HttpHeaders headers) {
    String host = headers.get(HttpHeaderNames.HOST, "localhost");
    String origin = headers.get(HttpHeaderNames.ORIGIN);
    String scheme = security.isPresent() ? "https://" : "http://";
    if (origin != null && !origin.equalsIgnoreCase(scheme + host)) {
      return new HttpError(403, "forbidden", "a page from " + origin + " may not call this server");
    }
    if (security.isPresent()) {
      byte[] offered = token(headers.get(HttpHeaderNames.AUTHORIZATION, "")).getBytes(UTF_8);
      return MessageDigest.isEqual(security.get().token().getBytes(UTF_8), offered)
          ? null
          : new HttpError(
              401, "unauthorized", "send the cluster's token as 'Authorization: Bearer TOKEN'");
    }
    if (host.equals(acceptedHost) || LOOPBACK.matcher(host).matches()) {
      acceptedHost = host;
      return null;
    }
    return new HttpError(
        403, "forbidden", "this server answers only to localhost and 127.0.0.1, not to " + host);
  }

  /** A browser can only send the token as the password of a Basic login. */
  private static String token(String authorization) {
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
