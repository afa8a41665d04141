package meridian.service;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.client.Match;
import blackboard.node.Embedded;
import blackboard.program.Schema;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import meridian.graph.Columns;
import meridian.graph.EdgeList;
import meridian.graph.StoredParts;
import meridian.index.MeridianSpace;
import meridian.index.build.CellTree;
import meridian.index.build.Share;
import meridian.index.load.Loader;
import meridian.index.release.Leftovers;
import meridian.rules.Blueprints;
import meridian.rules.Change;
import meridian.rules.Consignment;
import meridian.rules.Edit;
import meridian.rules.FeedEnd;
import meridian.rules.FeedMark;
import meridian.rules.Names;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The requests of a topic's reader, which say where they end. */
@Timeout(120)
class FeedPlacesTest {
  private static final int VERTICES = 600;
  private static final long FEED = -0x1234_5678_9abc_def0L;

  /** Their edges lie in cells of all levels. */
  private static final List<Integer> TAILS = IntStream.range(1, VERTICES).boxed().toList();

  private final FeedRig rig = new FeedRig(Embedded.start());

  @AfterEach
  void stop() {
    rig.close();
  }

  private void load(int partitions, boolean tiers, Runnable meanwhile) {
    var edges = new EdgeList(2 * VERTICES);
    TAILS.forEach(it -> edges.addBothWays(it - 1, it, 1));
    var sizes = CellTree.Sizes.USUAL;
    var graph = StoredParts.of(edges.toGraph(VERTICES), sizes.blockSize(), Columns.TEMPORARY);
    rig.loader(partitions, _ -> meanwhile.run())
        .load(
            new Loader.Job(
                graph,
                List.of(),
                true,
                Leftovers.IGNORED,
                Share.ALL,
                Columns.TEMPORARY,
                Optional.of(tiers),
                Optional.empty()),
            sizes);
  }

  private void serve(int partitions, boolean tiers) throws Exception {
    load(partitions, tiers, () -> {});
    rig.serve(_ -> {});
  }

  private String place(long end, boolean isRepeat) {
    var status = rig.ok("GET /v1/status", "");
    String space =
        FeedPlace.spaceName(status.path("cluster").asString(), status.path("space_id").asInt());
    return "?feed=" + new FeedPlace(new FeedEnd(FEED, end), isRepeat, space).text();
  }

  private void weighAll(String query, int weight, String... headers) {
    String rows =
        TAILS.stream()
            .map(it -> it + "," + (it + 1) + "," + weight)
            .collect(Collectors.joining(" "));
    rig.ok("POST /v1/traffic" + query, rows, headers);
  }

  private void requireAllWeigh(int weight) {
    assertThat(rig.changes()).hasSameSizeAs(TAILS).allMatch(it -> it.endsWith("," + weight + "]"));
  }

  private long end() {
    return rig.ok("GET /v1/feed-end" + place(0, false), "").path("offset").asLong(-1);
  }

  @ParameterizedTest
  @CsvSource({
    "WITHOUT_TIERS, 3, WITHOUT_TIERS",
    "WITHOUT_TIERS, 8, IN_PLACE",
    "WITHOUT_TIERS, 12, IN_PLACE_WITH_DOORS",
    "PAIRED, 8, PAIRED",
    "PAIRED_WITH_DOORS, 16, PAIRED_WITH_DOORS",
    "THREE_DOORS, 16, THREE_DOORS"
  })
  void requestsApplyOnceAndInTurnThroughARelease(
      Blueprints before, int partitions, Blueprints after) throws Exception {
    rig.blueprint = Optional.of(before.blueprint);
    serve(partitions, before != Blueprints.WITHOUT_TIERS);
    int[] weight = {10};
    Runnable round =
        () -> {
          int first = weight[0];
          weight[0] += 3;
          weighAll("", first);
          weighAll(place(first, false), first + 1);
          requireAllWeigh(first + 1);
          weighAll(place(first + 1, false), first);
          weighAll("", first + 2);
          // Neither an idempotency key nor the reader says that these are repeats.
          weighAll(place(first + 1, false), first);
          weighAll(place(first, false), first + 1);
          requireAllWeigh(first + 2);
          assertThat(end()).isEqualTo(first + 1);
        };
    round.run();
    load(partitions, after != Blueprints.WITHOUT_TIERS, round);
    assertThat(MeridianSpace.blueprint(rig.space().spec())).isEqualTo(after.blueprint);
    round.run();
  }

  @Test
  void aReplacedMapsChangesLeaveTheMarkForTheNext() throws Exception {
    serve(3, false);
    long vertex = Names.vertex(Names.cell(0, 0), 0);
    var rows = new Edit.Traffic(new long[] {vertex}, new long[] {vertex + 1}, new int[] {5});
    load(3, false, () -> {});
    rig.space().write(new Consignment(FEED, 7, List.of(new Change(Names.home(vertex), rows))));
    assertThat(rig.space().count(Match.of(FeedMark.class))).isZero();
    weighAll(place(7, false), 5);
    requireAllWeigh(5);
  }

  @Test
  void aLateRaiseLowersNothingAndWaitsForNoRun() throws Exception {
    serve(3, false);
    rig.node.client().pauseRule(FeedRig.SPACE, "repair cell", true);
    weighAll("", 5);
    rig.ok("POST /v1/feed-end" + place(9, false), "");
    rig.ok("POST /v1/feed-end" + place(4, false), "");
    rig.node.client().pauseRule(FeedRig.SPACE, "repair cell", false);
    assertThat(end()).isEqualTo(9);
  }

  @Test
  void knownIssueATupleThatAnyWriterMaySendMakesAReaderSkipRows() throws Exception {
    serve(3, false);
    weighAll(place(1, false), 5);
    var raise = new FeedMark.Raise(FEED, 1000);
    Schema rules = Schema.of(MeridianSpace.rules(rig.space().spec()), null);
    assertThat(rules.writersLimit().orElseThrow().allowsWriteOf(raise)).isTrue();
    rig.space().write(raise);

    weighAll(place(2, false), 6);
    requireAllWeigh(5);
    assertThat(end()).isEqualTo(1000);
  }

  @Test
  void whatTheRulesBeforeHaveSavedIsNotSavedAgain() throws Exception {
    serve(3, false);
    // This is how a request was saved in steps: the first with its end, and the second without.
    weighAll("", 5);
    rig.space().write(new FeedEnd(FEED, 1));
    weighAll("", 6, "Idempotency-Key", "second");
    weighAll("", 7);

    weighAll(place(1, true), 5);
    weighAll(place(2, true), 6, "Idempotency-Key", "second");
    requireAllWeigh(7);
    assertThat(end()).isEqualTo(2);
  }
}
