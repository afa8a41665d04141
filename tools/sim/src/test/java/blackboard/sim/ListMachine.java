package blackboard.sim;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.core.machine.Caller;
import blackboard.core.machine.Image;
import blackboard.core.machine.Leadership;
import blackboard.core.machine.Machine;
import blackboard.wire.Group;
import blackboard.wire.codec.Input;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;

/**
 * A replicated list of numbers, which checks each step against the one true history of its group. A
 * call of 0 asks for the length; any other number is appended, and then told to the next group.
 */
final class ListMachine implements Machine {
  private final Group group;
  private final Group next;
  private final Function<Group, List<Long>> truth;
  private List<Long> numbers = new ArrayList<>();
  private int committedCount;
  private Leadership leadership;

  ListMachine(Group group, Group next, Function<Group, List<Long>> truth) {
    this.group = group;
    this.next = next;
    this.truth = truth;
  }

  /** Some numbers are padded, so that entries of all sizes travel. */
  static byte[] encode(long number) {
    var bytes = ByteBuffer.allocate(number % 11 == 1 ? 3000 : 8);
    return bytes.order(java.nio.ByteOrder.LITTLE_ENDIAN).putLong(number).array();
  }

  static long decode(byte[] bytes) {
    return new Input(bytes).fixedLong();
  }

  int committedCount() {
    return committedCount;
  }

  @Override
  public void apply(byte[] entry) {
    assertThat(leadership).as("a leader is given no entries").isNull();
    numbers.add(decode(entry));
    committed();
  }

  @Override
  public void lead(Leadership started) {
    leadership = started;
  }

  @Override
  public void committed() {
    List<Long> history = truth.apply(group);
    long number = numbers.get(committedCount);
    if (committedCount == history.size()) {
      history.add(number);
    }
    if (history.get(committedCount++) != number) {
      throw new AssertionError(group + " has two histories at place " + committedCount);
    }
  }

  @Override
  public void follow() {
    leadership = null;
    numbers.subList(committedCount, numbers.size()).clear();
  }

  @Override
  public void call(Caller caller, byte[] body) {
    if (decode(body) == 0) {
      leadership.answerConfirmed(caller, encode(numbers.size()));
    } else {
      numbers.add(decode(body));
      leadership.propose(body);
      leadership.sendAfterCommit(next, body, 0);
      leadership.answerAfterCommit(caller, encode(numbers.size()));
    }
  }

  @Override
  public void receive(Group from, byte[] body) {
    assertThat(leadership).as("only a leader is given posts").isNotNull();
    truth.apply(new Group(0, from.partition())).add(decode(body));
  }

  @Override
  public long step() {
    return Long.MAX_VALUE;
  }

  @Override
  public void read(Caller caller, byte[] body) {
    caller.answer(encode(committedCount));
  }

  @Override
  public Image image() {
    List<Long> frozen = List.copyOf(numbers.subList(0, committedCount));
    return new Image() {
      @Override
      public Iterator<byte[]> pieces() {
        return frozen.stream()
            .gather(java.util.stream.Gatherers.windowFixed(100))
            .map(ListMachine::piece)
            .iterator();
      }

      @Override
      public long sizeBytes() {
        return 8L * frozen.size();
      }
    };
  }

  private static byte[] piece(List<Long> part) {
    ByteBuffer piece = ByteBuffer.allocate(8 * part.size());
    part.forEach(piece::putLong);
    return piece.array();
  }

  @Override
  public Restore restore() {
    assertThat(leadership).as("a leader is not restored").isNull();
    List<Long> restored = new ArrayList<>();
    return new Restore() {
      @Override
      public void add(byte[] piece) {
        for (ByteBuffer in = ByteBuffer.wrap(piece); in.hasRemaining(); ) {
          restored.add(in.getLong());
        }
      }

      @Override
      public void finish() {
        numbers = restored;
        committedCount = 0;
        restored.forEach(_ -> committed());
      }
    };
  }
}
