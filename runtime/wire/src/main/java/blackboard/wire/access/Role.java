package blackboard.wire.access;

import blackboard.wire.codec.Since;
import java.util.Locale;

/** What a token may do in its spaces. Each role includes those before it. */
@Since(5)
public enum Role {
  MONITOR,
  READ,
  WRITE,
  ADMIN;

  public boolean includes(Role other) {
    return compareTo(other) >= 0;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
