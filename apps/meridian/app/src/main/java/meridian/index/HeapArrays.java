package meridian.index;

/** What arrays take of a service's heap. */
public final class HeapArrays {
  /** ZGC gives an array that is large beside the heap whole pages of its own. */
  private static final long PAGE_BYTES = 2 << 20;

  private static final long LARGE_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 512, 256 << 10, 4 << 20);

  private HeapArrays() {}

  /** For an array whose elements take this much. */
  public static long bytes(long elementBytes) {
    return elementBytes < LARGE_BYTES
        ? elementBytes
        : Math.ceilDiv(elementBytes, PAGE_BYTES) * PAGE_BYTES;
  }
}
