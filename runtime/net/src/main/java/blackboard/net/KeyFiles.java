package blackboard.net;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.KeyStoreException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.X509TrustManager;

/** The keys and certificates of a folder, as bytes. Two readings are equal if nothing changed. */
record KeyFiles(ByteBuffer authorities, Optional<ByteBuffer> member, Optional<ByteBuffer> https) {
  /** A private key, with its certificate and then those of its authorities. */
  record CertifiedKey(List<KeyManager> managers, List<X509Certificate> chain) {}

  static KeyFiles read(Path folder) throws IOException {
    return new KeyFiles(
        ByteBuffer.wrap(Files.readAllBytes(folder.resolve(Credentials.AUTHORITY_FILE))),
        readIfThere(folder.resolve(Credentials.MEMBER_FILE)),
        readIfThere(folder.resolve(Credentials.HTTPS_FILE)));
  }

  private static Optional<ByteBuffer> readIfThere(Path file) throws IOException {
    try {
      return Optional.of(ByteBuffer.wrap(Files.readAllBytes(file)));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  /** For HTTPS, where every authority in the file counts. */
  X509TrustManager trust() throws IOException, GeneralSecurityException {
    return Trust.ofWebServers(certificates());
  }

  List<X509Certificate> certificates() throws CertificateException {
    var all = CertificateFactory.getInstance("X.509").generateCertificates(in(authorities));
    if (all.isEmpty()) {
      throw new CertificateException(Credentials.AUTHORITY_FILE + " holds no certificate");
    }
    return all.stream().map(X509Certificate.class::cast).toList();
  }

  KeyFiles withHttpsOf(KeyFiles other) {
    return new KeyFiles(authorities, member, other.https);
  }

  static Optional<CertifiedKey> open(String name, Optional<ByteBuffer> file)
      throws KeyStoreException {
    try {
      return file.isEmpty() ? Optional.empty() : Optional.of(open(file.get()));
    } catch (IOException | GeneralSecurityException e) {
      throw new KeyStoreException(name + " cannot be opened: " + KeyFolder.describe(e), e);
    }
  }

  private static CertifiedKey open(ByteBuffer file) throws IOException, GeneralSecurityException {
    char[] password = Credentials.STORE_PASSWORD.toCharArray();
    KeyStore store = KeyStore.getInstance("PKCS12");
    store.load(in(file), password);
    // The PKIX manager would derive the store's key from its password again for every handshake.
    KeyManagerFactory keys = KeyManagerFactory.getInstance("SunX509");
    keys.init(store, password);
    for (String alias : Collections.list(store.aliases())) {
      if (store.entryInstanceOf(alias, KeyStore.PrivateKeyEntry.class)) {
        var chain = Stream.of(store.getCertificateChain(alias)).map(X509Certificate.class::cast);
        return new CertifiedKey(List.of(keys.getKeyManagers()), chain.toList());
      }
    }
    throw new KeyStoreException("it holds no key");
  }

  static ByteArrayInputStream in(ByteBuffer file) {
    byte[] bytes = new byte[file.remaining()];
    file.get(0, bytes);
    return new ByteArrayInputStream(bytes);
  }
}
