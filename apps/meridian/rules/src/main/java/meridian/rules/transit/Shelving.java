package meridian.rules.transit;

import java.util.List;

/** A loader's step. */
public record Shelving(Step step, List<Edition> editions) {
  /** What to do with the editions. */
  public enum Step {
    /** Their pages are about to be written. */
    BEGIN,
    /** Serve them beside the others, unless one's name is taken. */
    ADD,
    /** Serve them alone. */
    REPLACE
  }
}
