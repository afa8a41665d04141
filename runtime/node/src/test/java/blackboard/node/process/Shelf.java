package blackboard.node.process;

import blackboard.api.Program;
import blackboard.api.Rules;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;

/** Holds boxes whose content follows from their ids. */
public class Shelf implements Program {
  static final int BOX_BYTES = 20_000;

  public record Box(long id, byte[] content) {
    static Box of(long id) {
      byte[] content = new byte[BOX_BYTES];
      new SplittableRandom(id).nextBytes(content);
      return new Box(id, content);
    }
  }

  static List<Box> boxes(long from, long to) {
    return LongStream.range(from, to).mapToObj(Box::of).toList();
  }

  @Override
  public void define(Rules rules) {
    var _ = rules.bag(Box.class, rules.hashed(Long.class), Box::id);
  }
}
