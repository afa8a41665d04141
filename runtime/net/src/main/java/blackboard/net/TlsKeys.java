package blackboard.net;

import blackboard.net.KeyFiles.CertifiedKey;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/** One reading of a folder's keys and certificates, ready for handshakes. */
final class TlsKeys {
  final KeyFiles files;

  /** For either end of a connection to a node, or between regional services. */
  final SSLContext members;

  /** When each key's certificate ends, or that of its authority if that is sooner, by file. */
  final SortedMap<String, Instant> expiries = new TreeMap<>();

  private final X509TrustManager trust;
  private final Optional<CertifiedKey> member;
  private final Optional<CertifiedKey> web;
  private @Nullable SSLContext https;

  /**
   * Opens the files.
   *
   * @param servesHttps whether to open that key too, which would slow the start of each command
   */
  TlsKeys(KeyFiles files, boolean servesHttps) throws IOException, GeneralSecurityException {
    this.files = files;
    member = KeyFiles.open(Credentials.MEMBER_FILE, files.member());
    trust =
        Trust.ofMembers(files.certificates(), member.map(CertifiedKey::chain).orElse(List.of()));
    web = KeyFiles.open(Credentials.HTTPS_FILE, files.https().filter(_ -> servesHttps));
    members = context(member, new OnlyMembers(trust));
    if (servesHttps) https = httpsContext();
    member.ifPresent(key -> expiries.put(Credentials.MEMBER_FILE, end(key)));
    web.ifPresent(key -> expiries.put(Credentials.HTTPS_FILE, end(key)));
  }

  /** For either end of an HTTPS connection. Most commands make none, and need not wait for it. */
  synchronized SSLContext https() {
    try {
      if (https == null) https = httpsContext();
      return https;
    } catch (IOException | GeneralSecurityException e) {
      throw new IllegalArgumentException("cannot use Java's trust store: " + e.getMessage(), e);
    }
  }

  private SSLContext httpsContext() throws IOException, GeneralSecurityException {
    return context(web.or(() -> member), files.trust());
  }

  /** Throws if these cannot take the place of a member's, as while files are being replaced. */
  void checkMember() throws CertificateException {
    CertifiedKey key =
        member.orElseThrow(() -> new CertificateException(Credentials.MEMBER_FILE + " is missing"));
    try {
      trust.checkClientTrusted(key.chain().toArray(X509Certificate[]::new), "EC");
    } catch (CertificateException e) {
      throw new CertificateException(
          "%s has expired, or is signed by no authority in %s"
              .formatted(Credentials.MEMBER_FILE, Credentials.AUTHORITY_FILE),
          e);
    }
  }

  /** Whether the key for HTTPS has expired or is not yet valid, so that clients would refuse it. */
  boolean isHttpsKeyOutOfDate(Instant now) {
    return web.map(key -> key.chain().getFirst())
        .filter(it ->
            now.isBefore(it.getNotBefore().toInstant())
                || now.isAfter(it.getNotAfter().toInstant()))
        .isPresent();
  }

  private static Instant end(CertifiedKey key) {
    return Collections.min(key.chain().stream().map(it -> it.getNotAfter().toInstant()).toList());
  }

  private static SSLContext context(Optional<CertifiedKey> key, TrustManager trust)
      throws GeneralSecurityException {
    SSLContext context = SSLContext.getInstance("TLSv1.3");
    KeyManager[] keys =
        key.map(CertifiedKey::managers).orElse(List.of()).toArray(KeyManager[]::new);
    context.init(keys, new TrustManager[] {trust}, null);
    return context;
  }

  /**
   * A member's certificate is good for both ends of a connection. One for HTTPS is good only for a
   * server, and must not let that server pose as a node and collect its callers' tokens.
   */
  private record OnlyMembers(X509TrustManager trust) implements X509TrustManager {
    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type)
        throws CertificateException {
      trust.checkClientTrusted(chain, type);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type)
        throws CertificateException {
      trust.checkClientTrusted(chain, type);
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
      return trust.getAcceptedIssuers();
    }
  }
}
