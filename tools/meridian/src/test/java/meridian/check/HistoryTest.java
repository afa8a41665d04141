package meridian.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.OptionalLong;
import meridian.graph.EdgeList;
import meridian.graph.Graph;
import meridian.graph.Origin;
import meridian.graph.TrafficRow;
import org.junit.jupiter.api.Test;

/** The road 1-2-3 takes 20 and the bypass 1-3 takes 25. Run 5 closes 2-3, and run 8 resets it. */
class HistoryTest {
  private final History history = history();

  private static History history() {
    var edges = new EdgeList(3);
    edges.add(0, 1, 10);
    edges.add(1, 2, 10);
    edges.add(0, 2, 25);
    Graph graph = edges.toGraph(3);
    var history = new History(graph, graph.weights());
    history.add(5, graph.edge(1, 2), 1);
    history.add(5, graph.edge(1, 2), TrafficRow.CLOSED);
    history.add(8, graph.edge(1, 2), TrafficRow.RESET);
    return history;
  }

  private static Answer trip(long run, long time, long... path) {
    return new Answer(null, 1, 3, run, time, path);
  }

  private static Answer within(long limit, long time) {
    return new Answer(new Origin("o", new long[] {1}, OptionalLong.of(limit)), 0, 3, 1, time, null);
  }

  @Test
  void acceptsAnswersThatAreRightForTheirRuns() {
    var answers =
        List.of(
            trip(9, 20, 1, 2, 3),
            trip(5, 25, 1, 3),
            trip(4, 20, 1, 2, 3),
            within(20, 20),
            within(19, -1));
    assertThat(history.faults(answers)).isEmpty();
  }

  @Test
  void catchesEachKindOfWrongAnswer() {
    var answers =
        List.of(
            trip(5, 20, 1, 2, 3),
            trip(4, 25, 1, 3),
            trip(5, 25, 1, 2, 3),
            trip(4, 20, 1, 3),
            trip(4, 20, 2, 3),
            trip(4, 20),
            trip(4, -1),
            within(19, 20));
    assertThat(history.faults(answers)).hasSameSizeAs(answers);
  }
}
