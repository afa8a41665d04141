package meridian.index.load;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.program.Schema;
import blackboard.wire.control.Member;
import blackboard.wire.space.PartitionTable;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import meridian.index.ProgramMaker;
import meridian.index.build.CellTree;
import meridian.rules.Blueprint;
import meridian.rules.Delivery;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ArchitectTest {
  private static final int TALL = 790_000_000;

  private static Architect architect(int vertices) {
    return new Architect(vertices, CellTree.Sizes.USUAL);
  }

  @ParameterizedTest
  @CsvSource({
    "1000, 12, 2, 1 9 2",
    "20000000, 12, 3, 1 7 2 2",
    "17400000, 33, 3, 2 24 5 2",
    "5000000, 64, 1, 4 42 11 5 2",
    "17400000, 256, 3, 2 217 32 5",
    "790000000, 256, 5, 2 175 40 20 10 5 2 2"
  })
  void theSubtreesGetMostPartitions(int vertices, int partitions, int localLevel, String sizes) {
    Blueprint blueprint = architect(vertices).blueprint(partitions);
    var table = new PartitionTable(blueprint.shares(), partitions);
    assertThat(blueprint.localLevel()).isEqualTo(localLevel);
    assertThat(IntStream.range(0, table.tiers()).mapToObj(tier -> "" + table.size(tier)))
        .containsExactly(sizes.split(" "));
  }

  @ParameterizedTest
  @CsvSource({
    "33, 3, 1, 400, false",
    "64, 16, 3, 400, false",
    "100, 25, 3, 400, false",
    "48, 1000, 1, 125, true",
    "64, 1000, 1, 125, true",
    "128, 32, 1, 125, true",
    "1000, 1000, 1, 125, true"
  })
  void aWideSpaceHasOneDoorAndWorksAhead(
      int partitions, int nodes, int doors, long pace, boolean isAhead) {
    Blueprint blueprint = architect(17_400_000).blueprint(partitions, nodes);
    Schema schema = Schema.of(ProgramMaker.of(blueprint), null);
    assertThat(blueprint.doors()).isEqualTo(doors);
    assertThat(schema.paceMillis()).isEqualTo(pace);
    assertThat(schema.tiersInAnyOrder()).isEqualTo(isAhead);
  }

  @Test
  void everyGraphAndCountOfPartitionsHasALayout() {
    for (int vertices = 1; vertices > 0; vertices *= 2) {
      for (int partitions = 1; partitions <= 4096; partitions += 1 + partitions / 30) {
        List<Integer> shares = architect(vertices).blueprint(partitions).shares();
        assertThat(shares).hasSizeBetween(3, 8).allMatch(share -> share > 0 && share <= 1000);
        assertThat(shares.stream().mapToInt(it -> it).sum()).isEqualTo(512);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {64, 256, 385, 1000})
  void aTallGraphHasOneDoorBesideTheCoordinator(int partitions) {
    Blueprint blueprint = architect(TALL).blueprint(partitions);
    Schema schema = Schema.of(ProgramMaker.of(blueprint), null);
    assertThat(blueprint.doors()).isOne();
    assertThat(schema.layout().table(partitions).size(0)).isEqualTo(2);
    assertThat(schema.type(Delivery.class).partitionOf(1L, partitions)).isOne();
  }

  @ParameterizedTest
  @CsvSource({
    "1000000, 3, 11, 12",
    "20000000, 3, 2, 12",
    "20000000, 3, 11, 33",
    "790000000, 32, 16, 256"
  })
  void aLargeGraphGetsAPartitionForEachCore(int vertices, int nodes, int cores, int partitions) {
    var member = new Member(1, new Member.Profile("", "", "", "", cores, 0), 0, true, false);
    assertThat(
            architect(vertices)
                .partitionsOn(Collections.nCopies(nodes, member), 3L * vertices, () -> 1L << 34))
        .isEqualTo(partitions);
  }

  @ParameterizedTest
  @CsvSource({
    "50000000, 1000, 500, 256",
    "50000000, 200, 500, 256",
    "50000000, 128, 500, 256",
    "1000000000, 1000, 1000, 481",
    "2000000000, 1000, 500, 1000",
    "50000000, 1000, 0, 1000"
  })
  void manyNodesGetMorePartitionsOnlyIfFewerWouldNotFit(
      long edges, int nodes, long megabytes, int partitions) {
    var member = new Member(1, new Member.Profile("", "", "", "", 1, 0), 0, true, false);
    var members = Collections.nCopies(nodes, member);
    assertThat(
            architect((int) (edges / 3)).partitionsOn(members, edges, () -> megabytes * 1_000_000))
        .isEqualTo(partitions);
  }
}
