package blackboard.net;

import blackboard.wire.access.Grants;
import blackboard.wire.access.Need;
import blackboard.wire.access.Token;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * What lets a process into one cluster: the certificates of the cluster's own authorities, which
 * alone vouch for members, and a token. A member also has a key that such an authority signed. Keys
 * and certificates follow their files, so ask for a context anew for each connection.
 */
public final class Credentials {
  public static final String VARIABLE = "BLACKBOARD_CREDENTIALS";

  static final String AUTHORITY_FILE = "ca.pem";
  static final String MEMBER_FILE = "member.p12";
  static final String HTTPS_FILE = "https.p12";
  static final String TOKEN_FILE = "token";

  /** The key store's format demands a password. The file's permissions are what protect it. */
  static final String STORE_PASSWORD = "blackboard";

  private static final int MIN_TOKEN_CHARS = 16;

  /** A shorter token was chosen by hand, and its digest would let anyone test guesses. */
  private static final int UNGUESSABLE_CHARS = 32;

  private final KeyFolder keys;
  private final String token;
  private final boolean isMember;

  private Credentials(KeyFolder keys, String token, boolean isMember) {
    this.keys = keys;
    this.token = token;
    this.isMember = isMember;
  }

  /** The credentials in the given folder, or else in the one that the environment names, if any. */
  public static Optional<Credentials> find(@Nullable Path folder) {
    return Optional.ofNullable(folder)
        .or(() ->
            Optional.ofNullable(System.getenv(VARIABLE)).filter(s -> !s.isEmpty()).map(Path::of))
        .map(Credentials::load);
  }

  public static Credentials load(Path folder) {
    try {
      String token = Files.readString(folder.resolve(TOKEN_FILE)).strip();
      if (token.length() < MIN_TOKEN_CHARS) {
        throw new IOException("the token is shorter than " + MIN_TOKEN_CHARS + " characters");
      }
      KeyFolder keys = KeyFolder.follow(folder);
      return new Credentials(keys, token, keys.now().files.member().isPresent());
    } catch (IOException | GeneralSecurityException e) {
      throw unusable(folder, e);
    }
  }

  private static IllegalArgumentException unusable(Path folder, Exception e) {
    return new IllegalArgumentException(
        "cannot use the credentials in %s: %s; 'blackboard credentials' makes them"
            .formatted(folder, KeyFolder.describe(e)),
        e);
  }

  /** Credentials for the same cluster that have only the rights of a named token. */
  public Credentials withToken(String named) {
    return new Credentials(keys, named, false);
  }

  /** Whether they have a member's key. Otherwise nodes are shown the token. */
  public boolean isMember() {
    return isMember;
  }

  /**
   * Why a node with these tokens would refuse the holder a call for want of a role, if it would.
   */
  public Optional<String> refusal(Grants grants, Need need, String space) {
    return isMember ? Optional.empty() : grants.refusal(token, need, space);
  }

  /** For the calling end of HTTPS, and after {@link #prepareToServeHttps} for the other too. */
  public SSLContext sslContext() {
    return keys.now().https();
  }

  /** For connections to nodes. */
  SSLContext membersContext() {
    return keys.now().members;
  }

  /** Opens the key for HTTPS. A folder from before there was one serves with the member's. */
  public void prepareToServeHttps() {
    try {
      keys.openHttpsKey();
    } catch (IOException | GeneralSecurityException e) {
      throw unusable(keys.folder, e);
    }
  }

  /** What HTTP requests carry as {@code Authorization: Bearer}. */
  public String token() {
    return token;
  }

  /** Whether these have the owner's token, and it is the one shown. */
  boolean isOwners(String shown) {
    return Token.parse(token).isEmpty() && Token.digest(token).equals(Token.digest(shown));
  }

  /** The digest of the owner's token, if these have that and its digest gives nothing away. */
  public Optional<String> ownersDigest() {
    return Optional.of(token)
        .filter(it -> isOwners(it) && it.length() >= UNGUESSABLE_CHARS)
        .map(Token::digest);
  }

  /** The certificates of the authorities, as their file has them. */
  byte[] authorities() {
    return KeyFiles.in(keys.now().files.authorities()).readAllBytes();
  }

  /** Has a log hear of new certificates, of files that cannot be used, and of a near expiry. */
  public void reportTo(Consumer<String> log) {
    keys.reportTo(log);
  }

  /** When the certificate of each key in use ends, by the name of its file. */
  public Map<String, Instant> expiries() {
    return Collections.unmodifiableMap(keys.now().expiries);
  }

  /** What an operator should see to, in words for a user. */
  public List<String> warnings(Instant now) {
    return keys.warnings(now);
  }

  /** Looks at the files at once. Otherwise that happens each second. */
  public void reload() {
    keys.reload();
  }
}
