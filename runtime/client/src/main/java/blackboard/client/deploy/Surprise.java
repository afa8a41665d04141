package blackboard.client.deploy;

import blackboard.program.ProgramChange;
import blackboard.program.RowExpiry;
import blackboard.program.RuleDef;
import blackboard.program.TupleType;
import blackboard.wire.space.Content;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Something that a program's times would do to stored tuples, and that may well not be meant. */
sealed interface Surprise {
  TupleType type();

  boolean befalls(Content content, long epochMillis);

  /** What the program would do to some, such as "3 of the 10". */
  String inWords(String some);

  /** If not, the program may well be unchanged in this, and a look at a snapshot must do. */
  default boolean isWorthAHold() {
    return true;
  }

  static List<Surprise> of(ProgramChange change) {
    return Stream.<Stream<? extends Surprise>>of(
            change.harsherExpiries().stream().map(DueRows::new),
            change.expiriesByNewFields().stream().map(RowsWithoutTime::new),
            change.bagsThatExpireSooner().stream().map(OldTuples::new),
            change.deadlinesThatMayBeUnset().stream()
                .map(it -> new UnsetDeadlines(it, change.presentDeadline(it))))
        .<Surprise>flatMap(it -> it)
        .toList();
  }

  record DueRows(RowExpiry expiry) implements Surprise {
    @Override
    public TupleType type() {
      return expiry.table();
    }

    @Override
    public boolean befalls(Content row, long epochMillis) {
      return expiry.isDue(row.bytes(), epochMillis);
    }

    @Override
    public String inWords(String some) {
      String rows = some + " rows of " + type();
      return expiry
          .move()
          .map(it -> "at once move " + rows + " to " + it.bag())
          .orElse("at once delete " + rows);
    }
  }

  record RowsWithoutTime(RowExpiry expiry) implements Surprise {
    @Override
    public TupleType type() {
      return expiry.table();
    }

    @Override
    public boolean befalls(Content row, long epochMillis) {
      return expiry.lacksTime(row.bytes());
    }

    @Override
    public String inWords(String some) {
      return "never expire %s rows of %s, until they are written with a time"
          .formatted(some, type());
    }
  }

  /** Only a held space tells the ages of all tuples, and a node of 0.7.0 not even then. */
  record OldTuples(TupleType type) implements Surprise {
    @Override
    public boolean befalls(Content content, long epochMillis) {
      long ageMillis =
          content instanceof Content.Stored it ? it.ageMillis().orElse(Long.MAX_VALUE) : 0;
      return ageMillis >= type.expiryAge().orElseThrow().toMillis();
    }

    @Override
    public String inWords(String some) {
      return "at once delete %s tuples of %s".formatted(some, type);
    }
  }

  /** Tuples whose added instant reads as the epoch. */
  record UnsetDeadlines(RuleDef rule, Optional<RuleDef> present) implements Surprise {
    @Override
    public TupleType type() {
      return rule.trigger();
    }

    @Override
    public boolean befalls(Content tuple, long epochMillis) {
      return isUnset(rule, tuple, epochMillis)
          && present.filter(it -> isUnset(it, tuple, epochMillis)).isEmpty();
    }

    @Override
    public boolean isWorthAHold() {
      return present.isEmpty();
    }

    private static boolean isUnset(RuleDef rule, Content tuple, long epochMillis) {
      return rule.instantFor(tuple.bytes())
          .filter(millis -> millis <= Math.min(epochMillis, RuleDef.NEAR_EPOCH_MILLIS))
          .isPresent();
    }

    @Override
    public String inWords(String some) {
      return ("at once fire the rule \"%s\" on %s tuples of %s, whose instant reads as 1970, as an"
              + " added field does (a when() can leave them out)")
          .formatted(rule.name(), some, type());
    }
  }
}
