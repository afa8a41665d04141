package meridian.index.profile;

import blackboard.client.Mirror;
import blackboard.client.MirrorView;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import meridian.index.RoadIndex;
import meridian.rules.Catalog;
import meridian.rules.FeedCopy;
import meridian.rules.FeedCopy.Basis;
import meridian.rules.FeedCopy.Copied;
import meridian.rules.ProfileRow;

/**
 * Makes a profile's traffic as the car's space has it. Any number of copiers may work at once, and
 * stop or pause anywhere, since a {@link FeedCopy} applies only to the state that it was made for.
 * One thread uses each.
 */
public final class FeedCopier {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private final String profile;
  private final String home;
  private final Mirror cars;
  private final Mirror owns;
  private final Consumer<FeedCopy> sender;

  /** As of the copy with {@link #lastToken}. */
  private Comparison.Memory memory = new Comparison.Memory();

  private long lastToken = -1;

  /**
   * @param home the lasting name of the space that {@code cars} mirrors
   * @param sender saves a copy in the space that {@code owns} mirrors
   */
  public FeedCopier(
      String profile, String home, Mirror cars, Mirror owns, Consumer<FeedCopy> sender) {
    this.profile = profile;
    this.home = home;
    this.cars = cars;
    this.owns = owns;
    this.sender = sender;
  }

  public static Copied copied(MirrorView own) {
    return Objects.requireNonNullElse(own.get(Copied.class, Copied.KEY), Copied.NOTHING);
  }

  /** False from a release of the profile's map until its new roads have their traffic. */
  public static boolean isComplete(MirrorView own) {
    Copied copied = copied(own);
    return copied.through() >= 0 && copied.basis().map() == RoadIndex.of(own).catalog().map();
  }

  /** Whether a profile's view has all the traffic of one of the car's runs. */
  public static boolean covers(MirrorView own, String home, long run) {
    Copied copied = copied(own);
    return isComplete(own) && copied.basis().home().equals(home) && copied.through() >= run;
  }

  /** If that view is fresh, the copy is none of a service's, and would hold off all true ones. */
  public boolean isAhead(Copied copied, MirrorView car) {
    return copied.basis().home().equals(home)
        && Math.max(copied.through(), copied.newest()) > car.version();
  }

  public boolean hasMade(Copied copied) {
    return copied.token() == lastToken;
  }

  /** Sends what the profile's latest view lacks, and says whether there was any such thing. */
  public boolean copy() {
    MirrorView own = owns.latest();
    Copied before = copied(own);
    boolean isMadeUp =
        isAhead(before, cars.latest()) && isAhead(before, cars.fresh(PATIENCE).join());
    if (isMadeUp) {
      before = new Copied(before.token(), Copied.NOTHING.basis(), -1, -1, new long[0]);
    }
    // Only a fresh look shows that it is not this mirror's space which has been replaced.
    MirrorView car =
        (before.basis().home().equals(home)
                ? cars.atLeast(before.newest(), PATIENCE)
                : cars.fresh(PATIENCE))
            .join();
    Optional<ProfileRow> row = row(car);
    if (row.isEmpty()
        || (!isMadeUp && covers(own, home, car.version()))
        || !SideMover.hasTaken(car)) {
      return false;
    }
    RoadIndex.of(car).refuseIfDamaged();
    RoadIndex.of(own).refuseIfDamaged();
    var basis =
        new Basis(
            home,
            RoadIndex.of(car).catalog().map(),
            RoadIndex.of(own).catalog().map(),
            row.get().topSpeed());
    var ended = new CompletableFuture<Boolean>();
    boolean isFamiliar = hasMade(before) && basis.equals(before.basis());
    if (isFamiliar) {
      var _ = own.hold(car.hold(ended));
    } else {
      memory = new Comparison.Memory();
      var _ = own.keep(car.keep(ended));
    }
    lastToken = -1;
    try {
      lastToken = new Comparison(car, own, before, basis, sender).run(memory);
    } finally {
      ended.complete(true);
    }
    return true;
  }

  private Optional<ProfileRow> row(MirrorView car) {
    for (ProfileRow row : car.at(ProfileRow.class, Catalog.KEY)) {
      if (row.name().equals(profile) && row.isFed()) return Optional.of(row);
    }
    return Optional.empty();
  }
}
