package blackboard.net;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.Optional;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/**
 * What lets a process into one cluster: a key whose certificate the cluster's own authority signed,
 * that authority's certificate, which is the only one trusted, and the token for HTTP.
 */
public final class Credentials {
  public static final String VARIABLE = "BLACKBOARD_CREDENTIALS";

  static final String AUTHORITY_FILE = "ca.pem";
  static final String MEMBER_FILE = "member.p12";
  static final String TOKEN_FILE = "token";

  /** The key store's format demands a password. The file's permissions are what protect it. */
  static final String STORE_PASSWORD = "blackboard";

  private static final int MIN_TOKEN_CHARS = 16;

  private final SSLContext sslContext;
  private final String token;

  private Credentials(SSLContext sslContext, String token) {
    this.sslContext = sslContext;
    this.token = token;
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
      SSLContext context = SSLContext.getInstance("TLSv1.3");
      context.init(keys(folder).getKeyManagers(), trust(folder).getTrustManagers(), null);
      return new Credentials(context, token);
    } catch (IOException | GeneralSecurityException e) {
      String cause =
          e instanceof NoSuchFileException ? e.getMessage() + " is missing" : e.toString();
      throw new IllegalArgumentException(
          "cannot use the credentials in %s: %s; 'blackboard credentials' makes them"
              .formatted(folder, cause),
          e);
    }
  }

  /** For either end of a connection, HTTPS included. */
  public SSLContext sslContext() {
    return sslContext;
  }

  /** What HTTP requests carry as {@code Authorization: Bearer}. */
  public String token() {
    return token;
  }

  private static KeyManagerFactory keys(Path folder) throws IOException, GeneralSecurityException {
    KeyStore store = KeyStore.getInstance("PKCS12");
    try (InputStream in = Files.newInputStream(folder.resolve(MEMBER_FILE))) {
      store.load(in, STORE_PASSWORD.toCharArray());
    }
    // The PKIX manager would derive the store's key from its password again for every handshake.
    KeyManagerFactory keys = KeyManagerFactory.getInstance("SunX509");
    keys.init(store, STORE_PASSWORD.toCharArray());
    return keys;
  }

  static TrustManagerFactory trust(Path folder) throws IOException, GeneralSecurityException {
    KeyStore store = KeyStore.getInstance("PKCS12");
    store.load(null, null);
    try (InputStream in = Files.newInputStream(folder.resolve(AUTHORITY_FILE))) {
      store.setCertificateEntry(
          "ca", CertificateFactory.getInstance("X.509").generateCertificate(in));
    }
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(store);
    return trust;
  }
}
