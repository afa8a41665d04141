package blackboard.client.mirror;

import blackboard.client.mirror.FetchLine.Manners;

/** The {@link FetchLine}s of a mirror. journal/lost-region.md has the reasons for their manners. */
public enum Lane {
  /** Rows that have changed in a gap. Other replies must still get through meanwhile. */
  CATCHING_UP(new Manners(200, 64, 1 << 14, Long.MAX_VALUE)),

  /** Others' rows, for a reader that must not be refused. */
  INSISTING(new Manners(50, 32, 1024, Long.MAX_VALUE)),

  /** Others' rows that are read when all is well. */
  USUAL(new Manners(50, 32, 1024, 2000)),

  /** Others' rows that are read only because their own holder is away. */
  SPARE(new Manners(20, 4, 1024, 500));

  @SuppressWarnings("ImmutableEnumChecker") // It is a record of numbers.
  public final Manners manners;

  Lane(Manners manners) {
    this.manners = manners;
  }
}
