package meridian.index.build;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.program.Schema;
import blackboard.program.TupleType;
import blackboard.wire.space.PartitionTable;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.index.ProgramMaker;
import meridian.index.load.Architect;
import meridian.rules.Blueprint;
import meridian.rules.Blueprints;
import meridian.rules.Delivery;
import meridian.rules.Meridian;
import meridian.rules.Names;
import meridian.rules.Shape;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DealerTest {
  private static final TupleType SHAPES = Schema.of(new Meridian(), null).type(Shape.class);

  private int cellCount;

  /** Eight children a cell, down to subtrees of 10,000 vertices. */
  private CellTree tree(int level) {
    boolean local = level == Names.LOCAL_LEVEL;
    List<CellTree> children = Stream.generate(() -> tree(level - 1)).limit(local ? 0 : 8).toList();
    return new CellTree(
        Names.cell(cellCount++, level), new int[local ? 10_000 : 12 << level], children);
  }

  /** The same, but down to leaves of 200. */
  private CellTree wholeTree(int level) {
    List<CellTree> children =
        Stream.generate(() -> wholeTree(level - 1)).limit(level == 0 ? 0 : 8).toList();
    return new CellTree(Names.cell(cellCount++, level), new int[200], children);
  }

  private CellTree deal(CellTree tree, int partitions) {
    return deal(tree, Blueprint.WITHOUT_TIERS, partitions);
  }

  @ParameterizedTest
  @CsvSource({"2, 16", "16, 16", "64, 17", "1000, 1000"})
  void eachCellIsInItsLevelsTierHoweverManyPartitionsShareThem(int loadedOn, int restoredOn) {
    Stream.of(Blueprints.values())
        .filter(it -> it.blueprint.isMadeInTiers())
        .forEach(it -> checkTiers(it.blueprint, schemaOf(it.blueprint), loadedOn, restoredOn));
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 12, 100})
  void cellsOfHighNumbersKeepToTiersThatWereAddedInPlace(int partitions) {
    cellCount = Names.MAX_CELLS - 5000;
    Schema before = Schema.of(new Meridian(), null);
    checkTiers(
        Blueprint.IN_PLACE,
        Schema.of(ProgramMaker.of(Blueprint.IN_PLACE), before.layout()),
        partitions,
        partitions);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 8, 16})
  void theWidestCellsOfALevelGetAPartitionEach(int cells) {
    checkWidestCells(Blueprints.TALL_PAIRED.blueprint, cells);
    checkWidestCells(Blueprints.TALL_PAIRED_WITH_DOORS.blueprint, cells);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 4, 8, 16, 32, 128})
  void soDoAllCellsFromATallGraphsSubtreesUp(int cells) {
    checkWidestCells(new Architect(700_000_000, CellTree.Sizes.USUAL).blueprint(256), cells);
  }

  @Test
  void aTallGraphsRegionsLieWithTheCellAboveThem() {
    int vertices = 700_000_000;
    Blueprint blueprint = new Architect(vertices, CellTree.Sizes.USUAL).blueprint(256);
    var dealer = new Dealer(blueprint, 256, vertices, CellTree.Sizes.USUAL);
    long above = dealer.rootOf(new Plot(70_000_000, 6_000_000, 0, 9000), Names.cell(9001, 6));
    CellTree region = wholeTree(4);
    assertThat(cells(dealer.deal(region, new Plot(75_000_000, 900_000, 0, cellCount), above)))
        .allMatch(tree -> Names.place(tree.cell()) == Names.place(above));
  }

  private static Schema schemaOf(Blueprint blueprint) {
    return Schema.of(ProgramMaker.of(blueprint), null);
  }

  private static void checkWidestCells(Blueprint blueprint, int cells) {
    Schema schema = schemaOf(blueprint);
    int vertices = 700_000_000;
    var dealer = new Dealer(blueprint, 256, vertices, CellTree.Sizes.USUAL);
    assertThat(
            IntStream.range(0, cells)
                .mapToLong(i ->
                    dealer.rootOf(
                        new Plot(vertices / cells * i, vertices / cells, i, 1), Names.NO_CELL))
                .mapToObj(cell -> schema.type(Shape.class).partitionOf(Names.key(cell), 256)))
        .doesNotHaveDuplicates();
  }

  @Test
  void anOldTallSpacesRequestsWaitForThreePartitionsAndNotTheCoordinator() {
    var deliveries = schemaOf(Blueprints.TALL_PAIRED_WITH_DOORS.blueprint).type(Delivery.class);
    assertThat(
            IntStream.range(0, 1 << Names.PLACE_BITS)
                .map(place ->
                    deliveries.partitionOf(
                        Delivery.doorOf(Names.placed(0, place), Blueprint.PAIRED), 256)))
        .containsOnly(1, 2, 3);
  }

  private void checkTiers(Blueprint blueprint, Schema schema, int loadedOn, int restoredOn) {
    PartitionTable restored = schema.layout().table(restoredOn);
    assertThat(cells(deal(tree(6), blueprint, loadedOn)))
        .allSatisfy(tree -> {
          int partition = schema.type(Shape.class).partitionOf(Names.key(tree.cell()), restoredOn);
          assertThat(restored.tierOf(partition))
              .isEqualTo(blueprint.tier(Names.level(tree.cell())));
        });
  }

  private CellTree deal(CellTree tree, Blueprint blueprint, int partitions) {
    int vertices = tree.vertexCount();
    // A tree without leaves stands for part of a graph that is too large to be raised.
    boolean whole = cells(tree).anyMatch(cell -> Names.level(cell.cell()) == 0);
    return new Dealer(
            blueprint, partitions, whole ? vertices : Integer.MAX_VALUE, CellTree.Sizes.USUAL)
        .deal(tree, new Plot(0, vertices, 0, cellCount), Names.NO_CELL);
  }

  @ParameterizedTest
  @CsvSource({"1, 6", "2, 8", "12, 16", "12, 64"})
  void morePartitionsThanAGraphWasLoadedOnShareItEvenly(int loadedOn, int restoredOn) {
    Map<Integer, Long> subtrees =
        cells(deal(tree(6), loadedOn))
            .filter(tree -> Names.level(tree.cell()) == Names.LOCAL_LEVEL)
            .collect(
                Collectors.groupingBy(
                    tree -> SHAPES.partitionOf(Names.key(tree.cell()), restoredOn),
                    Collectors.counting()));
    long share = 4096 / restoredOn;
    assertThat(subtrees.values())
        .hasSize(restoredOn)
        .allSatisfy(count -> assertThat(count).isBetween(share * 9 / 10, share * 11 / 10));
  }

  private static Stream<CellTree> cells(CellTree tree) {
    return Stream.concat(Stream.of(tree), tree.children().stream().flatMap(DealerTest::cells));
  }

  private Map<Integer, List<Integer>> levelsByPartition(int partitions) {
    return cells(deal(tree(6), partitions))
        .collect(
            Collectors.groupingBy(
                tree -> SHAPES.partitionOf(Names.key(tree.cell()), partitions),
                Collectors.mapping(tree -> Names.level(tree.cell()), Collectors.toList())));
  }

  @ParameterizedTest
  @ValueSource(ints = {600, 1000, 1024})
  void noTwoUpperCellsShareOneOfManyPartitionsAndTheFirstHasNone(int partitions) {
    var levels = levelsByPartition(partitions);
    assertThat(levels).hasSize(partitions);
    assertThat(levels.get(0)).containsOnly(Names.LOCAL_LEVEL);
    assertThat(levels.values())
        .allSatisfy(held -> assertThat(held.stream().filter(l -> l > 2)).hasSizeLessThan(2));
  }

  @ParameterizedTest
  @CsvSource({"3, 1", "12, 1", "16, 8", "32, 8", "64, 1"})
  void aTownIsSplitOnlyWhereItWouldOutweighAPartitionsShare(int partitions, int pieces) {
    CellTree town = deal(wholeTree(4), partitions).children().get(3).children().get(5);
    assertThat(
            town.children().stream()
                .flatMap(DealerTest::cells)
                .map(tree -> SHAPES.partitionOf(Names.key(tree.cell()), partitions))
                .distinct())
        .hasSize(pieces);
    assertThat(cells(town))
        .allMatch(tree ->
            tree.children().stream()
                .allMatch(c -> Names.level(c.cell()) < Names.level(tree.cell())));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 12})
  void aFewPartitionsShareTheFirstStageEvenly(int partitions) {
    int share = 4096 / partitions;
    assertThat(levelsByPartition(partitions).values())
        .hasSize(partitions)
        .allSatisfy(held ->
            assertThat(held.stream().filter(l -> l == 2)).hasSizeBetween(share - 5, share + 5));
  }
}
