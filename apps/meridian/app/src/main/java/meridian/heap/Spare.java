package meridian.heap;

import org.jspecify.annotations.Nullable;

/** Something that is kept only to save working it out again. {@link Spares} says for how long. */
public abstract class Spare {
  Spares.@Nullable Group group;
  long bytes;

  /** Among all that are kept. */
  int place;

  /** A lost update only blurs the order of eviction. */
  boolean isUsed;

  /** Notes a read. */
  public final void use() {
    if (!isUsed) isUsed = true;
  }

  /** Takes it from where readers find it. It must not block. */
  protected abstract void evict();
}
