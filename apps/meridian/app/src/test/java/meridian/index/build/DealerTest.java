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
import meridian.rules.Delivery;
import meridian.rules.Meridian;
import meridian.rules.MeridianInPlace;
import meridian.rules.Names;
import meridian.rules.Shape;
import meridian.rules.TallMeridian;
import meridian.rules.TallMeridianWithDoors;
import meridian.rules.TieredMeridian;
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
    return deal(tree, new PartitionTable(PartitionTable.ONE_TIER, partitions));
  }

  @ParameterizedTest
  @CsvSource({"2, 16", "16, 16", "64, 17", "1000, 1000"})
  void eachCellIsInItsLevelsTierHoweverManyPartitionsShareThem(int loadedOn, int restoredOn) {
    checkTiers(Schema.of(new TieredMeridian(), null), loadedOn, restoredOn);
    checkTiers(Schema.of(new TallMeridian(), null), loadedOn, restoredOn);
    checkTiers(Schema.of(new TallMeridianWithDoors(), null), loadedOn, restoredOn);
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 12, 100})
  void cellsOfHighNumbersKeepToTiersThatWereAddedInPlace(int partitions) {
    cellCount = Names.MAX_CELLS - 5000;
    Schema before = Schema.of(new Meridian(), null);
    checkTiers(Schema.of(new MeridianInPlace(), before.layout()), partitions, partitions);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 8, 16})
  void theWidestCellsOfALevelGetAPartitionEach(int cells) {
    checkWidestCells(Schema.of(new TallMeridian(), null), cells);
    checkWidestCells(Schema.of(new TallMeridianWithDoors(), null), cells);
  }

  private static void checkWidestCells(Schema schema, int cells) {
    int vertices = 700_000_000;
    var dealer = new Dealer(schema.layout().table(256), vertices, CellTree.Sizes.USUAL);
    assertThat(
            IntStream.range(0, cells)
                .mapToLong(
                    i -> dealer.rootOf(new Plot(vertices / cells * i, vertices / cells, i, 1)))
                .mapToObj(cell -> schema.type(Shape.class).partitionOf(Names.key(cell), 256)))
        .doesNotHaveDuplicates();
  }

  @Test
  void aTallSpacesRequestsWaitForThreePartitionsAndNotTheCoordinator() {
    var deliveries = Schema.of(new TallMeridianWithDoors(), null).type(Delivery.class);
    assertThat(
            IntStream.range(0, 1 << Names.PLACE_BITS)
                .map(place -> deliveries.partitionOf(Delivery.doorOf(Names.placed(0, place)), 256)))
        .containsOnly(1, 2, 3);
  }

  private void checkTiers(Schema schema, int loadedOn, int restoredOn) {
    PartitionTable restored = schema.layout().table(restoredOn);
    assertThat(cells(deal(tree(6), schema.layout().table(loadedOn))))
        .allSatisfy(tree -> {
          int partition = schema.type(Shape.class).partitionOf(Names.key(tree.cell()), restoredOn);
          assertThat(restored.tierOf(partition))
              .isEqualTo(TieredMeridian.tier(Names.level(tree.cell()), restored.tiers()));
        });
  }

  private CellTree deal(CellTree tree, PartitionTable partitions) {
    int vertices = tree.vertexCount();
    // A tree without leaves stands for part of a graph that is too large to be raised.
    boolean whole = cells(tree).anyMatch(cell -> Names.level(cell.cell()) == 0);
    return new Dealer(partitions, whole ? vertices : Integer.MAX_VALUE, CellTree.Sizes.USUAL)
        .deal(tree, new Plot(0, vertices, 0, cellCount));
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
