package blackboard.program.gates;

import static blackboard.program.gates.Term.UNKNOWN;

import blackboard.program.bytecode.LambdaSite;
import blackboard.program.gates.Term.Below;
import blackboard.program.gates.Term.Equal;
import blackboard.program.gates.Term.Fact;
import blackboard.program.gates.Term.Known;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.ConvertInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.OperatorInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongBinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a test's code for the facts that must hold if it passes. It follows the one path that does
 * not plainly return false, and stops at a fork, a loop or anything else that it does not know. So
 * it may find too little, which costs time, but never a fact that is wrong.
 */
final class TestReader {
  private static final Set<String> BOXES =
      Set.of("java/lang/Long", "java/lang/Integer", "java/lang/Double");
  private static final Set<String> UNBOXING = Set.of("longValue", "intValue", "doubleValue");

  private final ClassLoader loader;
  private final List<Instruction> code = new ArrayList<>();
  private final Map<Label, Integer> labels = new HashMap<>();
  private final Map<Integer, Term> locals = new HashMap<>();
  private final List<Term> stack = new ArrayList<>();
  private final List<Fact> facts = new ArrayList<>();
  private int next;

  private TestReader(ClassLoader loader) {
    this.loader = loader;
  }

  static List<Fact> read(LambdaSite site, List<Term> arguments) {
    var reader = new TestReader(site.caller().getClassLoader());
    try {
      site.code().filter(reader::isPlain).ifPresent(test -> reader.follow(test, arguments));
    } catch (LinkageError _) {
      // A record has a method that names a class which the jar lacks. The facts so far hold.
    }
    return reader.facts;
  }

  /** Whether the code is sure to be what runs, and cannot pass by way of a handler. */
  private boolean isPlain(LambdaSite.Code test) {
    int flags = test.body().parent().orElseThrow().flags().flagsMask();
    return test.body().exceptionHandlers().isEmpty()
        && (Modifier.isStatic(flags)
            || Modifier.isPrivate(flags)
            || valueClass(test.method().owner()).filter(Class::isRecord).isPresent());
  }

  private void follow(LambdaSite.Code test, List<Term> arguments) {
    for (CodeElement element : test.body()) {
      if (element instanceof LabelTarget target) {
        labels.put(target.label(), code.size());
      } else if (element instanceof Instruction instruction) {
        code.add(instruction);
      }
    }
    DirectMethodHandleDesc method = test.method();
    List<ClassDesc> parameters = method.invocationType().parameterList();
    int captured = parameters.size() - arguments.size();
    for (int i = 0, slot = 0; i < parameters.size() && captured >= 0; i++) {
      locals.put(slot, i < captured ? UNKNOWN : arguments.get(i - captured));
      slot += TypeKind.from(parameters.get(i)).slotSize();
    }
    while (step(code.get(next++))) {
      // Each step adds what it finds to the facts.
    }
  }

  /** Returns whether to go on. */
  private boolean step(Instruction instruction) {
    switch (instruction) {
      case LoadInstruction load -> stack.add(locals.getOrDefault(load.slot(), UNKNOWN));
      case StoreInstruction store -> locals.put(store.slot(), pop());
      case ConstantInstruction constant -> {
        Object value = constant.constantValue();
        stack.add(
            value instanceof Number || value instanceof String ? Known.constant(value) : UNKNOWN);
      }
      case ConvertInstruction convert -> stack.add(keepIf(convert.opcode() == Opcode.I2L, pop()));
      case TypeCheckInstruction check ->
          stack.add(keepIf(check.opcode() == Opcode.CHECKCAST, pop()));
      case InvokeDynamicInstruction call ->
          push(call.typeSymbol(), pop(call.typeSymbol(), 0), null);
      case InvokeInstruction call ->
          push(
              call.typeSymbol(),
              pop(call.typeSymbol(), call.opcode() == Opcode.INVOKESTATIC ? 0 : 1),
              call);
      case FieldInstruction field when field.opcode() == Opcode.GETFIELD ->
          stack.add(field(field.owner().asSymbol(), field.name().stringValue(), pop()));
      case OperatorInstruction operator -> {
        return operate(operator.opcode());
      }
      case BranchInstruction branch -> {
        return branch(branch);
      }
      case ReturnInstruction _ -> {
        if (stack.getLast() instanceof Term.Truth(Fact fact)) {
          facts.add(fact);
        }
        return false;
      }
      default -> {
        return false;
      }
    }
    return true;
  }

  private static Term keepIf(boolean sameValue, Term term) {
    return sameValue ? term : UNKNOWN;
  }

  private boolean operate(Opcode opcode) {
    switch (opcode) {
      case LCMP, DCMPL, DCMPG -> {
        Term right = pop();
        stack.add(new Term.Sign(pop(), right));
      }
      case LADD -> calculate((a, b) -> a + b);
      case LSUB -> calculate((a, b) -> a - b);
      case LMUL -> calculate((a, b) -> a * b);
      case LDIV -> calculate((a, b) -> a / b);
      case IADD -> calculate((a, b) -> (int) (a + b));
      case ISUB -> calculate((a, b) -> (int) (a - b));
      case IMUL -> calculate((a, b) -> (int) (a * b));
      case IDIV -> calculate((a, b) -> (int) (a / b));
      default -> {
        return false;
      }
    }
    return true;
  }

  private void calculate(LongBinaryOperator operator) {
    Term right = pop();
    stack.add(
        Term.combine(
            pop(), right, (a, b) -> operator.applyAsLong(Gates.number(a), Gates.number(b))));
  }

  private void push(MethodTypeDesc type, List<Term> arguments, @Nullable InvokeInstruction call) {
    if (!type.returnType().equals(ConstantDescs.CD_void)) {
      stack.add(call == null ? UNKNOWN : result(call, arguments));
    }
  }

  private Term result(InvokeInstruction call, List<Term> arguments) {
    String owner = call.owner().asInternalName();
    String name = call.name().stringValue();
    boolean isStatic = call.opcode() == Opcode.INVOKESTATIC;
    if (name.equals("equals")
        && arguments.size() == 2
        && (isStatic
            ? owner.equals("java/util/Objects")
            : call.type().equalsString("(Ljava/lang/Object;)Z"))) {
      return new Term.Truth(new Equal(arguments.getFirst(), arguments.getLast()));
    }
    if (arguments.size() != 1) {
      return UNKNOWN;
    }
    Term only = arguments.getFirst();
    if (only instanceof Term.SlotOf(int input)) {
      return switch (isStatic ? "" : name) {
        case "get" -> new Known(input, tuple -> tuple);
        case "exists" -> new Term.Truth(new Term.Exists(input));
        default -> UNKNOWN;
      };
    }
    if (BOXES.contains(owner)) {
      boolean boxes = name.equals("valueOf") && call.typeSymbol().parameterType(0).isPrimitive();
      boolean unboxes = UNBOXING.contains(name) && owner.regionMatches(true, 10, name, 0, 3);
      return keepIf(boxes || unboxes, only);
    }
    return isStatic ? UNKNOWN : accessor(call.owner().asSymbol(), name, only);
  }

  /** A record's method without arguments, which gives the same whenever it is called. */
  private Term accessor(ClassDesc owner, String name, Term record) {
    return valueClass(owner).stream()
        .flatMap(type -> Stream.of(type.getDeclaredMethods()))
        .filter(method -> method.getName().equals(name) && method.getParameterCount() == 0)
        .filter(Method::trySetAccessible)
        .findFirst()
        .map(method -> Term.map(record, value -> get(method::invoke, value)))
        .orElse(UNKNOWN);
  }

  private Term field(ClassDesc owner, String name, Term record) {
    return valueClass(owner).stream()
        .flatMap(type -> Stream.of(type.getDeclaredFields()))
        .filter(field -> field.getName().equals(name) && field.trySetAccessible())
        .findFirst()
        .map(field -> Term.map(record, value -> get(field::get, value)))
        .orElse(UNKNOWN);
  }

  private interface Getter {
    Object of(Object record) throws ReflectiveOperationException;
  }

  /** Any object but a record could give something else the next time. */
  private static Object get(Getter getter, Object record) {
    try {
      return getter.of((Record) record);
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("a record's method failed", e);
    }
  }

  /** A record, or an interface of the program that one may stand behind. */
  private Optional<Class<?>> valueClass(ClassDesc type) {
    if (!type.isClassOrInterface()) {
      return Optional.empty();
    }
    String descriptor = type.descriptorString();
    try {
      String name = descriptor.substring(1, descriptor.length() - 1).replace('/', '.');
      return Optional.<Class<?>>of(Class.forName(name, false, loader))
          .filter(it -> it.isRecord() || (it.isInterface() && !it.getModule().isNamed()));
    } catch (ClassNotFoundException _) {
      return Optional.empty();
    }
  }

  private boolean branch(BranchInstruction branch) {
    int target = labels.getOrDefault(branch.target(), 0);
    if (target < next) {
      return false;
    }
    if (branch.opcode() == Opcode.GOTO) {
      next = target;
      return true;
    }
    boolean jumps = returnsFalse(next);
    String name = branch.opcode().name();
    if (jumps == returnsFalse(target) || name.endsWith("NULL")) {
      return false;
    }
    next = jumps ? target : next;
    Term right = name.startsWith("IF_") ? pop() : Known.constant(0);
    Term left = pop();
    String relation = name.substring(name.length() - 2);
    if (!name.startsWith("IF_")) {
      if (left instanceof Term.Truth(Fact fact)) {
        if (relation.equals(jumps ? "NE" : "EQ")) {
          facts.add(fact);
        }
        return true;
      }
      if (left instanceof Term.Sign sign) {
        left = sign.left();
        right = sign.right();
      }
    }
    switch (relation) {
      case "EQ", "NE" -> {
        if (jumps == relation.equals("EQ")) {
          facts.add(new Equal(left, right));
        }
      }
      default -> {
        boolean strict = jumps == relation.endsWith("T");
        boolean leftIsLow = jumps == relation.startsWith("L");
        facts.add(leftIsLow ? new Below(left, right, strict) : new Below(right, left, strict));
      }
    }
    return true;
  }

  private boolean returnsFalse(int at) {
    if (code.get(at).opcode() != Opcode.ICONST_0) {
      return false;
    }
    Instruction then = code.get(at + 1);
    if (then instanceof BranchInstruction jump && jump.opcode() == Opcode.GOTO) {
      then = code.get(labels.getOrDefault(jump.target(), at));
    }
    return then.opcode() == Opcode.IRETURN;
  }

  private Term pop() {
    return stack.removeLast();
  }

  private List<Term> pop(MethodTypeDesc type, int receivers) {
    List<Term> top = stack.subList(stack.size() - type.parameterCount() - receivers, stack.size());
    List<Term> arguments = List.copyOf(top);
    top.clear();
    return arguments;
  }
}
