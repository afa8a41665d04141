package blackboard.node.access;

import blackboard.api.Bag;
import blackboard.api.OpenToWriters;
import blackboard.api.Program;
import blackboard.api.Rules;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Revisions of a program whose tasks all fail. */
public final class Payments {
  private Payments() {}

  public record Memo(long id) {}

  public record Payment(long id) {}

  public record Rate(long id) {}

  public record Draft(long id) {}

  public sealed interface Wish {}

  public record Plain() implements Wish {}

  public record Drastic() implements Wish {}

  public record Order(long id, Wish one, List<Optional<Wish>> many, Map<String, Wish> named) {}

  private static <B> Bag<Long, B> failing(Rules rules, String name, Bag<Long, B> bag) {
    rules
        .rule(name, bag)
        .fire((_, _) -> {
          throw new IllegalStateException("not yet");
        });
    return bag;
  }

  private static Bag<Long, Payment> both(Rules rules) {
    memos(rules);
    return failing(rules, "pay", rules.bag(Payment.class, rules.hashed(Long.class), Payment::id));
  }

  private static void memos(Rules rules) {
    var _ = failing(rules, "note", rules.bag(Memo.class, rules.hashed(Long.class), Memo::id));
  }

  public static final class OnlyMemos implements Program {
    @Override
    public void define(Rules rules) {
      memos(rules);
    }
  }

  public static final class Loose implements Program {
    @Override
    public void define(Rules rules) {
      var _ = both(rules);
    }
  }

  public static final class Guarded implements Program {
    @Override
    public void define(Rules rules) {
      both(rules).neverDiscard("money would vanish");
    }
  }

  @OpenToWriters({Memo.class, Draft.class, Order.class, Plain.class})
  public static final class Limited implements Program {
    @Override
    public void define(Rules rules) {
      new Unlimited().define(rules);
    }
  }

  public static final class Unlimited implements Program {
    @Override
    public void define(Rules rules) {
      memos(rules);
      rules.table(Rate.class, rules.hashed(Long.class), Rate::id);
      rules.table(Draft.class, rules.hashed(Long.class), Draft::id);
      rules.bag(Order.class, rules.hashed(Long.class), Order::id);
    }
  }
}
