import blackboard.api.Program;
import blackboard.api.Rules;

/** Votes go to boxes, and the boxes' counts to a total. Each must get all of a run's at once. */
public class Ballots implements Program {
  static final long BOXES = 9;

  record Vote(long id) {}

  /** Box 0 holds the total. */
  record Slip(long box, long amount) {}

  record Box(long id, long sum, long run, long splits) {}

  @Override
  public void define(Rules rules) {
    rules.inRuns();
    var ids = rules.hashed(Long.class);
    var slips = rules.bag(Slip.class, ids, Slip::box);
    var boxes = rules.table(Box.class, ids, Box::id);

    rules
        .rule("cast", rules.bag(Vote.class, ids, Vote::id))
        .fire((vote, out) -> out.emit(slips, new Slip(1 + vote.id() % BOXES, vote.id())));

    rules
        .rule("count", slips)
        .stage(slip -> slip.box() == 0 ? 2 : 1)
        .with(slips.gather())
        .with(boxes.slot())
        .fire((slip, arrived, box, out) -> {
          long amount = arrived.stream().mapToLong(Slip::amount).sum();
          Box old = box.orElse(new Box(slip.box(), 0, -1, 0));
          long splits = old.splits() + (old.run() == out.run() ? 1 : 0);
          box.set(new Box(old.id(), old.sum() + amount, out.run(), splits));
          if (slip.box() != 0) out.emit(slips, new Slip(0, amount));
        });
  }
}
