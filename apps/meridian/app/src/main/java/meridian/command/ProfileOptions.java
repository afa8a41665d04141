package meridian.command;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import meridian.graph.BadInputException;
import meridian.index.load.ProfileList;
import meridian.osm.OpenStreetMap;
import meridian.osm.Profile;
import meridian.osm.ProfileFile;
import meridian.rules.ProfileRow;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The profiles that a load reads its map for. */
final class ProfileOptions {
  @Option(
      names = "--profile",
      paramLabel = "NAME|FILE",
      split = ",",
      description = {
        "Who travels: car, truck, bike, foot, or a JSON file. Several may be given.",
        "Default: the car or, with --replace, all that are loaded."
      })
  private List<String> given = new ArrayList<>();

  boolean isGiven() {
    return !given.isEmpty();
  }

  /** Those that are named, in their order. */
  List<ProfileFile> read() {
    List<ProfileFile> files = given.stream().map(ProfileFile::named).toList();
    if (files.stream().map(it -> it.profile().name()).distinct().count() < files.size()) {
      throw new BadInputException("two of the profiles have the same name");
    }
    return files;
  }

  /** All that are to be loaded. The others get their traffic from the car, so it comes first. */
  static List<ProfileFile> complete(
      List<ProfileFile> named, @Nullable Path graph, boolean replace, ProfileList loaded) {
    List<ProfileFile> all = new ArrayList<>(named);
    if (named.isEmpty()) {
      Optional<ProfileRow> car = replace ? loaded.find(Profile.CAR) : Optional.empty();
      all.add(car.map(ProfileOptions::stored).orElseGet(ProfileFile::car));
      if (replace && graph != null) {
        loaded.served().forEach(row -> all.add(stored(row)));
      }
    } else if (named.stream().noneMatch(ProfileOptions::isCar) && loaded.carMap().isEmpty()) {
      all.add(ProfileFile.car());
    }
    if ((graph == null || !OpenStreetMap.isMap(graph)) && (!named.isEmpty() || all.size() > 1)) {
      throw new BadInputException(
          named.isEmpty()
              ? "this graph is no OpenStreetMap map, and the space has profiles; first drop their spaces, such as "
                  + loaded.spaceOf(all.getLast().profile().name())
              : "--profile needs an OpenStreetMap file");
    }
    all.sort(Comparator.comparing(it -> !isCar(it)));
    return all;
  }

  private static ProfileFile stored(ProfileRow row) {
    return row.text().isEmpty()
        ? ProfileFile.named(row.name())
        : ProfileFile.parse(row.text(), "the stored profile " + row.name());
  }

  static boolean isCar(ProfileFile file) {
    return file.profile().name().equals(Profile.CAR);
  }

  static ProfileList.Entry entry(ProfileFile file) {
    Profile profile = file.profile();
    boolean isShipped =
        ProfileFile.SHIPPED.contains(profile.name())
            && profile.equals(ProfileFile.named(profile.name()).profile());
    return new ProfileList.Entry(
        profile.name(), isShipped ? "" : file.text(), profile.drives(), profile.topSpeed());
  }
}
