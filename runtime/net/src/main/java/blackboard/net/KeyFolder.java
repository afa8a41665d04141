package blackboard.net;

import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a folder's keys and certificates up to date. It compares the files' bytes, which works
 * however they are replaced, and on a thread of its own, so that no handshake waits for a disk.
 */
final class KeyFolder {
  private static final Duration LOOK_EVERY = Duration.ofSeconds(1);
  private static final Duration NOTICE = Duration.ofDays(30);

  /** Files that were refused are tried again, since a certificate may have become valid. */
  private static final int LOOKS_PER_RETRY = 60;

  final Path folder;
  private volatile TlsKeys keys;
  private volatile Optional<String> trouble = Optional.empty();

  // This object's lock guards the rest.
  private @Nullable KeyFiles lastTried;
  private int looks;
  private boolean servesHttps;
  private Consumer<String> log = _ -> {};
  private List<String> logged = List.of();

  private KeyFolder(Path folder) throws IOException, GeneralSecurityException {
    this.folder = folder;
    keys = new TlsKeys(KeyFiles.read(folder), false);
    lastTried = keys.files;
  }

  /** Reads a folder, and goes on looking at it for as long as the result is in use. */
  static KeyFolder follow(Path folder) throws IOException, GeneralSecurityException {
    var followed = new KeyFolder(folder);
    var weak = new WeakReference<>(followed);
    Thread.startVirtualThread(() -> {
      while (!weak.refersTo(null)) {
        LockSupport.parkNanos(LOOK_EVERY.toNanos());
        Optional.ofNullable(weak.get()).ifPresent(KeyFolder::reload);
      }
    });
    return followed;
  }

  TlsKeys now() {
    return keys;
  }

  synchronized void openHttpsKey() throws IOException, GeneralSecurityException {
    if (keys.files.https().isEmpty() && keys.files.member().isEmpty()) {
      throw new NoSuchFileException(Credentials.HTTPS_FILE);
    }
    if (!servesHttps && keys.files.https().isPresent()) keys = new TlsKeys(keys.files, true);
    servesHttps = true;
  }

  synchronized void reportTo(Consumer<String> log) {
    this.log = log;
    logged = List.of();
  }

  /** Files that cannot be used, as when only some have been replaced, leave the old keys in use. */
  synchronized void reload() {
    KeyFiles tried = lastTried;
    lastTried = null;
    try {
      KeyFiles files = KeyFiles.read(folder);
      lastTried = files;
      if (!files.equals(tried) || ++looks % LOOKS_PER_RETRY == 0) {
        adoptEachPart(files);
        trouble = Optional.empty();
      }
    } catch (IOException | GeneralSecurityException | RuntimeException e) {
      trouble =
          Optional.of(
              "a file in %s cannot be used, so the earlier certificates stay: %s"
                  .formatted(folder, describe(e)));
    }
    List<String> warnings = warnings(Instant.now());
    warnings.stream().filter(it -> !logged.contains(it)).forEach(log);
    logged = warnings;
  }

  /**
   * The authorities and the member's key must fit each other, and the key for HTTPS stands alone.
   */
  private void adoptEachPart(KeyFiles files) throws IOException, GeneralSecurityException {
    TlsKeys before = keys;
    try {
      try {
        adopt(files.withHttpsOf(keys.files));
      } finally {
        adopt(keys.files.withHttpsOf(files));
      }
    } finally {
      if (!keys.equals(before)) log.accept("new connections use the new certificates in " + folder);
    }
  }

  private void adopt(KeyFiles files) throws IOException, GeneralSecurityException {
    if (files.equals(keys.files)) return;
    var next = new TlsKeys(files, servesHttps);
    Instant now = Instant.now();
    if (next.isHttpsKeyOutOfDate(now) && !keys.isHttpsKeyOutOfDate(now)) {
      throw new CertificateException(Credentials.HTTPS_FILE + " has expired, or is not yet valid");
    }
    if (keys.files.member().isPresent()) {
      next.checkMember();
    } else if (servesHttps && files.https().isEmpty()) {
      throw new NoSuchFileException(Credentials.HTTPS_FILE);
    }
    keys = next;
  }

  List<String> warnings(Instant now) {
    List<String> warnings = new ArrayList<>(trouble.stream().toList());
    keys.expiries.forEach((file, end) -> {
      if (end.isBefore(now.plus(NOTICE))) {
        warnings.add(
            "the certificate in %s %s at %s; 'blackboard credentials' renews it"
                .formatted(file, end.isBefore(now) ? "expired" : "expires", end));
      }
    });
    return warnings;
  }

  static String describe(Exception e) {
    return e instanceof NoSuchFileException
        ? e.getMessage() + " is missing"
        : e instanceof GeneralSecurityException
            ? Objects.requireNonNullElse(e.getMessage(), e.toString())
            : e.toString();
  }
}
