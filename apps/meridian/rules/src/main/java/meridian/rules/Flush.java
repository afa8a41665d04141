package meridian.rules;

import java.util.Optional;

/**
 * Asks for one joint run, in which the {@link Gates} send on what they hold.
 *
 * @param order a switch to try at the end of that run
 */
public record Flush(Optional<Switch> order) {
  /** One that waits for the next run. */
  public record FlushDue(Flush flush) {}

  /** A switch that waits for the next run, since its notice has not run out. */
  public record SwitchDue(Switch order) {}
}
