package blackboard.wire;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** The one digest that names keys, programs and repeated calls. */
public final class Digests {
  /** Never fed. Copying it spares each key a search of the providers. */
  private static final MessageDigest BLANK = find();

  private Digests() {}

  public static MessageDigest sha256() {
    try {
      return (MessageDigest) BLANK.clone();
    } catch (CloneNotSupportedException _) {
      return find();
    }
  }

  private static MessageDigest find() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }
}
