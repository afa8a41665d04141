package meridian.index.search;

/** A lookup that was to be brief has found that it needs a long search of the open cells. */
public final class LongSearchException extends RuntimeException {
  public LongSearchException() {
    super("the lookup needs a long search", null, false, false);
  }
}
