package meridian.rules;

/**
 * What graph is loaded. The loader writes it last, so a run that has it has everything else.
 *
 * @param key always {@link #KEY}
 * @param firstIds the least id of each {@link IdPage}
 */
public record Catalog(long key, long vertexCount, long edgeCount, long root, long[] firstIds) {
  public static final long KEY = 0;
}
