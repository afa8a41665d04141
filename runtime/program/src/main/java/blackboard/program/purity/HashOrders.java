package blackboard.program.purity;

import static blackboard.program.purity.IdentityHashes.nameOf;

import blackboard.program.bytecode.MemberRef;
import blackboard.program.bytecode.ValueFlow;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;

/**
 * Finds code that depends on the order of a hashed set or map whose keys are unsteady, as {@link
 * IdentityHashes} calls them. Such a collection is <em>shuffled</em>, and so are its views, streams
 * and copies. Each one is followed from the place that makes it.
 */
final class HashOrders {
  static final String ADVICE =
      "key or row would differ between processes, as the order of a HashSet or HashMap of enums or"
          + " arrays does. Use an EnumSet, an EnumMap or a sorted collection";

  private static final Pattern MAKES =
      Pattern.compile(
          """
          java/util/( Hash(Set|Map)\\.(<init>|newHash\\w+) | stream/Collectors\\.toSet
              | function/Function\\.identity )
          """,
          Pattern.COMMENTS);
  private static final Pattern GROUPS =
      Pattern.compile("java/util/stream/Collectors\\.(groupingBy|toMap)\\((?!.*/Supplier;).*");
  private static final Pattern ADDS_KEY =
      Pattern.compile("add(All)?|put(IfAbsent)?|merge|compute(IfAbsent)?");
  private static final Pattern COLLECTS_IN_ORDER = Pattern.compile("joining|to\\w*List");
  private static final Pattern IGNORES_ORDER =
      Pattern.compile(
          """
          java/util/(Enum|Tree)(Set|Map)\\..* | java/util/\\w*(Set|Map|Collection)\\.(get|add)\\w*
          | java/util/Collections\\.(disjoint|frequency)
          | .*\\.( contains\\w* | size | isEmpty | add | put\\w* | merge | compute\\w* | clear | equals
              | remove(All|If)? | retainAll | sort(ed)? | count | sum | min | max | \\w+Match )
          """,
          Pattern.COMMENTS);
  private static final Pattern KEEPS_ORDER =
      Pattern.compile(
          """
          .*\\.( keySet | values | entrySet | stream | filter | distinct | boxed | (flatM|m)ap\\w* | toList
              | copyOf | unmodifiable\\w+ | requireNonNull | <init> )
          """,
          Pattern.COMMENTS);

  /**
   * An element of a method's code.
   *
   * @param unsteady which of its operands are; for a method reference, also its first argument; for
   *     a label or a plain jump, the value that it carries; for an array that is read, its elements
   * @param callees the program's methods that it calls or refers to
   */
  record Step(CodeElement element, BitSet unsteady, List<Body> callees, String where) {}

  /** A method as one kind of caller enters it. No record, since it may reach itself. */
  static final class Body {
    final MethodModel method;
    final List<Step> steps = new ArrayList<>();

    Body(MethodModel method) {
      this.method = method;
    }
  }

  /** The lines of a method that depend on such an order, and those that return it. */
  private record Finding(Set<String> lines, Set<String> returns) {}

  private record Visit(Body body, BitSet slots) {}

  private final Set<MemberRef> shuffledFields = new HashSet<>();
  private final Map<Body, Finding> findings = new HashMap<>();

  /** Notes the fields that a constructor or an initializer fills with shuffled collections. */
  void learnFields(Body body) {
    findings.clear();
    search(body);
  }

  /** The lines through which such an order reaches a function's result. */
  Set<String> linesIn(Body function) {
    findings.clear();
    var lines = new TreeSet<>(search(function).returns);
    findings.values().forEach(finding -> lines.addAll(finding.lines));
    return lines;
  }

  private Finding search(Body body) {
    var finding = new Finding(new HashSet<>(), new HashSet<>());
    Finding known = findings.putIfAbsent(body, finding);
    if (known != null) return known;
    for (int i = 0; i < body.steps.size(); i++) {
      Step step = body.steps.get(i);
      boolean given = false;
      for (Body callee : step.callees) given |= !search(callee).returns.isEmpty();
      boolean shuffled =
          switch (step.element) {
            case FieldInstruction field ->
                field.opcode().name().startsWith("GET")
                    && shuffledFields.contains(MemberRef.of(field.field()));
            case InvokeInstruction call ->
                given
                    || (groups(call) && step.unsteady.get(0))
                    || (nameOf(call).equals("java/util/HashSet.<init>") && step.unsteady.get(1));
            default -> false;
          };
      if (shuffled || makesHashed(body, i)) {
        finding.returns.addAll(new Trace(shuffled, finding.lines).through(body, new BitSet(), i));
      }
    }
    return finding;
  }

  /** Also a collector that may come to make one. */
  private static boolean makesHashed(Body body, int index) {
    return body.steps.get(index).element instanceof InvokeInstruction call
        && (MAKES.matcher(nameOf(call)).matches()
            || (call.name().equalsString("toCollection")
                && usedBefore(body, index).stream()
                    .anyMatch(supplier -> supplier.owner().equals("java/util/HashSet"))));
  }

  /** What the instruction uses that gives a call its last argument. */
  private static List<MemberRef> usedBefore(Body body, int index) {
    for (Step step : body.steps.subList(0, index).reversed()) {
      if (step.element instanceof Instruction instruction) return MemberRef.usedBy(instruction);
    }
    return List.of();
  }

  private static boolean groups(InvokeInstruction call) {
    return GROUPS.matcher(nameOf(call) + call.type().stringValue()).matches();
  }

  /** The way of one collection, which is harmless until it gets an unsteady key. */
  private final class Trace {
    private final Set<String> lines;
    private final Map<Visit, Boolean> returnsIt = new HashMap<>();
    private boolean shuffled;

    Trace(boolean shuffled, Set<String> lines) {
      this.shuffled = shuffled;
      this.lines = lines;
    }

    /**
     * Gives the lines that return it shuffled.
     *
     * @param origin the step that makes it, or -1 if it comes in some of the slots
     */
    Set<String> through(Body body, BitSet slots, int origin) {
      var returns = new HashSet<String>();
      var flow = new ValueFlow(slots);
      for (int i = 0; i < body.steps.size(); i++) {
        Step step = body.steps.get(i);
        boolean marks = i == origin;
        if (!marks && step.element instanceof Instruction next && !flow.operands(next).isEmpty()) {
          marks = use(body, i, flow.operands(next));
          if (shuffled && next.opcode() == Opcode.ARETURN) returns.add(step.where);
        }
        flow.step(step.element, marks);
        if (marks
            && step.element instanceof InvokeInstruction call
            && call.name().equalsString("<init>")) {
          flow.markTop(true);
        }
      }
      return returns;
    }

    /** Judges a step that has it among its operands; returns whether the result has its order. */
    private boolean use(Body body, int index, BitSet operands) {
      Step step = body.steps.get(index);
      if (!step.callees.isEmpty()) {
        boolean returned = false;
        for (Body callee : step.callees) returned |= enter(new Visit(callee, operands));
        return returned && step.element instanceof InvokeInstruction;
      }
      switch (step.element) {
        case FieldInstruction field when shuffled && field.opcode().name().startsWith("PUT") ->
            shuffledFields.add(MemberRef.of(field.field()));
        case InvokeDynamicInstruction dynamic -> {
          List<MemberRef> referred = MemberRef.usedBy(dynamic);
          if (referred.isEmpty() && shuffled) lines.add(step.where);
          shuffled |=
              step.unsteady.get(1)
                  && referred.stream().anyMatch(to -> ADDS_KEY.matcher(to.name()).matches());
        }
        case InvokeInstruction call -> {
          return useInJdk(call, step, operands, usedBefore(body, index));
        }
        default -> {}
      }
      return false;
    }

    private boolean enter(Visit visit) {
      if (returnsIt.putIfAbsent(visit, false) == null) {
        returnsIt.put(visit, !through(visit.body, visit.slots, -1).isEmpty());
      }
      return returnsIt.getOrDefault(visit, false);
    }

    private boolean useInJdk(
        InvokeInstruction call, Step step, BitSet operands, List<MemberRef> last) {
      String name = call.name().stringValue();
      if (groups(call)) return operands.get(0);
      if (name.equals("collect") && operands.get(1)) {
        shuffled |= step.unsteady.get(0);
        return true;
      } else if (name.equals("collect")) {
        return last.stream().anyMatch(by -> COLLECTS_IN_ORDER.matcher(by.name()).matches());
      } else if (name.equals("sort")) {
        shuffled = false;
      }
      shuffled |= operands.get(0) && step.unsteady.get(1) && ADDS_KEY.matcher(name).matches();
      if (IGNORES_ORDER.matcher(nameOf(call)).matches()) return false;
      if (KEEPS_ORDER.matcher(nameOf(call)).matches()) return true;
      if (shuffled) lines.add(step.where);
      return false;
    }
  }
}
