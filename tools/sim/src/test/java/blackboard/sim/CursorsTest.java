package blackboard.sim;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Match;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CursorsTest {
  record Row(long id, String owner) {}

  record Job(long id) {}

  record Rows() implements Program {
    @Override
    public void define(Rules rules) {
      var rows = rules.table(Row.class, rules.hashed(Long.class), Row::id);
      rows.index().sortedBy(Row::id);
      rules.bag(Job.class, rules.hashed(Long.class), Job::id);
    }
  }

  @Test
  void aCursorFitsOnlyItsOwnSearch() {
    var script = new Script(3, 6, new Rows());
    script.await(
        script.space.write(LongStream.range(0, 30).mapToObj(id -> new Row(id, "Ann")).toList()));
    Match<Row> all = Match.of(Row.class);
    List<Match<?>> searches =
        List.of(
            all,
            all.orderBy(Row::id),
            all.orderBy(Row::id).descending(),
            all.where(Row::owner, "Ann"),
            Match.of(Job.class));

    for (int issuer = 0; issuer < searches.size() - 1; issuer++) {
      Optional<String> cursor =
          script.await(script.space.page(searches.get(issuer), 10, Optional.empty())).next();
      for (int other = 0; other < searches.size(); other++) {
        var page = script.space.page(searches.get(other), 10, cursor);
        if (other == issuer) assertThat(script.await(page).tuples()).hasSize(10);
        else assertThat(Depot.failureOf(script, page)).hasMessageContaining("another type, order");
      }
    }
  }
}
