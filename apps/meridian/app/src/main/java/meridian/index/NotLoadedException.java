package meridian.index;

/** The space holds no graph, or only part of one. */
public final class NotLoadedException extends RuntimeException {
  public NotLoadedException() {
    super("no graph is loaded yet; run 'meridian load', or wait for it to finish");
  }
}
