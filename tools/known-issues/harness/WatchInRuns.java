import blackboard.api.*;
import blackboard.client.*;
import java.util.*;

public class WatchInRuns extends Lab {
  /** A move between two cells reaches the sheet's total in two steps, which cancel. */
  public static class Sheet implements Program {
    public record Total(long sheet, long sum) {}

    public record Move(long sheet, long amount) {}

    public record Delta(long sheet, long amount) {}

    public void define(Rules rules) {
      rules.inRuns();
      var ids = rules.hashed(Long.class);
      var totals = rules.table(Total.class, ids, Total::sheet);
      var deltas = rules.bag(Delta.class, ids, Delta::sheet);
      rules
          .rule("move", rules.bag(Move.class, ids, Move::sheet))
          .fire(
              (move, out) -> {
                out.emit(deltas, new Delta(move.sheet(), -move.amount()));
                out.emit(deltas, new Delta(move.sheet(), move.amount()));
              });
      rules
          .rule("add up", deltas)
          .with(totals.existing(Delta::sheet))
          .fire(
              (delta, total, out) ->
                  total.set(new Total(delta.sheet(), total.get().sum() + delta.amount())));
    }
  }

  public static void main(String[] args) {
    judge(
        180,
        () -> {
          Blackboard cluster = cluster(1);
          cluster.deploy("sheet", Sheet.class, Deployment.withPartitions(2));
          Space sheet = cluster.space("sheet");
          var all = Match.of(Sheet.Total.class);
          sheet.write(new Sheet.Total(1, 100));
          say("read before: " + sheet.readAll(all));
          String cursor = sheet.watch(all);
          sheet.write(new Sheet.Move(1, CONTROL ? 0 : 500));
          say("read after: " + sheet.readAll(all));
          var events = sheet.poll(cursor, Sheet.Total.class, seconds(3)).tuples();
          say("the watch: " + events);
          return events.stream().anyMatch(it -> it.sum() != 100);
        });
  }
}
