package blackboard.program.constants;

import blackboard.program.bytecode.ValueFlow;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.ArrayLoadInstruction;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.classfile.instruction.IncrementInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The stores to arrays in one method's loops. Each gets a spare local variable, its <i>memo</i>,
 * for an array that is known to be no constant. Looking one up at every store can take eighty times
 * as long as the store. A memo is compared by identity, so a wrong guess at its array is harmless.
 */
final class LoopStores {
  static final LoopStores NONE = new LoopStores(List.of(), _ -> false, 0);

  /** A method that grows much is no longer compiled. */
  private static final int MOST_STORES = 32;

  /** How far before a store its array is sought. */
  private static final int MOST_STEPS_BACK = 100;

  /**
   * A store's memo.
   *
   * @param filledAt the head of its loop, if it is filled before that and not by the store. It then
   *     stays the same throughout the loop, which can still run in vector registers.
   * @param loads for such a one, what gives its array: {@code row}, or {@code rows} and {@code i}
   */
  record Memo(int slot, @Nullable Label filledAt, List<LoadInstruction> loads) {}

  private record Jump(int from, int to) {}

  /** By the store's place among all of the method's stores to arrays. */
  final Map<Integer, Memo> memos = new TreeMap<>();

  private final List<CodeElement> body;
  private final List<Jump> jumps = new ArrayList<>();

  LoopStores(List<CodeElement> body, Predicate<ArrayStoreInstruction> isGuarded, int firstSlot) {
    this.body = body;
    findJumps();
    int number = -1;
    for (int at = 0; at < body.size() && memos.size() < MOST_STORES; at++) {
      if (!(body.get(at) instanceof ArrayStoreInstruction store)) continue;
      number++;
      Optional<Jump> loop = isGuarded.test(store) ? innermostLoop(at) : Optional.empty();
      if (loop.isEmpty()) continue;
      List<LoadInstruction> loads = loadsOfArray(store, at);
      boolean fillsAhead = !loads.isEmpty() && areKnownBefore(loop.get(), loads);
      Label head = ((LabelTarget) body.get(loop.get().to)).label();
      memos.put(number, new Memo(firstSlot + memos.size(), fillsAhead ? head : null, loads));
    }
  }

  /** An exception's handler counts as a target of a jump from before the method. */
  private void findJumps() {
    var places = new HashMap<Label, Integer>();
    for (int at = 0; at < body.size(); at++) {
      if (body.get(at) instanceof LabelTarget target) places.put(target.label(), at);
    }
    for (int at = 0; at < body.size(); at++) {
      if (body.get(at) instanceof ExceptionCatch handler) {
        jumps.add(new Jump(-1, places.getOrDefault(handler.handler(), 0)));
      }
      for (Label label : ValueFlow.targets(body.get(at))) {
        jumps.add(new Jump(at, places.getOrDefault(label, at)));
      }
    }
  }

  /** The last jump back to the nearest head. */
  private Optional<Jump> innermostLoop(int at) {
    return jumps.stream()
        .filter(jump -> jump.to < at && at < jump.from)
        .max(Comparator.comparingInt(Jump::to).thenComparingInt(Jump::from));
  }

  /** None if the array comes from anything more than a variable, or an element of one. */
  private List<LoadInstruction> loadsOfArray(ArrayStoreInstruction store, int storeAt) {
    for (int at = storeAt - 1; at >= Math.max(0, storeAt - MOST_STEPS_BACK); at--) {
      if (!(body.get(at) instanceof LoadInstruction load)
          || load.typeKind() != TypeKind.REFERENCE) {
        continue;
      }
      if (body.get(at + 1) instanceof LoadInstruction index
          && body.get(at + 2) instanceof ArrayLoadInstruction element
          && element.opcode() == Opcode.AALOAD
          && goesOnTo(store, body.subList(at + 3, storeAt))) {
        return List.of(load, index);
      }
      if (goesOnTo(store, body.subList(at + 1, storeAt))) return List.of(load);
    }
    return List.of();
  }

  /** Whether what is on top of the stack before some steps becomes the array of the store. */
  private static boolean goesOnTo(ArrayStoreInstruction store, List<CodeElement> steps) {
    var flow = new ValueFlow(new BitSet());
    flow.step(ConstantInstruction.ofIntrinsic(Opcode.ACONST_NULL), true);
    steps.forEach(step -> flow.step(step, false));
    return flow.height() >= ValueFlow.argumentSlots(store) && flow.operands(store).get(0);
  }

  /** Only then can the variables be read at its head, where the verifier knows their types. */
  private boolean areKnownBefore(Jump loop, List<LoadInstruction> loads) {
    Predicate<Integer> isInside = at -> loop.to <= at && at <= loop.from;
    return jumps.stream().noneMatch(jump -> isInside.test(jump.to) && !isInside.test(jump.from))
        && body.subList(loop.to, loop.from).stream()
            .noneMatch(step -> loads.stream().anyMatch(load -> changes(step, load.slot())));
  }

  private static boolean changes(CodeElement step, int slot) {
    return (step instanceof StoreInstruction store && store.slot() == slot)
        || (step instanceof IncrementInstruction increment && increment.slot() == slot);
  }
}
