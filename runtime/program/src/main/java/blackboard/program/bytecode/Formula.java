package blackboard.program.bytecode;

import blackboard.program.budget.Checks;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.ArrayLoadInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.ConvertInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.OperatorInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.constant.ClassDesc;
import java.lang.reflect.RecordComponent;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * What a function computes from a record's fields, as steps that name no class or method. Functions
 * with equal formulas give equal results, in whichever programs they are. Only code without
 * branches has one: reads of fields and elements, constants, arithmetic, and calls of more such
 * code.
 *
 * @param result the index of a step
 */
public record Formula(List<Step> steps, int result) {
  /**
   * One operation.
   *
   * @param operands the indexes of earlier steps
   */
  public record Step(Object operation, List<Integer> operands) {}

  /**
   * Follows a method whose only argument, or receiver, is the record.
   *
   * @param bodies gives the code of the program's own methods
   */
  public static Optional<Formula> of(
      MemberRef method, Class<?> record, Function<MemberRef, Optional<CodeModel>> bodies) {
    var reader = new Reader(bodies);
    return reader
        .follow(method, new HashMap<>(Map.of(0, reader.add("tuple", record, List.of()))))
        .map(result -> new Formula(List.copyOf(reader.steps), result.step));
  }

  /** A step's result. Its type matters only if it is a record or an array. */
  private record Value(int step, Class<?> type) {}

  private record FieldRead(int index, String name, String primitive) {}

  private static final class Reader {
    /** This also ends a recursion. */
    private static final int MOST_CALLS = 100;

    private static final Set<Opcode> UNARY =
        Set.of(Opcode.INEG, Opcode.LNEG, Opcode.FNEG, Opcode.DNEG, Opcode.ARRAYLENGTH);

    /** A lambda boxes its key itself, and a method reference has that done for it. */
    private static final Set<MemberRef> BOXING =
        Set.of(
            new MemberRef("java/lang/Long", "valueOf", "(J)Ljava/lang/Long;"),
            new MemberRef("java/lang/Integer", "valueOf", "(I)Ljava/lang/Integer;"));

    private final Function<MemberRef, Optional<CodeModel>> bodies;
    private final List<Step> steps = new ArrayList<>();
    private int callCount;

    Reader(Function<MemberRef, Optional<CodeModel>> bodies) {
      this.bodies = bodies;
    }

    Optional<Value> follow(MemberRef method, Map<Integer, Value> locals) {
      CodeModel body = ++callCount > MOST_CALLS ? null : bodies.apply(method).orElse(null);
      if (body == null || !body.exceptionHandlers().isEmpty()) {
        return Optional.empty();
      }
      Deque<Value> stack = new ArrayDeque<>();
      for (CodeElement element : body) {
        if (element instanceof ReturnInstruction) {
          return Optional.ofNullable(stack.peek());
        } else if (element instanceof StoreInstruction store) {
          locals.put(store.slot(), stack.pop());
        } else if (element instanceof Instruction instruction && !Checks.isCheck(element)) {
          Optional<Value> result = evaluate(instruction, stack, locals);
          if (result.isEmpty()) {
            break;
          }
          stack.push(result.get());
        }
      }
      return Optional.empty();
    }

    private Optional<Value> evaluate(
        Instruction instruction, Deque<Value> stack, Map<Integer, Value> locals) {
      Opcode opcode = instruction.opcode();
      return switch (instruction) {
        case LoadInstruction load -> Optional.ofNullable(locals.get(load.slot()));
        case ConstantInstruction constant when constant.constantValue() instanceof Number number ->
            Optional.of(add(number, Number.class, List.of()));
        case ConvertInstruction _ -> Optional.of(add(opcode, Number.class, pop(stack, 1)));
        case OperatorInstruction _ ->
            Optional.of(add(opcode, Number.class, pop(stack, UNARY.contains(opcode) ? 1 : 2)));
        case ArrayLoadInstruction _ -> {
          List<Value> operands = pop(stack, 2);
          Class<?> element = Objects.requireNonNull(operands.getFirst().type.componentType());
          yield Optional.of(add(opcode, element, operands));
        }
        case FieldInstruction field when opcode == Opcode.GETFIELD ->
            read(stack.pop(), field.name().stringValue());
        case InvokeInstruction call -> call(call, stack);
        default -> Optional.empty();
      };
    }

    private Optional<Value> read(Value record, String name) {
      RecordComponent[] fields = record.type.getRecordComponents();
      for (int i = 0; fields != null && i < fields.length; i++) {
        if (fields[i].getName().equals(name)) {
          Class<?> type = fields[i].getType();
          var read = new FieldRead(i, name, type.isPrimitive() ? type.getName() : "");
          return Optional.of(add(read, type, List.of(record)));
        }
      }
      return Optional.empty();
    }

    private Optional<Value> call(InvokeInstruction call, Deque<Value> stack) {
      MemberRef method = MemberRef.of(call.method());
      if (BOXING.contains(method)) {
        return Optional.of(stack.pop());
      }
      List<ClassDesc> types = new ArrayList<>(call.typeSymbol().parameterList());
      boolean hasReceiver = call.opcode() != Opcode.INVOKESTATIC;
      if (hasReceiver) {
        types.addFirst(call.owner().asSymbol());
      }
      List<Value> arguments = pop(stack, types.size());
      if (hasReceiver && !isOfRecord(method, arguments.getFirst().type)) {
        return Optional.empty();
      }
      Map<Integer, Value> locals = new HashMap<>();
      int slot = 0;
      for (int i = 0; i < types.size(); i++) {
        locals.put(slot, arguments.get(i));
        slot += TypeKind.from(types.get(i)).slotSize();
      }
      return follow(method, locals);
    }

    private static List<Value> pop(Deque<Value> stack, int count) {
      List<Value> operands = new ArrayList<>();
      while (operands.size() < count) {
        operands.addFirst(stack.pop());
      }
      return operands;
    }

    Value add(Object operation, Class<?> type, List<Value> operands) {
      steps.add(new Step(operation, operands.stream().map(Value::step).toList()));
      return new Value(steps.size() - 1, type);
    }
  }

  /** Whether a method is named as a record's own, so that no other code can run in its place. */
  public static boolean isOfRecord(MemberRef method, Class<?> type) {
    return type.isRecord() && method.owner().equals(type.getName().replace('.', '/'));
  }
}
