package blackboard.wire.control;

import blackboard.wire.space.SpaceSpec;
import java.util.ArrayList;
import java.util.List;

/**
 * The versions that dropped spaces may have used. A space goes on above those of its name, so a
 * mirror that has missed a drop can never take its own version for one of the successor's.
 *
 * @param names the latest to be dropped, oldest first
 * @param forgotten what holds for every name, once the list has had to let some go
 */
public record SpentVersions(List<Name> names, long forgotten) {
  public static final SpentVersions NONE = new SpentVersions(List.of(), 0);

  /**
   * Nobody knows a dropped space's last version. This many last for 31 years at a thousand a
   * second, and JSON's numbers stay exact for 9,000 drops of one name.
   */
  public static final long PER_SPACE = 1_000_000_000_000L;

  static final int MAX_NAMES = 1024;

  /** All versions below {@code end} are spent under this name. */
  public record Name(String name, long end) {
    public static Name of(SpaceSpec dropped) {
      return new Name(dropped.name(), dropped.firstVersion() + PER_SPACE);
    }
  }

  /** The least version that a new space of this name may start at. */
  public long end(String name) {
    return names.stream()
        .filter(it -> it.name.equals(name))
        .mapToLong(Name::end)
        .reduce(forgotten, Math::max);
  }

  /** Whether a space that is being restored has been overtaken, and so may not get its name. */
  public boolean mayOverlap(SpaceSpec restoring) {
    return restoring.firstVersion() < end(restoring.finalName());
  }

  /**
   * Where a restored space starts that would go on at some version. It leaves out whole multiples
   * of {@link #PER_SPACE}, so that its jump can be told from {@link SkippedVersions}.
   */
  public long restoredStart(String name, long version) {
    return version + Math.ceilDiv(Math.max(0, end(name) - version), PER_SPACE) * PER_SPACE;
  }

  SpentVersions with(Name spent) {
    var next = new ArrayList<>(names);
    next.removeIf(it -> it.name.equals(spent.name));
    next.add(spent);
    long oldest = next.size() > MAX_NAMES ? next.removeFirst().end : 0;
    return new SpentVersions(List.copyOf(next), Math.max(forgotten, oldest));
  }
}
