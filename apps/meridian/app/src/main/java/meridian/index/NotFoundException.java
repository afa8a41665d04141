package meridian.index;

/** A lookup names a vertex or an origin that does not exist. */
public final class NotFoundException extends RuntimeException {
  private final String code;

  private NotFoundException(String kind, Object name) {
    super("unknown " + kind + " " + name, null, false, false);
    this.code = "unknown_" + kind;
  }

  static NotFoundException vertex(long id) {
    return new NotFoundException("vertex", id);
  }

  static NotFoundException origin(String name) {
    return new NotFoundException("origin", name);
  }

  /** {@code unknown_vertex} or {@code unknown_origin}. */
  public String code() {
    return code;
  }
}
