package blackboard.program.purity;

import blackboard.program.bytecode.JdkClasses;
import blackboard.program.bytecode.MemberRef;
import blackboard.program.bytecode.ProgramCode;
import blackboard.program.bytecode.ValueFlow;
import blackboard.program.purity.HashOrders.Body;
import blackboard.program.purity.HashOrders.Step;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.FieldModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.Signature;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LineNumber;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * Finds key and row functions that use a hash code which differs between processes: that of an
 * enum, an array or a plain object, or of a record or collection that holds one. Such a value is
 * called <em>unsteady</em> here, and is known by its declared type.
 */
public final class IdentityHashes {
  public static final String ADVICE =
      "key or row would differ between processes, as the hashCode of an enum or an array does. Use"
          + " the enum's name(), or Arrays.hashCode";

  private static final Pattern CLASS_IN_SIGNATURE = Pattern.compile("L([^;<]+)[;<]");
  private static final Pattern HASHES_ELEMENTS =
      Pattern.compile("java/util/(Objects\\.hash|Arrays\\.hashCode)");
  private static final Pattern COLLECTS =
      Pattern.compile(
          "java/util/(stream/)?\\w+\\.(of|ofNullable|copyOf|asList|entry|stream|toList)");
  private static final Pattern SELECTS =
      Pattern.compile(
          "java/util/(stream/)?\\w+\\.(subList|reversed|filter|distinct|sorted|skip|limit)");

  /** A method entered with these slots unsteady, and these holding arrays of unsteady elements. */
  private record Entry(MethodModel method, BitSet values, BitSet elements) {}

  private final ProgramCode code;
  private final Map<String, Boolean> unsteadyClasses;
  private final Map<Entry, Body> entered = new HashMap<>();
  private final Set<String> hashingLines = new LinkedHashSet<>();

  private IdentityHashes(ProgramCode code, Map<String, Boolean> unsteadyClasses) {
    this.code = code;
    this.unsteadyClasses = unsteadyClasses;
  }

  /** The problems, each with its line. */
  static Set<String> inKeys(ProgramCode code) {
    var unsteadyClasses = new HashMap<String, Boolean>();
    var orders = new HashOrders();
    var setup = new IdentityHashes(code, unsteadyClasses);
    code.methods().stream()
        .map(ProgramCode::memberOf)
        .filter(method -> method.name().startsWith("<"))
        .forEach(method -> setup.follow(method).forEach(orders::learnFields));
    var problems = new LinkedHashSet<String>();
    for (MethodModel method : code.methods()) {
      List<Instruction> body = ProgramCode.instructions(method);
      boolean declares = body.stream().anyMatch(IdentityHashes::takesRowFunction);
      for (Instruction instruction : body) {
        if (instruction instanceof InvokeDynamicInstruction lambda) {
          String type = lambda.typeSymbol().returnType().displayName();
          if (type.equals("Field") || (declares && type.equals("ToLongFunction"))) {
            problems.addAll(new IdentityHashes(code, unsteadyClasses).inKey(lambda, orders));
          }
        }
      }
    }
    return problems;
  }

  private List<String> inKey(InvokeDynamicInstruction function, HashOrders orders) {
    String tuple = typeAsUsed(function).parameterType(0).displayName();
    String whose = ": " + tuple.substring(tuple.lastIndexOf('$') + 1) + "'s ";
    var problems = new ArrayList<String>();
    for (MemberRef callee : MemberRef.usedBy(function)) {
      for (Body body : follow(callee)) {
        orders.linesIn(body).forEach(line -> problems.add(line + whose + HashOrders.ADVICE));
        if (hashingLines.isEmpty()) {
          HiddenHashes.linesIn(body, code, this)
              .forEach(line -> problems.add(line + whose + HiddenHashes.ADVICE));
        }
      }
    }
    hashingLines.forEach(line -> problems.add(line + whose + ADVICE));
    return problems;
  }

  /** A lambda's type with the type arguments of the place that makes it. */
  private static MethodTypeDesc typeAsUsed(InvokeDynamicInstruction dynamic) {
    List<ConstantDesc> constants = dynamic.bootstrapArgs();
    return constants.size() > 2 && constants.get(2) instanceof MethodTypeDesc type
        ? type
        : ConstantDescs.MTD_void;
  }

  private static boolean takesRowFunction(Instruction instruction) {
    return instruction instanceof InvokeInstruction call
        && call.owner().asInternalName().startsWith("blackboard/api/")
        && call.type().stringValue().contains("/ToLongFunction;");
  }

  private List<Body> follow(MemberRef callee) {
    return follow(callee, new BitSet(), new BitSet());
  }

  private List<Body> follow(MemberRef callee, BitSet values, BitSet elements) {
    var bodies = new ArrayList<Body>();
    for (MethodModel method : code.targets(callee)) {
      var entry = new Entry(method, (BitSet) values.clone(), (BitSet) elements.clone());
      if (!method.flags().has(AccessFlag.STATIC)) entry.values.clear(0);
      entry.values.or(unsteadyParameters(method));
      entry.elements.or(parameters(method, this::holdsUnsteady));
      var body = new Body(method);
      Body known = entered.putIfAbsent(entry, body);
      if (known == null) read(entry, body.steps);
      bodies.add(known == null ? body : known);
    }
    return bodies;
  }

  BitSet unsteadyParameters(MethodModel method) {
    return parameters(method, this::isUnsteady);
  }

  /** The slots of a method's receiver and parameters whose declared types pass a test. */
  private static BitSet parameters(MethodModel method, Predicate<String> test) {
    var slots = new BitSet();
    int slot = 0;
    if (!method.flags().has(AccessFlag.STATIC)) {
      slots.set(slot++, test.test("L" + ProgramCode.memberOf(method).owner() + ";"));
    }
    for (String type : parametersOf(method)) {
      slots.set(slot, test.test(type));
      slot += type.equals("J") || type.equals("D") ? 2 : 1;
    }
    return slots;
  }

  /** What a call of a method gives, as {@link #resultType} sees it. */
  String returnType(MethodModel method) {
    return typeOf(ProgramCode.memberOf(method), method.methodTypeSymbol().returnType());
  }

  /** With type arguments, unless the compiler has added parameters that the signature lacks. */
  private static List<String> parametersOf(MethodModel method) {
    List<ClassDesc> erased = method.methodTypeSymbol().parameterList();
    return method
        .findAttribute(Attributes.signature())
        .map(generic -> generic.asMethodSignature().arguments())
        .filter(types -> types.size() == erased.size())
        .map(types -> types.stream().map(Signature::signatureString).toList())
        .orElseGet(() -> erased.stream().map(ClassDesc::descriptorString).toList());
  }

  private void read(Entry entry, List<Step> steps) {
    ClassModel owner = entry.method.parent().orElseThrow();
    var values = new ValueFlow(entry.values);
    var elements = new ValueFlow(entry.elements);
    int line = 0;
    for (CodeElement element :
        entry.method.code().map(body -> body.elementList()).orElse(List.of())) {
      if (element instanceof LineNumber number) line = number.line();
      String where = ProgramCode.where(owner, line);
      if (!(element instanceof Instruction next)) {
        BitSet carried = element instanceof LabelTarget ? values.top() : new BitSet();
        steps.add(new Step(element, carried, List.of(), where));
        values.step(element, false);
        elements.step(element, false);
        continue;
      }
      BitSet given = next.opcode() == Opcode.GOTO ? values.top() : values.operands(next);
      BitSet inside = elements.operands(next);
      var callees = new ArrayList<Body>();
      if (hashesUnsteady(next, owner, given, inside)) {
        hashingLines.add(where);
      } else {
        MemberRef.usedBy(next).forEach(callee -> callees.addAll(follow(callee, given, inside)));
      }
      boolean usesElements = callees.isEmpty() && readsElements(next);
      steps.add(
          new Step(next, usesElements ? inside : withFirstArgument(next, given), callees, where));
      String result = resultType(next);
      boolean collected = next instanceof InvokeInstruction call && collects(call, given, inside);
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

  /** Whether an instruction takes an array only for what that holds. */
  private static boolean readsElements(Instruction next) {
    return next.opcode() == Opcode.AALOAD
        || (next instanceof InvokeInstruction call
            && call.opcode() == Opcode.INVOKESTATIC
            && call.typeSymbol().parameterCount() == 1
            && call.typeSymbol().parameterType(0).isArray());
  }

  private BitSet withFirstArgument(Instruction next, BitSet given) {
    var unsteady = (BitSet) given.clone();
    if (next instanceof InvokeDynamicInstruction lambda
        && typeAsUsed(lambda).parameterCount() > 0) {
      unsteady.set(
          ValueFlow.argumentSlots(lambda),
          isUnsteady(typeAsUsed(lambda).parameterType(0).descriptorString()));
    }
    return unsteady;
  }

  /** Whether a call of the JDK gives a collection or a stream of unsteady values. */
  private static boolean collects(InvokeInstruction call, BitSet given, BitSet inside) {
    String name = nameOf(call);
    if (name.matches("java/util/stream/\\w+\\.map(ToObj)?")) return given.get(1);
    if (SELECTS.matcher(name).matches()) return given.get(0);
    return COLLECTS.matcher(name).matches()
        && !call.typeSymbol().returnType().isArray()
        && !(call.type().stringValue().startsWith("([") ? inside : given).isEmpty();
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

  public static String nameOf(InvokeInstruction call) {
    return call.owner().asInternalName() + "." + call.name().stringValue();
  }

  /** The signature of what an instruction gives, with type arguments where a field has them. */
  String resultType(Instruction instruction) {
    return switch (instruction) {
      case NewObjectInstruction created -> created.className().asSymbol().descriptorString();
      case TypeCheckInstruction cast -> cast.type().asSymbol().descriptorString();
      // A function counts as what it gives.
      case InvokeDynamicInstruction lambda -> typeAsUsed(lambda).returnType().descriptorString();
      case FieldInstruction field -> typeOf(MemberRef.of(field.field()), field.typeSymbol());
      case InvokeInstruction call ->
          typeOf(MemberRef.of(call.method()), call.typeSymbol().returnType());
      default -> "";
    };
  }

  /** An accessor has its field's name. */
  private String typeOf(MemberRef member, ClassDesc erased) {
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

  static String typeOf(FieldModel field) {
    return field
        .findAttribute(Attributes.signature())
        .map(generic -> generic.signature().stringValue())
        .orElse(field.fieldType().stringValue());
  }

  private boolean holdsUnsteady(String signature) {
    return signature.startsWith("[") && isUnsteady(signature.substring(1));
  }

  boolean isUnsteady(String signature) {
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
    var hashCode = new MemberRef(name, "hashCode", "()I");
    if (code.resolve(hashCode).isEmpty()) {
      return code.inherited(hashCode).stream()
          .noneMatch(from -> from.owner().matches("java/util/\\w*(List|Set|Map)"));
    }
    var own = new IdentityHashes(code, unsteadyClasses);
    own.follow(hashCode);
    return !own.hashingLines.isEmpty();
  }
}
