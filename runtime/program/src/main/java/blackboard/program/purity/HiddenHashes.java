package blackboard.program.purity;

import static blackboard.program.purity.IdentityHashes.nameOf;

import blackboard.program.bytecode.MemberRef;
import blackboard.program.bytecode.ProgramCode;
import blackboard.program.bytecode.ValueFlow;
import blackboard.program.purity.HashOrders.Body;
import blackboard.program.purity.HashOrders.Step;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.AccessFlag;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Finds the hashes whose declared types do not show whether they are steady, as {@link
 * IdentityHashes} calls it: those of an {@code Object}, a type variable or a mutable collection.
 * One is harmless only if its value is <em>proven</em> steady, or if the function lets no unsteady
 * value <em>escape</em> to a place that hides its type.
 */
final class HiddenHashes {
  static final String ADVICE =
      "key or row would differ between processes if this hashCode met an enum or an array, which"
          + " its type does not rule out. Hash only strings and numbers, such as an enum's name()";

  /** A class with the character that follows its name, a type variable or a wildcard. */
  private static final Pattern PART = Pattern.compile("L([^;<]+)([;<])|T[^;<]+;|\\*");

  private static final Pattern JDK_VALUE =
      Pattern.compile(
          """
          java/lang/(String|Long|Integer|Short|Byte|Character|Boolean|Double|Float)
          | java/(time|math)/\\w+ | java/util/(UUID|Optional(Int|Long|Double))
          """,
          Pattern.COMMENTS);

  /** Constants of these types say how to treat a text, and hold none of a program's values. */
  private static final Pattern JDK_SETTING =
      Pattern.compile(
          """
          Ljava/(util/(Locale|HexFormat|regex/Pattern) | nio/charset/Charset
          | time/format/DateTimeFormatter);
          """,
          Pattern.COMMENTS);

  private static final Pattern JDK_HOLDER = Pattern.compile("java/util/(List|Set|Map|Optional)");
  private static final Pattern HOLDS_ARGUMENTS =
      Pattern.compile("java/util/((List|Set|Map|Optional)\\.of|Map\\.entry)");
  private static final Pattern HASHES_ELEMENTS =
      Pattern.compile("java/util/(Objects\\.hash|Arrays\\.(hashCode|deepHashCode))\\(\\[L.*");

  private static final Pattern MAPS = Pattern.compile("java/util/(stream/Stream|Optional)\\.map");
  private static final Pattern KEEPS_ELEMENTS =
      Pattern.compile("java/util/stream/Stream\\.(filter|distinct|sorted|skip|limit|toList)");

  private record Visit(Body body, BitSet proven) {}

  private final ProgramCode code;
  private final IdentityHashes types;
  private final Set<Visit> visited = new HashSet<>();
  private final Set<String> unprovenLines = new LinkedHashSet<>();
  private boolean escapes;

  private HiddenHashes(ProgramCode code, IdentityHashes types) {
    this.code = code;
    this.types = types;
  }

  /** The lines at which a function may hash an unsteady value. */
  static Set<String> linesIn(Body function, ProgramCode code, IdentityHashes types) {
    var search = new HiddenHashes(code, types);
    search.visit(function, new BitSet());
    return search.escapes ? search.unprovenLines : Set.of();
  }

  private void visit(Body body, BitSet provenArguments) {
    if (!visited.add(new Visit(body, provenArguments))) return;
    var values = new ValueFlow(provenArguments);
    var elements = new ValueFlow(new BitSet());
    var functions = new ValueFlow(new BitSet());
    for (Step step : body.steps) {
      escapes |= letsEscape(body, step);
      if (!(step.element() instanceof Instruction next)) {
        values.step(step.element(), false);
        elements.step(step.element(), false);
        functions.step(step.element(), false);
        continue;
      }
      BitSet proven = values.operands(next);
      BitSet inside = elements.operands(next);
      if (hashesUnproven(body, step, proven, inside)) unprovenLines.add(step.where());
      step.callees().forEach(callee -> visit(callee, proven));
      String result = types.resultType(next);
      boolean holds =
          next instanceof InvokeInstruction call
              && (holdsOnlyProven(call, proven)
                  || (MAPS.matcher(nameOf(call)).matches() && functions.operands(call).get(1))
                  || (KEEPS_ELEMENTS.matcher(nameOf(call)).matches() && proven.get(0)));
      functions.step(next, next instanceof InvokeDynamicInstruction && isProven(result));
      values.step(next, holds || next instanceof ConstantInstruction || isProven(result));
      if ((next.opcode() == Opcode.CHECKCAST && isProven(result))
          || (holds && next.opcode() == Opcode.INVOKESPECIAL)) {
        values.markTop(true);
      }
      elements.step(
          next,
          next.opcode() == Opcode.ANEWARRAY
              || (result.startsWith("[") && isProven(result.substring(1))));
      // An array is followed only while the compiler fills it on the stack.
      if (next instanceof LoadInstruction || (next.opcode() == Opcode.AASTORE && !proven.get(2))) {
        elements.markTop(false);
      }
    }
  }

  private boolean hashesUnproven(Body body, Step step, BitSet proven, BitSet inside) {
    if (step.element() instanceof InvokeDynamicInstruction dynamic) {
      return dynamic.name().equalsString("hashCode")
          ? !proven.get(0) && hidesTypes(body.method.parent().orElseThrow(), new HashSet<>())
          : MemberRef.usedBy(dynamic).stream()
              .anyMatch(used -> hashesOperand(used) || hashesElements(used));
    }
    if (!(step.element() instanceof InvokeInstruction call)) return false;
    MemberRef callee = MemberRef.of(call.method());
    return (hashesOperand(callee) && !proven.get(0)) || (hashesElements(callee) && !inside.get(0));
  }

  /** The program's own methods are followed instead. */
  private boolean hashesOperand(MemberRef method) {
    return method.name().equals("hashCode")
        && (method.descriptor().equals("()I") || method.owner().equals("java/util/Objects"))
        && !isProven("L" + method.owner() + ";")
        && code.targets(method).isEmpty();
  }

  private static boolean hashesElements(MemberRef method) {
    return HASHES_ELEMENTS
        .matcher(method.owner() + "." + method.name() + method.descriptor())
        .matches();
  }

  /** Whether a call makes a record or an unmodifiable collection of proven values. */
  private boolean holdsOnlyProven(InvokeInstruction call, BitSet proven) {
    ClassModel owner = code.classes().get(call.owner().asInternalName());
    boolean makesRecord =
        call.name().equalsString("<init>")
            && owner != null
            && owner.findAttribute(Attributes.record()).isPresent();
    if (!makesRecord && !HOLDS_ARGUMENTS.matcher(nameOf(call)).matches()) return false;
    int slot = makesRecord ? 1 : 0;
    for (ClassDesc type : call.typeSymbol().parameterList()) {
      if (!type.isPrimitive() && !proven.get(slot)) return false;
      slot += TypeKind.from(type).slotSize();
    }
    return true;
  }

  /** Whether a step may put an unsteady value where its type is no longer known. */
  private boolean letsEscape(Body body, Step step) {
    if (step.element() instanceof FieldInstruction field && field.opcode() == Opcode.GETSTATIC) {
      // An initializer may have put anything there.
      String type = types.resultType(field);
      return !JDK_SETTING.matcher(type).matches() && hidesTypes(type, new HashSet<>());
    }
    if (step.unsteady().isEmpty()) return false;
    if (step.element() instanceof InvokeInstruction call) {
      if (!step.callees().isEmpty()) {
        return step.callees().stream().anyMatch(callee -> !declares(callee, step.unsteady()));
      }
      ClassDesc result = call.typeSymbol().returnType();
      boolean givesText = result.equals(ConstantDescs.CD_String);
      return ValueFlow.argumentSlots(call) > 1 || !(result.isPrimitive() || givesText);
    }
    if (!(step.element() instanceof Instruction next)) return true;
    return switch (next.opcode()) {
      case GETFIELD, CHECKCAST, INSTANCEOF, DUP, POP, ARRAYLENGTH -> false;
      case BALOAD, SALOAD, CALOAD, IALOAD, LALOAD, FALOAD, DALOAD -> false;
      case IF_ACMPEQ, IF_ACMPNE, IFNULL, IFNONNULL -> false;
      case ASTORE, ASTORE_0, ASTORE_1, ASTORE_2, ASTORE_3 ->
          mayLoseMark(body, ((StoreInstruction) next).slot());
      case ARETURN -> !types.isUnsteady(types.returnType(body.method));
      case INVOKEDYNAMIC -> !MemberRef.usedBy(next).isEmpty();
      default -> true;
    };
  }

  /**
   * A variable's mark is lost in a handler, and where another path has put something else in it.
   */
  private static boolean mayLoseMark(Body body, int slot) {
    int parameterSlots =
        body.method.methodTypeSymbol().parameterList().stream()
            .mapToInt(type -> TypeKind.from(type).slotSize())
            .reduce(body.method.flags().has(AccessFlag.STATIC) ? 0 : 1, Integer::sum);
    return slot < parameterSlots
        || !body.method.code().orElseThrow().exceptionHandlers().isEmpty()
        || body.steps.stream()
            .anyMatch(step ->
                step.element() instanceof StoreInstruction store
                    && store.slot() == slot
                    && store.typeKind() == TypeKind.REFERENCE
                    && step.unsteady().isEmpty());
  }

  private boolean declares(Body callee, BitSet unsteady) {
    BitSet declared = types.unsteadyParameters(callee.method);
    return unsteady.stream().allMatch(declared::get);
  }

  private boolean isProven(String signature) {
    return signature.startsWith("L")
        && !types.isUnsteady(signature)
        && !hidesTypes(signature, new HashSet<>());
  }

  /** Whether a value of this type may have a part of any class. */
  private boolean hidesTypes(String signature, Set<String> seen) {
    return PART.matcher(signature)
        .results()
        .anyMatch(part -> {
          String name = part.group(1);
          if (name == null) return true;
          ClassModel own = code.classes().get(name);
          if (own != null) return hidesTypes(own, seen);
          return !JDK_VALUE.matcher(name).matches()
              && !(part.group(2).equals("<") && JDK_HOLDER.matcher(name).matches());
        });
  }

  private boolean hidesTypes(ClassModel type, Set<String> seen) {
    if (type.flags().has(AccessFlag.ENUM) || !seen.add(type.thisClass().asInternalName())) {
      return false;
    }
    List<String> cases =
        type.findAttribute(Attributes.permittedSubclasses()).stream()
            .flatMap(sealed -> sealed.permittedSubclasses().stream())
            .map(each -> each.asSymbol().descriptorString())
            .toList();
    return (cases.isEmpty() && type.findAttribute(Attributes.record()).isEmpty())
        || cases.stream().anyMatch(each -> hidesTypes(each, seen))
        || type.fields().stream()
            .filter(field -> !field.flags().has(AccessFlag.STATIC))
            .anyMatch(field -> hidesTypes(IdentityHashes.typeOf(field), seen));
  }
}
