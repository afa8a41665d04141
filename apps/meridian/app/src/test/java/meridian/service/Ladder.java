package meridian.service;

import static meridian.service.Ladder.Users.ALL;
import static meridian.service.Ladder.Users.CARS;
import static meridian.service.Ladder.Users.NOBODY;
import static meridian.service.Ladder.Users.TRUCKS;

import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.LongStream;
import meridian.osm.MapText;

/**
 * One edition of a map of two long streets and the rungs between them, which lie over a kilometre
 * apart. Those with an odd number have a node in the middle, which only their users' maps know.
 *
 * @param shift how far each rung's number is ahead of its place
 * @param users of the rung at each place
 */
record Ladder(int shift, List<Users> users) {
  static final int RUNGS = 10;

  /** The one in {@link FamilyFixture}. */
  static final Ladder RELEASED =
      new Ladder(0, List.of(ALL, ALL, TRUCKS, TRUCKS, TRUCKS, TRUCKS, CARS, CARS, NOBODY, NOBODY));

  enum Users {
    ALL,
    TRUCKS,
    CARS,
    NOBODY
  }

  /** The first segment of a rung. Its number gives its ids. */
  record Road(int number, int place) {}

  static Ladder of(int shift, Random random) {
    List<Users> choice = List.of(ALL, TRUCKS, TRUCKS, CARS, NOBODY);
    return new Ladder(shift, random.ints(RUNGS, 0, choice.size()).mapToObj(choice::get).toList());
  }

  static String ends(int number) {
    return (1 + number) + "," + (101 + number);
  }

  /** What these ids name here, whoever may use it. */
  Road named(int number) {
    return new Road(number, Math.floorMod(number - shift, RUNGS));
  }

  Optional<Road> road(int number, Users who) {
    return Optional.of(named(number)).filter(it -> List.of(ALL, who).contains(users.get(it.place)));
  }

  MapText text() {
    var map = new MapText();
    long[] bottom = new long[RUNGS];
    long[] top = new long[RUNGS];
    for (int number = 0; number < RUNGS; number++) {
      int place = named(number).place;
      bottom[place] = 1L + number;
      top[place] = (number % 2 == 0 ? 101L : 201L) + number;
      map.node(bottom[place], 10 * place, 0, "").node(top[place], 10 * place, 2, "");
      if (number % 2 == 1) map.node(101 + number, 10 * place, 1, "");
    }
    for (int place = 0; place < RUNGS; place++) {
      long[] nodes =
          LongStream.of(bottom[place], 100 + bottom[place], top[place]).distinct().toArray();
      String tags =
          switch (users.get(place)) {
            case ALL -> "";
            case TRUCKS -> ",access=no,hgv=yes";
            case CARS -> ",hgv=no";
            case NOBODY -> ",access=no";
          };
      map.way(bottom[place], "highway=primary" + tags, nodes);
    }
    return map.way(50, "highway=primary", bottom).way(51, "highway=primary", top);
  }
}
