package meridian.rules;

import blackboard.api.OpenToWriters;

/** Adds or replaces an origin or, if it has no members, removes it. */
public record Define(Standing origin, long map) implements OpenToWriters.Partly {
  /** Tells a release that an origin has changed, and says how in case that comes too late. */
  public record Done(Define define) {
    /** Leaves out the members' names, which only their map can read. */
    static Done of(Define whole) {
      Standing it = whole.origin;
      return new Done(
          new Define(
              new Standing(it.source(), it.name(), it.ids(), new long[0], it.limit()), whole.map));
    }
  }

  @Override
  public boolean isOpenToWriters() {
    return FeedForms.isOrigin(origin);
  }
}
