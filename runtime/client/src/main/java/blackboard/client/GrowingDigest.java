package blackboard.client;

import org.jspecify.annotations.Nullable;

/** A digest that comes to hold much more than its rows. That counts towards its mirror's bound. */
public abstract class GrowingDigest extends Digest {
  /** Null unless the mirror keeps it. */
  private @Nullable DigestCache shelf;

  private long grownBytes;

  protected GrowingDigest() {}

  /** Notes more bytes that it holds, or fewer if negative. It takes a lock. */
  protected final synchronized void grow(long bytes) {
    grownBytes += bytes;
    if (shelf != null) shelf.grew(bytes);
  }

  /** Is told the mirror's bound before any other reader finds it. */
  protected void keptWithin(long mirrorBytes) {}

  final synchronized void moveTo(@Nullable DigestCache next) {
    if (shelf != null) shelf.grew(-grownBytes);
    shelf = next;
    if (next != null) next.grew(grownBytes);
  }
}
