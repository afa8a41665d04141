package blackboard.wire.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import blackboard.wire.Digests;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A named token as its holder has it. It says where and when it was made, so that a server can tell
 * one that it has yet to hear of from one that is revoked.
 *
 * @param mapVersion the version of the cluster map that first had it
 */
public record Token(long cluster, long mapVersion, String secret) {
  private static final int SECRET_BYTES = 32;
  private static final Pattern FORM =
      Pattern.compile("bb_([0-9a-f]{16})_([0-9]{1,18})_([0-9a-f]{64})");

  public static String drawSecret() {
    byte[] secret = new byte[SECRET_BYTES];
    new SecureRandom().nextBytes(secret);
    return HexFormat.of().formatHex(secret);
  }

  /** A secret has 256 random bits, so its digest gives nothing away and needs no salt. */
  public static String digest(String secret) {
    return HexFormat.of().formatHex(Digests.sha256().digest(secret.getBytes(UTF_8)));
  }

  public static Optional<Token> parse(String text) {
    Matcher parts = FORM.matcher(text);
    return parts.matches()
        ? Optional.of(
            new Token(
                HexFormat.fromHexDigitsToLong(parts.group(1)),
                Long.parseLong(parts.group(2)),
                parts.group(3)))
        : Optional.empty();
  }

  public String text() {
    return "bb_" + HexFormat.of().toHexDigits(cluster) + "_" + mapVersion + "_" + secret;
  }

  /** It leaves the secret out. */
  @Override
  public String toString() {
    return "a token of map " + mapVersion;
  }
}
