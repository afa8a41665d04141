package meridian.transit.search;

import java.util.List;
import meridian.transit.network.Course;
import meridian.transit.network.Run;

/** A way from one place to another. All times are in seconds since 1970. */
public record Journey(long departure, long arrival, List<Leg> legs) {
  /** A stretch in one vehicle, or without one. */
  public sealed interface Leg {
    Spot from();

    Spot to();

    long departure();

    long arrival();
  }

  /** In a vehicle, between two of its calls. */
  public record Ride(
      Spot from, Spot to, Course course, Run run, long dayStart, int board, int alight)
      implements Leg {
    @Override
    public long departure() {
      return departureOf(run);
    }

    @Override
    public long arrival() {
      return arrivalOf(run);
    }

    /** By another account of the same calls, such as the plan. */
    public long departureOf(Run account) {
      return dayStart + account.time(2 * board + 1);
    }

    public long arrivalOf(Run account) {
      return dayStart + account.time(2 * alight);
    }
  }

  /** On foot or by car. */
  public record Way(Spot from, Spot to, Access.Mode mode, long departure, long arrival)
      implements Leg {}

  public int rides() {
    return (int) legs.stream().filter(Ride.class::isInstance).count();
  }

  public int changes() {
    return Math.max(0, rides() - 1);
  }
}
