package blackboard.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import blackboard.wire.access.Token;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Makes a cluster's {@link Credentials}, with the JDK's keytool. */
public final class Authority {
  /**
   * The authority's key. It is needed only to renew certificates, so it can be kept off the
   * servers.
   */
  public static final String KEY_FILE = "authority.p12";

  /** How the name in each of its certificates begins, its own included. */
  private static final String NAME_PREFIX = "CN=Blackboard ";

  /** The whole name of every authority that it makes. Early releases added no UUID. */
  static final Pattern OWN_NAME = Pattern.compile(NAME_PREFIX + "ca( [-0-9a-f]{36})?");

  private static final int VALID_DAYS = 3650;

  /** Browsers refuse a long one: Apple's take 825 days from any authority, and others 398. */
  private static final int HTTPS_DAYS = 397;

  private static final char[] PASSWORD = Credentials.STORE_PASSWORD.toCharArray();

  private Authority() {}

  /**
   * Fills a folder with credentials. In one that has the authority's key, it replaces the member's
   * and the HTTPS certificate and makes only what is missing, so that old and new copies go on
   * working together.
   *
   * @param hosts the names and addresses, beside loopback, under which HTTPS will be reached. A
   *     renewal without any keeps those that it had.
   * @return whether an earlier authority has been given a new token
   */
  public static boolean issue(Path folder, List<String> hosts) throws IOException {
    String names = subjectNames(hosts.isEmpty() ? hostsIn(folder) : hosts);
    Path key = folder.resolve(KEY_FILE);
    boolean renewal = Files.exists(key);
    if (!renewal && Files.exists(folder) && holdsMoreThan(folder, draftOf(key))) {
      throw new IOException(
          "%s is not empty and has no %s; name a new folder, or put that file back"
              .formatted(folder, KEY_FILE));
    }
    makePrivateFolder(folder);
    if (!renewal) {
      make(key, Authority::writeAuthority);
    }
    UsersFiles.keepPrivate(key);
    Path certificate = folder.resolve(Credentials.AUTHORITY_FILE);
    if (!Files.exists(certificate)) {
      make(
          certificate,
          draft ->
              keytool(
                  key, List.of("-exportcert", "-rfc", "-alias", "ca", "-file", draft.toString())));
      Files.setPosixFilePermissions(certificate, PosixFilePermissions.fromString("rw-r--r--"));
    }
    requireTrusted(key, certificate);
    Path token = folder.resolve(Credentials.TOKEN_FILE);
    boolean hadToken = Files.exists(token);
    if (!hadToken) {
      writeToken(folder, Token.drawSecret());
    }
    make(
        folder.resolve(Credentials.MEMBER_FILE),
        draft -> writeKey(draft, key, "member", VALID_DAYS, names, "serverAuth,clientAuth"));
    make(
        folder.resolve(Credentials.HTTPS_FILE),
        draft -> writeKey(draft, key, "https", HTTPS_DAYS, names, "serverAuth"));
    sync(folder.resolve(".."));
    return renewal && !hadToken;
  }

  /** The hosts, beside loopback, of a folder's certificates; none if it has none. */
  public static List<String> hostsIn(Path folder) throws IOException {
    for (String name : List.of(Credentials.HTTPS_FILE, Credentials.MEMBER_FILE)) {
      Path file = folder.resolve(name);
      if (!Files.exists(file)) continue;
      try {
        var own =
            KeyFiles.open(file.toString(), Optional.of(read(file)))
                .orElseThrow()
                .chain()
                .getFirst();
        return Stream.ofNullable(own.getSubjectAlternativeNames())
            .flatMap(Collection::stream)
            .map(it -> String.valueOf(it.get(1)))
            .filter(it -> !List.of("localhost", "127.0.0.1", "0:0:0:0:0:0:0:1").contains(it))
            .toList();
      } catch (GeneralSecurityException | IOException e) {
        throw new IOException(
            "cannot read the hosts in %s: %s. Name them with --host"
                .formatted(file, e.getMessage()),
            e);
      }
    }
    return List.of();
  }

  /** After a change of authority, the old key would sign certificates that nobody accepts. */
  private static void requireTrusted(Path key, Path authorities) throws IOException {
    var trusted = new KeyFiles(read(authorities), Optional.empty(), Optional.empty());
    try {
      var own =
          KeyFiles.open(key.toString(), Optional.of(read(key))).orElseThrow().chain().getFirst();
      if (!trusted.certificates().contains(own)) {
        throw new IOException(
            "%s is the key of an authority that %s does not name; put the current authority's key in its place"
                .formatted(key, Credentials.AUTHORITY_FILE));
      }
    } catch (GeneralSecurityException e) {
      throw new IOException(
          "cannot check %s against %s: %s".formatted(key, authorities, e.getMessage()), e);
    }
  }

  private static ByteBuffer read(Path file) throws IOException {
    return ByteBuffer.wrap(Files.readAllBytes(file));
  }

  /** Makes the folder of a client that has no key. It lacks only its {@link #writeToken token}. */
  public static void prepareClientFolder(Path folder, Credentials cluster) throws IOException {
    Path authorities = folder.resolve(Credentials.AUTHORITY_FILE);
    if (Files.exists(folder) && holdsMoreThan(folder, authorities)) {
      throw new IOException(folder + " is not empty; name a new folder");
    }
    makePrivateFolder(folder);
    make(authorities, draft -> Files.write(draft, cluster.authorities()));
  }

  public static void writeToken(Path folder, String token) throws IOException {
    make(folder.resolve(Credentials.TOKEN_FILE), draft -> Files.writeString(draft, token + "\n"));
  }

  private static void makePrivateFolder(Path folder) throws IOException {
    Files.createDirectories(folder);
    Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwx------"));
  }

  private interface Writer {
    void write(Path draft) throws IOException;
  }

  /** A file is there whole and for good, or not at all, so that a later run can go on. */
  private static void make(Path name, Writer writer) throws IOException {
    Path file = UsersFiles.toReplace(name);
    Path draft = draftOf(file);
    try {
      Files.deleteIfExists(draft);
      UsersFiles.createPrivate(draft);
      writer.write(draft);
      sync(draft);
      Files.move(draft, file, ATOMIC_MOVE);
      sync(Objects.requireNonNull(file.getParent()));
    } finally {
      Files.deleteIfExists(draft);
    }
  }

  private static Path draftOf(Path file) {
    return file.resolveSibling(file.getFileName() + ".new");
  }

  private static void writeAuthority(Path draft) throws IOException {
    // Keytool refuses an empty file, and would create a missing one for all to read.
    try (OutputStream out = Files.newOutputStream(draft)) {
      KeyStore empty = KeyStore.getInstance("PKCS12");
      empty.load(null, null);
      empty.store(out, PASSWORD);
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot write " + draft + ": " + e.getMessage(), e);
    }
    generate(draft, "ca", VALID_DAYS, "-ext", "bc:c", "-ext", "ku:c=keyCertSign");
  }

  private static void writeKey(
      Path draft, Path key, String alias, int days, String names, String uses) throws IOException {
    Files.write(draft, Files.readAllBytes(key));
    generate(draft, alias, days, "-signer", "ca", "-ext", "san=" + names, "-ext", "eku=" + uses);
    removeAuthority(draft);
  }

  private static void removeAuthority(Path file) throws IOException {
    try {
      KeyStore store = KeyStore.getInstance("PKCS12");
      try (InputStream in = Files.newInputStream(file)) {
        store.load(in, PASSWORD);
      }
      store.deleteEntry("ca");
      try (OutputStream out = Files.newOutputStream(file)) {
        store.store(out, PASSWORD);
      }
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot rewrite " + file + ": " + e.getMessage(), e);
    }
  }

  private static String subjectNames(List<String> hosts) {
    List<String> names = new ArrayList<>(List.of("dns:localhost", "ip:127.0.0.1", "ip:::1"));
    for (String host : hosts) {
      if (host.matches("[0-9.]+|.*:.*")) {
        names.add("ip:" + InetAddress.ofLiteral(host).getHostAddress());
      } else if (host.matches("(\\*\\.)?[A-Za-z0-9][A-Za-z0-9.-]*")) {
        names.add("dns:" + host);
      } else {
        throw new IllegalArgumentException("'" + host + "' is not a host name or an IP address");
      }
    }
    return String.join(",", names);
  }

  private static void generate(Path store, String alias, int days, String... more)
      throws IOException {
    List<String> arguments = new ArrayList<>(List.of("-genkeypair", "-alias", alias));
    // Some clients look an authority up by its name alone, so two in one file must differ.
    String mark = alias.equals("ca") ? " " + UUID.randomUUID() : "";
    arguments.addAll(List.of("-dname", NAME_PREFIX + alias + mark));
    arguments.addAll(List.of("-keyalg", "EC", "-groupname", "secp256r1"));
    // Starting a day early lets in a machine whose clock is behind.
    arguments.addAll(List.of("-startdate", "-1d", "-validity", Integer.toString(days)));
    arguments.addAll(List.of(more));
    keytool(store, arguments);
  }

  private static void keytool(Path store, List<String> arguments) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    command.addAll(arguments);
    command.addAll(
        List.of("-keystore", store.toString(), "-storepass", Credentials.STORE_PASSWORD));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    process.getOutputStream().close();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException(output.strip());
    }
  }

  private static void sync(Path path) throws IOException {
    if (Files.isReadable(path)) {
      try (FileChannel channel = FileChannel.open(path)) {
        channel.force(true);
      }
    }
  }

  private static boolean holdsMoreThan(Path folder, Path file) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.anyMatch(other -> !other.equals(file));
    }
  }
}
