package meridian.rules;

import blackboard.api.OpenToWriters;

/** Adds or replaces an origin or, if it has no members, removes it. */
public record Define(Standing origin, long map) implements OpenToWriters.Partly {
  @Override
  public boolean isOpenToWriters() {
    return FeedForms.isOrigin(origin);
  }
}
