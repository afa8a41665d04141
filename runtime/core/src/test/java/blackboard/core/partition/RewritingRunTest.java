package blackboard.core.partition;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.wire.memory.Use;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import java.util.Arrays;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The walls fill half of the heap. */
class RewritingRunTest {
  record Paint(long wall, int colour, int lastColour) {}

  record Wall(long id, byte[] surface) {}

  private static final int WALL_BYTES = 20_000;
  private static final int WALLS = (int) (SmallNode.HEAP_BYTES / 2 / WALL_BYTES);

  private static final Program PAINTER =
      rules -> {
        rules.inRuns();
        var ids = rules.hashed(Long.class);
        var walls = rules.table(Wall.class, ids, Wall::id);
        var paints = rules.bag(Paint.class, ids, Paint::wall);
        rules
            .rule("paint", paints)
            .with(walls.slot())
            .fire((paint, wall, out) -> {
              byte[] surface = new byte[WALL_BYTES + paint.colour % 2];
              Arrays.fill(surface, (byte) paint.colour);
              wall.set(new Wall(paint.wall, surface));
              if (paint.colour < paint.lastColour) {
                out.emit(paints, new Paint(paint.wall, paint.colour + 1, paint.lastColour));
              }
            });
      };

  private final SmallNode node = new SmallNode(PAINTER);
  private final long firstRun = paint(node, WALLS, 1, 1);

  @Test
  void theLastVersionGivesWayToARunThatReplacesEveryRow() {
    var held = new LongSummaryStatistics();
    node.afterEachStep(() -> held.accept(node.account().heldBytes()));

    assertIsReadable(paint(node, WALLS, 2, 2));
    assertThat((double) held.getMax() / SmallNode.HEAP_BYTES).isBetween(0.7, 0.8);
  }

  @Test
  void itOutlastsARunThatReplacesAFewRowsVeryOften() {
    node.afterEachStep(() -> assertIsReadable(firstRun, firstRun + 1));

    assertIsReadable(paint(node, 10, 2, 200));
  }

  @Test
  void aTinyVersionStaysThoughANeighbourFillsTheAccount() {
    var shared = new SmallNode(PAINTER);
    long run = paint(shared, 2, 1, 1);
    shared.account().open(Use.TUPLES).set(SmallNode.HEAP_BYTES / 2);
    shared.account().open(Use.VERSIONS).set(SmallNode.HEAP_BYTES / 2);
    shared.afterEachStep(() -> assertHasWalls(shared, 2, run, run + 1));

    assertHasWalls(shared, 2, paint(shared, 2, 2, 2000));
  }

  @Test
  void aNeighbourThatReplacesAFewRowsVeryOftenCostsNobodyAVersion() {
    assertSmallSpaceKeepsItsVersionWhile(() -> paint(node, WALLS / 16, 2, 80));
  }

  @Test
  void aNeighbourThatReplacesEveryRowLosesItsOwnVersion() {
    assertSmallSpaceKeepsItsVersionWhile(() -> paint(node, WALLS, 2, 2));
  }

  /** The small space has replaced a 32nd of the heap, and is in the middle of that run. */
  private void assertSmallSpaceKeepsItsVersionWhile(Runnable neighboursRun) {
    int walls = WALLS / 16;
    var small = new SmallNode(PAINTER, node);
    long run = paint(small, walls, 1, 1);
    long[] neighboursRuns = {0};
    small.afterEachStep(() -> {
      boolean isUnderWay = small.read(count(small, run + 1)) instanceof Reply.Refused;
      long heldBytes = small.account().heldBytes(Use.VERSIONS);
      if (isUnderWay && heldBytes >= (long) walls * WALL_BYTES && neighboursRuns[0]++ == 0) {
        neighboursRun.run();
      }
      assertHasWalls(small, walls, run, run + 1);
    });
    paint(small, walls, 2, 20);
    assertThat(neighboursRuns[0]).isPositive();
  }

  private static Request.Read count(SmallNode node, long run) {
    return new Request.Count(run, node.all(Wall.class));
  }

  private static long paint(SmallNode node, int walls, int colour, int lastColour) {
    var paints = IntStream.range(0, walls).<Record>mapToObj(i -> new Paint(i, colour, lastColour));
    return ((Reply.Saved) node.write(paints.toList())).version();
  }

  private void assertIsReadable(long... anyOfRuns) {
    assertHasWalls(node, WALLS, anyOfRuns);
  }

  private static void assertHasWalls(SmallNode node, int walls, long... anyOfRuns) {
    assertThat(Arrays.stream(anyOfRuns).mapToObj(run -> node.read(count(node, run))))
        .anyMatch(reply -> reply instanceof Reply.Counted it && it.count() == walls);
  }
}
