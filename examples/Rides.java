import blackboard.api.Program;
import blackboard.api.Rules;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;

/**
 * Gives each rider a driver from the same zone or the next one, or gives up after five seconds. The
 * two rules compete for the rider, so exactly one fires and there is no timer to cancel.
 */
public class Rides implements Program {
  public record Zone(int x, int y) {
    List<Zone> near() {
      return List.of(
          this, new Zone(x - 1, y), new Zone(x + 1, y), new Zone(x, y - 1), new Zone(x, y + 1));
    }
  }

  public record Rider(long id, Zone zone) {}

  public record Driver(long id, Zone zone) {}

  public record Ride(long rider, OptionalLong driver) {}

  @Override
  public void define(Rules rules) {
    var zones = rules.hashed(Zone.class);
    var riders = rules.bag(Rider.class, zones, Rider::zone);
    var drivers = rules.bag(Driver.class, zones, Driver::zone);
    var rides = rules.bag(Ride.class, rules.hashed(Long.class), Ride::rider);

    rules
        .rule("match", riders)
        .with(drivers.takeAny(rider -> rider.zone().near()))
        .fire((rider, driver, out) ->
            out.emit(rides, new Ride(rider.id(), OptionalLong.of(driver.id()))));

    rules
        .rule("give up", riders)
        .after(Duration.ofSeconds(5))
        .fire((rider, out) -> out.emit(rides, new Ride(rider.id(), OptionalLong.empty())));
  }
}
