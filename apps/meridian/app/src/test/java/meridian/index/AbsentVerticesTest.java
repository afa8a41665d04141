package meridian.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import meridian.graph.Graph;
import meridian.index.build.CellTree;
import meridian.rules.Change;
import meridian.rules.Edit;
import meridian.rules.Names;
import org.junit.jupiter.api.Test;

class AbsentVerticesTest {
  @Test
  void edgesThroughAVertexThatDoesNotExistLeaveNoTrace() {
    var random = new SplittableRandom(1);
    var space = new Interpreter();
    Graph graph = Graphs.grid(7);
    space.load(graph, List.of(), new CellTree.Sizes(4, 2, 1000));
    var index = new RoadIndex(space);
    var nodes = new Nodes(space, index.catalog());
    long[] ids = graph.ids();
    long[][] before = index.table(ids, ids);
    for (int trial = 0; trial < 100; trial++) {
      long[] real = random.ints(3, 0, ids.length).mapToLong(i -> nodes.end(ids[i])).toArray();
      long home =
          trial % 2 == 0 ? Names.home(real[2]) : Names.cell(random.nextInt(50), random.nextInt(6));
      long absent = Names.vertex(home, 1000);
      space.write(edge(real[0], absent));
      space.write(edge(absent, real[1]));
      space.runInAnyOrder(random);
      assertThat(index.table(ids, ids)).isDeepEqualTo(before);
      assertThat(index.changes(OptionalLong.empty(), 9).rows()).isEmpty();
    }
  }

  private static Change edge(long from, long to) {
    return new Change(
        Names.entry(from, to), new Edit.Traffic(new long[] {from}, new long[] {to}, new int[] {0}));
  }
}
