package blackboard.net;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/** Which authorities may vouch for whom. */
final class Trust {
  private Trust() {}

  /**
   * A member's name is not checked, so whoever has any certificate of a trusted authority owns the
   * cluster. Only the cluster's own count therefore: those that {@link Authority} has made, and the
   * one behind this process's key. A client has no key to know a handmade authority by, and admits
   * nobody. It also trusts those that its file begins with, since any other is appended.
   *
   * @param ownChain that of the member's key, or empty
   */
  static X509TrustManager ofMembers(List<X509Certificate> listed, List<X509Certificate> ownChain)
      throws IOException, GeneralSecurityException {
    var handmade = listed.stream().takeWhile(it -> ownChain.isEmpty() && !isOwn(it, ownChain));
    return of(Stream.concat(handmade, listed.stream().filter(it -> isOwn(it, ownChain))).toList());
  }

  private static boolean isOwn(X509Certificate authority, List<X509Certificate> ownChain) {
    var name = authority.getSubjectX500Principal();
    return Authority.OWN_NAME.matcher(name.getName()).matches()
        || ownChain.stream().anyMatch(it -> it.getIssuerX500Principal().equals(name));
  }

  /** HTTPS checks the host's name, so the authorities that Java knows are safe there too. */
  static X509TrustManager ofWebServers(List<X509Certificate> listed)
      throws IOException, GeneralSecurityException {
    return of(
        Stream.concat(listed.stream(), Stream.of(managerOf(null).getAcceptedIssuers())).toList());
  }

  private static X509TrustManager of(List<X509Certificate> authorities)
      throws IOException, GeneralSecurityException {
    if (authorities.isEmpty()) {
      throw new CertificateException(
          Credentials.AUTHORITY_FILE + " lacks the cluster's own authority");
    }
    KeyStore store = KeyStore.getInstance("PKCS12");
    store.load(null, null);
    for (X509Certificate each : authorities) {
      store.setCertificateEntry("ca" + store.size(), each);
    }
    return managerOf(store);
  }

  /** Without a store, Java uses its own. */
  private static X509TrustManager managerOf(@Nullable KeyStore store)
      throws GeneralSecurityException {
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(store);
    return (X509TrustManager) trust.getTrustManagers()[0];
  }
}
