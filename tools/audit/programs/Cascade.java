import blackboard.api.Program;
import blackboard.api.Rules;
import java.util.List;
import java.util.stream.LongStream;

/** Each drop falls through three tiers, and adds to two basins in each. */
public class Cascade implements Program {
  static final long TIERS = 3;
  static final long WIDTH = 8;

  record Drop(long id, long step) {
    long basin() {
      return step / 2 * WIDTH + (id + 3 * step) % WIDTH;
    }
  }

  record Basin(long id, long sum) {}

  record Survey(long count) {}

  record Basins(List<Basin> tuples) {}

  @Override
  public void define(Rules rules) {
    var keys = rules.inTiers(1, 1, 1).across(TIERS * WIDTH);
    var drops = rules.bag(Drop.class, keys, Drop::basin);
    var basins = rules.table(Basin.class, keys, Basin::id);

    rules.query(
        Survey.class,
        (survey, snapshot) ->
            new Basins(
                LongStream.range(0, survey.count())
                    .mapToObj(id -> snapshot.at(basins, id).get(0, new Basin(id, 0)))
                    .toList()));

    rules
        .rule("fall", drops)
        .with(basins.slot())
        .fire((drop, basin, out) -> {
          basin.set(new Basin(drop.basin(), basin.orElse(new Basin(0, 0)).sum() + drop.id()));
          if (drop.step() + 1 < 2 * TIERS) out.emit(drops, new Drop(drop.id(), drop.step() + 1));
        });
  }
}
