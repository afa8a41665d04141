package meridian.service;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.client.Deployment;
import blackboard.client.Match;
import blackboard.client.Space;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.command.CarryOverCommand;
import meridian.command.LoadCommand;
import meridian.index.MeridianSpace;
import meridian.index.load.Loader;
import meridian.index.load.ProfileList;
import meridian.osm.ProfileFile;
import meridian.rules.SidePlace;
import meridian.rules.SideReview;
import meridian.rules.SideRoad;
import meridian.service.Ladder.Users;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;
import tools.jackson.databind.JsonNode;

/**
 * Holds a car and a truck to the {@link RoadModel}, from the spaces that 0.7.0 left, through
 * releases that renumber nodes or lose their loader, added edges and moves to another space.
 */
@Timeout(300)
class RoadsByPlaceTest {
  private static final int STEPS = Integer.getInteger("steps", 7);
  private static final int STEPS_ON_OLD_RULES = 2;

  @TempDir Path folder;
  private final RoadModel model = new RoadModel();
  private final List<Runnable> repeats = new ArrayList<>();
  private Random random = new Random(0);
  private FeedRig rig;
  private Service service;
  private String space = FeedRig.SPACE;
  private boolean isFinalized;

  @BeforeEach
  void restore() throws Exception {
    rig = FamilyFixture.restored(folder);
    service = rig.serve(_ -> {});
    model.row(2, "closed", false);
    model.row(3, "200000", false);
    model.incidents.put("works", model.truck.named(5));
  }

  @AfterEach
  void stop() {
    rig.close();
  }

  static IntStream seeds() {
    int first = Integer.getInteger("seed", 0);
    return IntStream.range(first, first + Integer.getInteger("seeds", 1));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void confirmedTrafficStaysWithItsRoad(int seed) throws Exception {
    random = new Random(seed);
    for (int step = 0; step < STEPS; step++) {
      if (step == STEPS_ON_OLD_RULES) finalizeUpgrade();
      act(12);
      boolean renumbers = isFinalized && random.nextInt(3) == 0;
      Ladder next = Ladder.of(renumbers ? random.nextInt(3) : model.truck.shift(), random);
      if (step % 6 == 5) {
        carryOver(step);
      } else if (isFinalized && random.nextInt(4) == 0) {
        release(null, next);
      } else {
        release(next, next);
      }
      check("after step " + step);
    }
  }

  @Test
  void theCommandMovesNoClosureWithItsIdsEvenBeforeFinalize() {
    var renumbered = new Ladder(1, Collections.nCopies(Ladder.RUNGS, Users.ALL));
    load(renumbered, "--replace");
    assertThat(listed("car")).isEmpty();
    assertThat(listed("truck")).isEmpty();
  }

  @Test
  void norToAnotherRoadOfTheTrucks() {
    finalizeUpgrade();
    load(
        new Ladder(1, Collections.nCopies(Ladder.RUNGS, Users.TRUCKS)),
        "--replace",
        "--profile=truck");
    assertThat(listed("truck")).isEmpty();
  }

  @Test
  void aTruckOnTheOldMapKeepsAllItsTrafficWhenOnlyTheCarsIsRenumbered() {
    finalizeUpgrade();
    put("crash", 1);
    row(0, "closed", false);
    for (int shift = 1; shift < 3; shift++) {
      var next = new Ladder(shift, Collections.nCopies(Ladder.RUNGS, Users.ALL));
      load(next, "--replace", "--profile=car");
      model.switchCar(next);
      row(7, "closed", false);
      check("after the car's release");
      assertThat(listed("truck")).hasSize(5);
    }
    rig.ok("DELETE /v1/incidents/crash", "");
    assertThat(listed("truck")).hasSize(4);
  }

  @Test
  void theNextCommandForgetsTheRoadsThatADeadOneHasLost() {
    finalizeUpgrade();
    var bare = new Ladder(0, Collections.nCopies(Ladder.RUNGS, Users.NOBODY));
    new ProfileList(rig.node.client(), space, _ -> {}).beginRound(List.of(space));
    rig.load(ProfileFile.named("truck"), bare.text().write(folder), _ -> {});

    load(Ladder.RELEASED, "--replace", "--profile=truck");

    model.row(2, "reset", false);
    model.row(3, "reset", false);
    check("once its roads are back");
  }

  /** The next command repeats the release, goes back, or first does something else. */
  @ParameterizedTest
  @ValueSource(strings = {"repeat", "back", "car first"})
  void aRoadThatIsBetweenTwoMapsKeepsItsTrafficAndTakesRows(String next) {
    finalizeUpgrade();
    row(6, "closed", false);
    row(7, "closed", false);
    var trucks = new Ladder(0, Collections.nCopies(Ladder.RUNGS, Users.TRUCKS));
    beginRound(true);
    rig.releaseAndDieAtTheSwitch(trucks.text().read(folder));
    model.switchCar(trucks);
    check("between the maps");
    assertThat(rig.ok("POST /v1/speeds", Ladder.ends(7) + ",5").path("rejected")).isEmpty();
    row(7, "reset", false);

    if (next.equals("car first")) {
      new ProfileList(rig.node.client(), space, _ -> {}).beginRound(List.of());
      load(trucks, "--replace", "--profile=car");
    }
    Ladder last = next.equals("back") ? Ladder.RELEASED : trucks;
    load(last, "--replace");
    model.switchCar(last);
    model.truck = last;
    check("after the next command");
  }

  /** The rules of 0.7.0 did not note when a road was written. */
  @Test
  void aRepeatFromBeforeARoundDoesNotReachARoadBetweenMaps() {
    var bare = new Ladder(0, Collections.nCopies(Ladder.RUNGS, Users.NOBODY));
    String open = Ladder.ends(8) + ",open";
    JsonNode first = rig.ok("POST /v1/traffic", open, "Idempotency-Key", "k");
    var trucks = new Ladder(0, Collections.nCopies(Ladder.RUNGS, Users.TRUCKS));
    load(trucks, "--replace", "--profile=truck");
    rig.ok("POST /v1/traffic", Ladder.ends(8) + ",closed");
    finalizeUpgrade();
    beginRound(false);
    rig.load(ProfileFile.named("truck"), bare.text().write(folder), _ -> {});

    assertThat(rig.ok("POST /v1/traffic", open, "Idempotency-Key", "k")).isEqualTo(first);
  }

  /** Expected to fail: the repeat should get the first reply. */
  @Test
  void knownIssueTheRepeatOfARowBetweenTwoMapsIsRejectedThoughItApplied() {
    finalizeUpgrade();
    row(6, "closed", false);
    beginRound(true);
    var trucks = new Ladder(0, Collections.nCopies(Ladder.RUNGS, Users.TRUCKS));
    rig.releaseAndDieAtTheSwitch(trucks.text().read(folder));
    listed("truck");
    for (int rejected = 0; rejected < 2; rejected++) {
      JsonNode reply = rig.ok("POST /v1/traffic", Ladder.ends(6) + ",open", "Idempotency-Key", "k");
      assertThat(reply.path("rejected")).hasSize(rejected);
      listed("truck");
    }
  }

  @Test
  void aLateIncidentReachesATruckOnTheOldMapBeforeTheLoaderSettles() {
    finalizeUpgrade();
    var renumbered = new Ladder(1, Collections.nCopies(Ladder.RUNGS, Users.ALL));
    beginRound(true);
    releaseCar(renumbered, () -> put("late", 0));
  }

  @Test
  void aLateIncidentReachesACarThatFollowsTheTruckToANewNumbering() {
    finalizeUpgrade();
    var open = new Ladder(1, Collections.nCopies(Ladder.RUNGS, Users.ALL));
    load(open, "--replace", "--profile=truck");
    model.truck = open;
    Consumer<String> hook =
        step -> {
          if (step.equals("switching")) put("late", 2);
        };
    new Loader(rig.node.client(), space, Deployment.DEFAULT, hook)
        .load(open.text().read(folder), List.of(), true);
    model.switchCar(open);
    assertThat(listed("car")).hasSize(1);
    check("after both releases");
  }

  @Test
  void aLateReviewSparesWhatWasConfirmedSince() {
    finalizeUpgrade();
    Space car = rig.space();
    var round = new SideReview.Round(7, 0, List.of(), false);
    car.write(round);
    List<SidePlace> seen =
        car.readAll(Match.of(SideRoad.class)).stream()
            .map(it -> SidePlace.unknown(it.id()))
            .toList();
    rig.ok("POST /v1/traffic", Ladder.ends(2) + ",closed");

    car.write(
        new SideReview(0, new SideReview.Round(6, 0, List.of(), false), List.of(), seen, false));
    check("after a rival's review");
    car.write(new SideReview(0, round, List.of(), seen, true));
    model.row(3, "reset", false);
    check("after its own");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aProfileThatIsRestoredAfterAReleaseFindsItsTraffic(boolean hasNewRules) throws Exception {
    if (hasNewRules) finalizeUpgrade();
    row(1, "closed", false);
    service.close();
    rig.node.client().drop(space + "-truck");
    var users = new ArrayList<>(model.car.users());
    users.set(1, Users.TRUCKS);
    var next = new Ladder(0, users);
    rig.releaseAndDieAtTheSwitch(next.text().read(folder));
    model.switchCar(next);
    load(next, "--replace");

    FamilyFixture.restore(rig, "truck");
    service = rig.serve(_ -> {});
    check("after its restore");
  }

  @Test
  void aSpeedThatMissesTheCarsAddedEdgeSaysSo() {
    rig.ok("POST /v1/traffic?add=true", Ladder.ends(4) + ",200000");
    assertThat(rig.ok("POST /v1/speeds", Ladder.ends(4) + ",0").at("/warnings/0/reason").asString())
        .contains("takes no speeds");
  }

  private void finalizeUpgrade() {
    rig.node.finalizeUpgrade();
    for (String name : List.of(space, space + "-truck")) {
      while (!MeridianSpace.hasCurrentRules(rig.node.client().find(name).orElseThrow())) {
        LockSupport.parkNanos(20_000_000);
      }
    }
    isFinalized = true;
  }

  /** As the command does it, with traffic just before each switch. */
  private void release(@Nullable Ladder cars, Ladder trucks) {
    if (cars != null) model.addedEdges().forEach(number -> row(number, "reset", true));
    ProfileList list = beginRound(cars != null);
    model.forgetRoadsOfNoMap();
    if (cars != null) {
      releaseCar(cars, this::putIncidents);
      if (!isFinalized) model.forgetRoadsOfNoMap();
      check("between the switches");
      act(4);
      // The loader dies between the maps, and the next goes on.
      if (isFinalized && random.nextBoolean()) list = beginRound(false);
    }
    rig.load(
        space,
        ProfileFile.named("truck"),
        trucks.text().write(folder),
        2,
        step -> {
          if (step.equals("switching")) putIncidents();
        });
    model.truck = trucks;
    // A loader that dies here leaves its end to the next.
    if (!isFinalized || random.nextBoolean()) {
      list.endRound();
      model.forgetRoadsOfNoMap();
    }
  }

  private ProfileList beginRound(boolean withCar) {
    var list = new ProfileList(rig.node.client(), space, _ -> {});
    list.beginRound(withCar ? List.of(space, space + "-truck") : List.of(space + "-truck"));
    return list;
  }

  private void releaseCar(Ladder next, Runnable beforeSwitch) {
    Consumer<String> hook =
        step -> {
          if (step.equals("switching")) beforeSwitch.run();
          if (step.contains("is served from")) {
            model.switchCar(next);
            if (isFinalized) check("at the switch");
          }
        };
    new Loader(rig.node.client(), space, Deployment.DEFAULT, hook)
        .load(next.text().read(folder), List.of(), true);
  }

  private void putIncidents() {
    for (int i = 0; i < 3; i++) put("late" + i, random.nextInt(Ladder.RUNGS));
  }

  private void carryOver(int step) throws Exception {
    new ProfileList(rig.node.client(), space, _ -> {}).beginRound(List.of());
    model.forgetRoadsOfNoMap();
    String old = space;
    space = "next" + step;
    load(model.car, "--partitions=" + (random.nextBoolean() ? 3 : 12));
    run(new CarryOverCommand(), List.of("--from=" + old));
    act(12);
    run(new CarryOverCommand(), List.of("--from=" + old));
    load(model.truck, "--profile=truck", "--partitions=2");
    repeats.clear();
    service.close();
    service = rig.serve(space, false, _ -> {});
  }

  private void load(Ladder map, String... flags) {
    List<String> words = new ArrayList<>(List.of(flags));
    words.add("--leftovers=" + folder.resolve("leftovers.csv"));
    words.add(map.text().write(folder).toString());
    run(new LoadCommand(), words);
  }

  private void run(Runnable command, List<String> words) {
    Stream<String> where = Stream.of("--cluster=" + rig.node.address(), "--space=" + space);
    new CommandLine(command).parseArgs(Stream.concat(where, words.stream()).toArray(String[]::new));
    command.run();
  }

  private void act(int times) {
    for (int i = 0; i < times; i++) {
      int number = random.nextInt(Ladder.RUNGS);
      String weight = "" + (200_000 + random.nextInt(1000));
      String incident = List.of("works", "crash", "late0").get(random.nextInt(3));
      switch (random.nextInt(10)) {
        case 0 -> put(incident, number);
        case 1 -> {
          rig.ok("DELETE /v1/incidents/" + incident, "");
          model.end(incident);
        }
        case 2, 3 -> row(number / 2 * 2, weight, true);
        default ->
            row(
                number,
                List.of("closed", "closed", "open", "reset", weight).get(random.nextInt(5)),
                false);
      }
    }
    Collections.shuffle(repeats, random);
    repeats.stream().limit(times).forEach(Runnable::run);
    check("after some traffic");
  }

  private void row(int number, String word, boolean add) {
    String row = Ladder.ends(number) + "," + word;
    String request = "POST /v1/traffic?add=" + add;
    JsonNode reply = model.isBetweenMaps(number) ? rig.ok(request, row) : send(request, row);
    assertThat(reply.path("rejected").isEmpty()).as(row).isEqualTo(model.row(number, word, add));
  }

  private void put(String name, int number) {
    model
        .meant(number)
        .ifPresent(road -> {
          send("PUT /v1/incidents/" + name, "{\"edges\":[[" + Ladder.ends(number) + "]]}");
          model.end(name);
          model.incidents.put(name, road);
        });
  }

  private JsonNode send(String request, String body) {
    if (random.nextBoolean()) return rig.ok(request, body);
    String key = "key" + random.nextLong();
    JsonNode reply = rig.ok(request, body, "Idempotency-Key", key);
    repeats.add(() ->
        assertThat(rig.ok(request, body, "Idempotency-Key", key))
            .as("%s %s again", request, body)
            .isEqualTo(reply));
    return reply;
  }

  private void check(String when) {
    assertThat(listed("car"))
        .as("the car %s", when)
        .containsExactlyInAnyOrderElementsOf(model.rows(Users.CARS));
    assertThat(listed("truck"))
        .as("the truck %s", when)
        .containsExactlyInAnyOrderElementsOf(model.rows(Users.TRUCKS));
  }

  private List<String> listed(String profile) {
    return rig.ok("GET /v1/traffic?profile=" + profile, "")
        .path("rows")
        .valueStream()
        .map(JsonNode::toString)
        .toList();
  }
}
