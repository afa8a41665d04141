package meridian.osm;

import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Who travels: which ways they may use, and how fast. {@link ProfileFile} reads one. Speeds are in
 * km/h, and a class of way is the value of its {@code highway} tag.
 *
 * @param access the keys that cover it, from the most specific to the most general
 * @param barredWith keys of other vehicles, whose bans bind it too unless a way has its own key
 * @param topSpeed 0 if it has none
 * @param speeds the usual ones, on the classes that are open unless a tag closes them
 * @param ifTagged other classes, each with the most general key that can open it
 * @param taggedSpeed on a way that such a key has opened
 * @param passes the kinds of barrier that do not stop it
 * @param impassable tags, as {@code key=value}, that close a way
 */
public record Profile(
    String name,
    Travel travel,
    List<String> access,
    List<String> barredWith,
    Size size,
    double topSpeed,
    Map<String, Double> speeds,
    double ferrySpeed,
    Map<String, String> ifTagged,
    double taggedSpeed,
    Set<String> passes,
    List<String> impassable) {
  /** The profile of a space's own map, which takes the traffic for all that drive. */
  public static final String CAR = "car";

  /** The profile that journeys walk by. */
  public static final String FOOT = "foot";

  /** It decides which rules of the road apply. */
  public enum Travel {
    DRIVING,
    CYCLING,
    WALKING
  }

  /** In metres and tonnes. No limit applies to a measure that is 0. */
  public record Size(
      double width,
      double height,
      double length,
      double weight,
      double weightRating,
      double axleLoad) {}

  public boolean drives() {
    return travel == Travel.DRIVING;
  }

  boolean walks() {
    return travel == Travel.WALKING;
  }

  /** The most specific of its access keys. */
  String ownKey() {
    return access.getFirst();
  }

  /** Those that may follow a key such as {@code oneway:}, which is all but {@code access}. */
  List<String> modes() {
    return access.stream().filter(key -> !key.equals("access")).toList();
  }

  /** Whether a key, which may name a direction or lanes, is at least as specific as a mode. */
  boolean names(String key, String mode) {
    int rank = access.indexOf(key.split(":", 2)[0]);
    return rank >= 0 && rank <= Math.max(0, access.indexOf(mode));
  }

  /** Whether a key, which may name a direction or lanes, is an access key that can bind it. */
  boolean obeys(String key) {
    String mode = key.split(":", 2)[0];
    return access.contains(mode) || barredWith.contains(mode);
  }

  /** What a report calls one of its kind. */
  String one() {
    return name.equals(CAR) ? "a car" : "the profile " + name;
  }

  /** The same for all of its kind. */
  String all() {
    return name.equals(CAR) ? "cars" : "the profile " + name;
  }
}
