import blackboard.api.Program;
import blackboard.api.Rules;

/** In each run, gifts hop from pot to pot. In a later stage, each looks at what pot 0 holds. */
public class Pots implements Program {
  static final long POTS = 11;

  record Gift(long id, long hops) {
    long pot() {
      return (id + hops) % POTS;
    }
  }

  record Pot(long id, long sum) {}

  record Look(long id) {}

  record Sight(long id, long sum) {}

  @Override
  public void define(Rules rules) {
    rules.inRuns();
    var ids = rules.hashed(Long.class);
    var gifts = rules.bag(Gift.class, ids, Gift::pot);
    var pots = rules.table(Pot.class, ids, Pot::id);
    var looks = rules.bag(Look.class, ids, Look::id);
    var sights = rules.bag(Sight.class, ids, Sight::id);

    rules
        .rule("give", gifts)
        .priority(Gift::hops)
        .with(pots.slot())
        .fire((gift, pot, out) -> {
          pot.set(new Pot(gift.pot(), pot.orElse(new Pot(0, 0)).sum() + gift.id()));
          if (gift.hops() > 0) {
            out.emit(gifts, new Gift(gift.id(), gift.hops() - 1));
          } else {
            out.emit(looks, new Look(gift.id()));
          }
        });

    rules
        .rule("look", looks)
        .stage(_ -> 2)
        .with(pots.slot(_ -> 0L))
        .fire((look, pot, out) ->
            out.emit(sights, new Sight(look.id(), pot.orElse(new Pot(0, 0)).sum())));
  }
}
