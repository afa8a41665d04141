package blackboard.program;

import java.lang.classfile.Attributes;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.FieldModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LineNumber;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.ClassDesc;
import java.lang.reflect.AccessFlag;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Finds key and row functions that use a hash code which differs between processes: that of an
 * enum, an array or a plain object, or of a record or collection that holds one. Such a value is
 * called <em>unsteady</em> here, and is known by its declared type.
 */
final class IdentityHashes {
  static final String ADVICE =
      "key or row would differ between processes, as the hashCode of an enum or an array does. Use"
          + " the enum's name(), or Arrays.hashCode";

  private static final Pattern CLASS_IN_SIGNATURE = Pattern.compile("L([^;<]+)[;<]");
  private static final Pattern HASHES_ELEMENTS =
      Pattern.compile("java/util/(Objects\\.hash|Arrays\\.hashCode)");
  private static final Pattern COLLECTS =
      Pattern.compile("java/util/\\w+\\.(of|ofNullable|copyOf|asList|entry)");

  /** A method entered with these slots unsteady, and these holding arrays of unsteady elements. */
  private record Entry(MethodModel method, BitSet values, BitSet elements) {}

  private final ProgramCode code;
  private final Map<String, Boolean> unsteadyClasses;
  private final Set<Entry> entered = new HashSet<>();
  private final Set<String> problems = new LinkedHashSet<>();

  private IdentityHashes(ProgramCode code, Map<String, Boolean> unsteadyClasses) {
    this.code = code;
    this.unsteadyClasses = unsteadyClasses;
  }

  /** The problems, each with its line. */
  static Set<String> inKeys(ProgramCode code) {
    var search = new IdentityHashes(code, new HashMap<>());
    for (MethodModel method : code.methods()) {
      List<Instruction> body = ProgramCode.instructions(method);
      boolean declares = body.stream().anyMatch(IdentityHashes::takesRowFunction);
      for (Instruction instruction : body) {
        if (instruction instanceof InvokeDynamicInstruction lambda) {
          String type = lambda.typeSymbol().returnType().displayName();
          if (type.equals("Field") || (declares && type.equals("ToLongFunction"))) {
            Member.usedBy(lambda)
                .forEach(callee -> search.follow(callee, new BitSet(), new BitSet()));
          }
        }
      }
    }
    return search.problems;
  }

  private static boolean takesRowFunction(Instruction instruction) {
    return instruction instanceof InvokeInstruction call
        && call.owner().asInternalName().startsWith("blackboard/api/")
        && call.type().stringValue().contains("/ToLongFunction;");
  }

  private void follow(Member callee, BitSet values, BitSet elements) {
    for (MethodModel method : code.targets(callee)) {
      var entry = new Entry(method, (BitSet) values.clone(), (BitSet) elements.clone());
      int slot = 0;
      if (!method.flags().has(AccessFlag.STATIC)) {
        entry.values.set(slot++, isUnsteadyClass(ProgramCode.memberOf(method).owner()));
      }
      for (ClassDesc type : method.methodTypeSymbol().parameterList()) {
        if (isUnsteady(type.descriptorString())) entry.values.set(slot);
        if (holdsUnsteady(type.descriptorString())) entry.elements.set(slot);
        slot += TypeKind.from(type).slotSize();
      }
      if (entered.add(entry)) read(entry);
    }
  }

  private void read(Entry entry) {
    ClassModel owner = entry.method.parent().orElseThrow();
    var values = new Flow(entry.values);
    var elements = new Flow(entry.elements);
    int line = 0;
    for (CodeElement element :
        entry.method.code().map(body -> body.elementList()).orElse(List.of())) {
      if (element instanceof LineNumber number) line = number.line();
      if (!(element instanceof Instruction next)) {
        values.step(element, false);
        elements.step(element, false);
        continue;
      }
      BitSet given = values.operands(next);
      BitSet inside = elements.operands(next);
      if (hashesUnsteady(next, owner, given, inside)) {
        problems.add(ProgramCode.where(owner, line) + ": a " + ADVICE);
      } else {
        Member.usedBy(next).forEach(callee -> follow(callee, given, inside));
      }
      String result = resultType(next);
      boolean collected =
          next instanceof InvokeInstruction call
              && COLLECTS.matcher(nameOf(call)).matches()
              && !call.typeSymbol().returnType().isArray()
              && !(call.type().stringValue().startsWith("([") ? inside : given).isEmpty();
      values.step(next, collected || isUnsteady(result));
      elements.step(next, holdsUnsteady(result));
      if (next.opcode() == Opcode.CHECKCAST && isUnsteady(result)) {
        values.markTop(true);
      } else if (next.opcode() == Opcode.AASTORE && given.get(2)) {
        // The compiler fills the array for variable arguments while a copy lies on the stack.
        elements.markTop(true);
      }
    }
  }

  private boolean hashesUnsteady(Instruction next, ClassModel owner, BitSet given, BitSet inside) {
    if (next instanceof InvokeDynamicInstruction generated) {
      return generated.name().equalsString("hashCode")
          && owner.fields().stream()
              .anyMatch(
                  field -> !field.flags().has(AccessFlag.STATIC) && isUnsteady(typeOf(field)));
    }
    if (!(next instanceof InvokeInstruction call)) return false;
    if (HASHES_ELEMENTS.matcher(nameOf(call)).matches()) return inside.get(0);
    return call.name().equalsString("hashCode")
        && given.get(0)
        && (call.type().equalsString("()I") || nameOf(call).equals("java/util/Objects.hashCode"));
  }

  private static String nameOf(InvokeInstruction call) {
    return call.owner().asInternalName() + "." + call.name().stringValue();
  }

  /** The signature of what an instruction gives, with type arguments where a field has them. */
  private String resultType(Instruction instruction) {
    return switch (instruction) {
      case NewObjectInstruction created -> created.className().asSymbol().descriptorString();
      case TypeCheckInstruction cast -> cast.type().asSymbol().descriptorString();
      case FieldInstruction field -> typeOf(Member.of(field.field()), field.typeSymbol());
      case InvokeInstruction call ->
          typeOf(Member.of(call.method()), call.typeSymbol().returnType());
      default -> "";
    };
  }

  /** An accessor has its field's name. */
  private String typeOf(Member member, ClassDesc erased) {
    ClassModel owner = code.classes().get(member.owner());
    return (owner == null ? List.<FieldModel>of() : owner.fields())
        .stream()
            .filter(field ->
                field.fieldName().equalsString(member.name())
                    && field.fieldTypeSymbol().equals(erased))
            .map(IdentityHashes::typeOf)
            .findAny()
            .orElse(erased.descriptorString());
  }

  private static String typeOf(FieldModel field) {
    return field
        .findAttribute(Attributes.signature())
        .map(generic -> generic.signature().stringValue())
        .orElse(field.fieldType().stringValue());
  }

  private boolean holdsUnsteady(String signature) {
    return signature.startsWith("[") && isUnsteady(signature.substring(1));
  }

  private boolean isUnsteady(String signature) {
    return signature.contains("[")
        || CLASS_IN_SIGNATURE
            .matcher(signature)
            .results()
            .anyMatch(found -> isUnsteadyClass(found.group(1)));
  }

  private boolean isUnsteadyClass(String name) {
    // A recursive type is judged by its other parts.
    Boolean known = unsteadyClasses.putIfAbsent(name, false);
    if (known != null) return known;
    boolean unsteady = judge(name);
    unsteadyClasses.put(name, unsteady);
    return unsteady;
  }

  private boolean judge(String name) {
    ClassModel type = code.classes().get(name);
    if (type == null) return JdkClasses.isEnum(name);
    if (type.flags().has(AccessFlag.ENUM)) return true;
    if (type.flags().has(AccessFlag.ABSTRACT)) {
      return type.findAttribute(Attributes.permittedSubclasses()).stream()
          .flatMap(sealed -> sealed.permittedSubclasses().stream())
          .anyMatch(each -> isUnsteadyClass(each.asInternalName()));
    }
    var hashCode = new Member(name, "hashCode", "()I");
    if (code.resolve(hashCode).isEmpty()) {
      return code.inherited(hashCode).stream()
          .noneMatch(from -> from.owner().matches("java/util/\\w*(List|Set|Map)"));
    }
    var own = new IdentityHashes(code, unsteadyClasses);
    own.follow(hashCode, new BitSet(), new BitSet());
    return !own.problems.isEmpty();
  }
}
