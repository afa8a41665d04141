package blackboard.client.typing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.Match;
import blackboard.client.transport.ReplyRoom;
import blackboard.program.TupleType;
import blackboard.program.budget.Budget;
import blackboard.wire.codec.Output;
import blackboard.wire.space.Found;
import blackboard.wire.space.Key;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Turns a reply's tuples into the caller's records. */
public final class Decoding {
  /** More tuples than these are decoded off the network's thread. */
  private static final int FEW_TUPLES = 64;

  /**
   * The records, less those that could not be made.
   *
   * @param refused the indexes of those, and {@code error} says why for one
   * @param cutShort whether some tuple has data past its record's last field
   */
  public record Decoded<T>(
      TupleType type, List<T> tuples, Set<Integer> refused, String error, boolean cutShort) {
    public List<T> orThrow() {
      if (refused.isEmpty()) return tuples;
      throw new Refused(Reason.INVALID, error);
    }
  }

  private Decoding() {}

  public static <T extends Record> Decoded<T> one(
      Types.Binding binding, Class<T> as, byte[] encoded, ReplyRoom room) {
    return decode(binding, as, List.of(encoded), false, room);
  }

  public static <T extends Record> Decoded<T> now(
      Types types, Match<T> match, List<byte[]> encoded, ReplyRoom room) {
    return decode(types.bind(match), match.resultType, encoded, false, room);
  }

  public static <T extends Record> CompletableFuture<Decoded<T>> with(
      Types types, Match<T> match, List<byte[]> encoded, ReplyRoom room, Executor background) {
    return start(types, match, encoded, false, room, background);
  }

  /**
   * For a caller that gets the program's own records. An upgrade may have come while it waited, so
   * a tuple that does not fit them is decoded again by the newest program.
   */
  public static <T extends Record> CompletableFuture<Decoded<T>> whole(
      Types types,
      Match<T> match,
      List<byte[]> encoded,
      Supplier<CompletableFuture<Types>> newest,
      ReplyRoom room,
      Executor background) {
    return start(types, match, encoded, true, room, background)
        .thenCompose(first ->
            first.refused().isEmpty() && !first.cutShort()
                ? completedFuture(first)
                : newest.get().thenCompose(it -> with(it, match, encoded, room, background)));
  }

  public static String refusal(Types.Binding binding, Throwable why) {
    return "the record %s does not accept a stored tuple: %s".formatted(binding.type(), why);
  }

  /** Also refuses the tuples that hold more than their records can. */
  public static <T> Decoded<T> losingNothing(
      Decoded<T> decoded, List<byte[]> encoded, Predicate<byte[]> tooWide) {
    List<T> tuples = new ArrayList<>();
    Set<Integer> refused = new TreeSet<>(decoded.refused());
    String error = decoded.error();
    Iterator<T> made = decoded.tuples().iterator();
    for (int i = 0; i < encoded.size(); i++) {
      if (decoded.refused().contains(i)) continue;
      T tuple = made.next();
      if (tooWide.test(encoded.get(i))) {
        refused.add(i);
        error = "a stored %s has data in fields that its record lacks".formatted(decoded.type());
      } else {
        tuples.add(tuple);
      }
    }
    return new Decoded<>(decoded.type(), tuples, refused, error, decoded.cutShort());
  }

  /** Also refuses the tuples that follow a refused one at its key. */
  public static <T> Decoded<T> keepingOrder(Decoded<T> decoded, List<Found> found) {
    Set<Key> blocked = new HashSet<>();
    Set<Integer> refused = new TreeSet<>();
    List<T> tuples = new ArrayList<>();
    Iterator<T> made = decoded.tuples().iterator();
    for (int i = 0; i < found.size(); i++) {
      Key key = found.get(i).position().key();
      T tuple = decoded.refused().contains(i) ? null : made.next();
      if (tuple == null || blocked.contains(key)) {
        blocked.add(key);
        refused.add(i);
      } else {
        tuples.add(tuple);
      }
    }
    return new Decoded<>(decoded.type(), tuples, refused, decoded.error(), decoded.cutShort());
  }

  private static <T extends Record> CompletableFuture<Decoded<T>> start(
      Types types,
      Match<T> match,
      List<byte[]> encoded,
      boolean measures,
      ReplyRoom room,
      Executor background) {
    Types.Binding binding = types.bind(match);
    Supplier<Decoded<T>> decode = () -> decode(binding, match.resultType, encoded, measures, room);
    return encoded.size() <= FEW_TUPLES
        ? completedFuture(decode.get())
        : CompletableFuture.supplyAsync(decode, background);
  }

  private static <T extends Record> Decoded<T> decode(
      Types.Binding binding, Class<T> as, List<byte[]> encoded, boolean measures, ReplyRoom room) {
    room.expect(encoded.size());
    List<T> tuples = new ArrayList<>(encoded.size());
    Set<Integer> refused = new LinkedHashSet<>();
    String error = "";
    boolean cutShort = false;
    var scratch = new Output();
    Budget budget = Budget.current();
    for (int i = 0; i < encoded.size(); i++) {
      byte[] bytes = encoded.get(i);
      try {
        T tuple = budget.run(() -> binding.decode(bytes, as, room));
        if (measures) {
          int length =
              budget.run(() -> {
                scratch.reset();
                binding.codec().write(tuple, scratch);
                return scratch.size();
              });
          cutShort |= length < bytes.length;
        }
        tuples.add(tuple);
      } catch (RuntimeException | AssertionError | VirtualMachineError e) {
        if (room.refusal().isPresent()) throw room.refusal().get();
        refused.add(i);
        error = refusal(binding, e);
      }
    }
    return new Decoded<>(binding.type(), tuples, refused, error, cutShort);
  }
}
