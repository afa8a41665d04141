package blackboard.node.verbs;

import blackboard.api.Program;
import blackboard.api.Rules;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;

/** A program with times, decimals, ids, sets and maps, as fields and as keys. */
public class Billing implements Program {
  public record Bill(
      UUID id,
      Instant at,
      LocalDate due,
      Duration grace,
      BigDecimal sum,
      Set<String> tags,
      Map<LocalDate, BigDecimal> paid,
      double rate,
      Optional<String> note) {}

  public record Owed(LocalDate due, BigDecimal sum) {}

  public record Charge(LocalDate due, Map<String, BigDecimal> items) {}

  @Override
  public void define(Rules rules) {
    var days = rules.hashed(LocalDate.class);
    var _ = rules.table(Bill.class, rules.hashed(UUID.class), Bill::id);
    var owed =
        rules
            .bag(Owed.class, days, Owed::due)
            .merge((a, b) -> new Owed(a.due(), a.sum().add(b.sum())));
    rules
        .rule("charge", rules.bag(Charge.class, days, Charge::due))
        .fire((charge, out) ->
            charge.items().values().forEach(sum -> out.emit(owed, new Owed(charge.due(), sum))));
  }
}
