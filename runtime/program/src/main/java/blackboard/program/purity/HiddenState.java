package blackboard.program.purity;

import blackboard.program.bytecode.MemberRef;
import blackboard.program.bytecode.ProgramCode;
import blackboard.program.bytecode.ValueFlow;
import blackboard.program.constants.Constants;
import blackboard.program.constants.Mutators;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ArrayLoadInstruction;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LineNumber;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.reflect.AccessFlag;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Finds tasks that change something which outlives them. <em>Setup</em> code (initializers, {@code
 * define} and what they call) makes the <em>shared</em> objects: static fields, what its lambdas
 * capture, and instances of classes that only it creates. Task code may read those, and may change
 * only what it made itself. A program is refused only where a value is certainly shared, so honest
 * code is not. This is for an early message: {@link Constants} stops every change as it happens.
 */
final class HiddenState {
  static final String ADVICE =
      ", which outlives the task and would be lost in a failover; keep it in a table";

  /** Methods that give a part of their receiver, and those that give a way through its parts. */
  private static final Pattern PARTS =
      Pattern.compile("get(First|Last|OrDefault|Key|Value)?|peek\\w*|element|orElse(Throw)?");

  private static final Pattern VIEWS =
      Pattern.compile("values|keySet|entrySet|subList|reversed|(sub|head|tail)(Map|Set)");

  private static final Pattern RUNS_LAMBDAS =
      Pattern.compile(
          "java/lang/Iterable|java/util/(stream/)?\\w*(Stream|Map|List|Set|Collection|Arrays|Optional)");

  private static final Pattern CALLBACKS =
      Pattern.compile(
          "accept|apply\\w*|test|run|get|getAs\\w+|compare(To)?|iterator|next|hasNext|equals|hashCode|toString");

  private static final int MOST_DEPTH = 32;

  /** A method entered with these argument slots shared. */
  private record Entry(MethodModel method, BitSet shared) {}

  private final ProgramCode code;

  /** Whether each result is shared. */
  private final Map<Entry, Boolean> known = new HashMap<>();

  private final Map<MemberRef, List<MethodModel>> targets = new HashMap<>();
  private final Set<MethodModel> setup = new LinkedHashSet<>();
  private final Set<String> setupOnlyClasses = new HashSet<>();
  private final Set<Entry> entered = new HashSet<>();
  private final ArrayDeque<Entry> unread = new ArrayDeque<>();
  private final Set<String> problems = new LinkedHashSet<>();
  private int depth;

  private HiddenState(ProgramCode code) {
    this.code = code;
  }

  /** The problems, each with its line. */
  static Set<String> find(ProgramCode code) {
    var search = new HiddenState(code);
    search.findSetup();
    // The first pass learns which classes tasks create; the second knows that the rest are shared.
    search.followTasks();
    search.findSetupOnlyClasses();
    search.followTasks();
    return search.problems;
  }

  private void findSetup() {
    code.resolve(new MemberRef(code.main(), "<init>", "()V")).ifPresent(this::addSetup);
    code.resolve(new MemberRef(code.main(), "define", "(Lblackboard/api/Rules;)V"))
        .ifPresent(this::addSetup);
    code.methods().stream()
        .filter(method -> method.methodName().equalsString("<clinit>"))
        .forEach(this::addSetup);
  }

  private void addSetup(MethodModel method) {
    if (!setup.add(method)) {
      return;
    }
    List<Instruction> body = ProgramCode.instructions(method);
    for (int i = 0; i < body.size(); i++) {
      if (body.get(i) instanceof InvokeInstruction || runsAtOnce(body, i)) {
        MemberRef.usedBy(body.get(i))
            .forEach(callee -> code.targets(callee).forEach(this::addSetup));
      }
    }
  }

  /**
   * Whether this is a lambda that goes straight to a stream or a collection, which won't keep it.
   */
  static boolean runsAtOnce(List<Instruction> body, int index) {
    return body.get(index) instanceof InvokeDynamicInstruction && isRunByNext(body, index);
  }

  /** Whether the next instruction would run a function that this one has made. */
  static boolean isRunByNext(List<Instruction> body, int index) {
    return body.get(index + 1) instanceof InvokeInstruction next
        && RUNS_LAMBDAS.matcher(next.owner().asInternalName()).matches()
        && !next.name().equalsString("<init>");
  }

  private void findSetupOnlyClasses() {
    setupOnlyClasses.add(code.main());
    setup.forEach(method -> setupOnlyClasses.addAll(createdBy(method)));
    for (ClassModel type : code.classes().values()) {
      if (isRecord(type)) {
        setupOnlyClasses.remove(type.thisClass().asInternalName());
      }
    }
    for (Entry entry : entered) {
      MemberRef method = ProgramCode.memberOf(entry.method());
      if (method.name().equals("<init>")) {
        setupOnlyClasses.remove(method.owner());
      }
    }
  }

  private static boolean isRecord(ClassModel type) {
    return ProgramCode.supertypes(type).contains("java/lang/Record");
  }

  private static List<String> createdBy(MethodModel method) {
    var classes = new ArrayList<String>();
    for (Instruction instruction : ProgramCode.instructions(method)) {
      if (instruction instanceof NewObjectInstruction created) {
        classes.add(created.className().asInternalName());
      }
    }
    return classes;
  }

  private void followTasks() {
    entered.clear();
    known.clear();
    for (MethodModel method : setup) {
      List<Instruction> body = ProgramCode.instructions(method);
      for (int i = 0; i < body.size(); i++) {
        if (body.get(i) instanceof InvokeDynamicInstruction lambda && !runsAtOnce(body, i)) {
          var captured = new BitSet();
          captured.set(0, ValueFlow.argumentSlots(lambda));
          follow(lambda, captured, ProgramCode.where(method.parent().orElseThrow(), 0));
        }
      }
    }
    for (MethodModel method : code.methods()) {
      if (isCalledFromOutside(method)) {
        enter(method, new BitSet());
      }
    }
    while (!unread.isEmpty()) {
      var _ = readOnce(unread.remove());
    }
  }

  /** A record's constructor, or the method of a function that the runtime or the JDK may call. */
  private boolean isCalledFromOutside(MethodModel method) {
    if (method.methodName().equalsString("<init>")) {
      return isRecord(method.parent().orElseThrow());
    }
    return method.flags().has(AccessFlag.PUBLIC)
        && !method.flags().has(AccessFlag.STATIC)
        && CALLBACKS.matcher(method.methodName().stringValue()).matches()
        && !setup.contains(method);
  }

  private void enter(MethodModel method, BitSet shared) {
    var entry = new Entry(method, shared);
    if (entered.add(entry)) {
      unread.add(entry);
    }
  }

  /** A call within its own method counts as giving nothing shared, and so does a very deep one. */
  private boolean readOnce(Entry entry) {
    if (depth == MOST_DEPTH) return false;
    if (known.putIfAbsent(entry, false) == null) {
      depth++;
      known.put(entry, read(entry));
      depth--;
    }
    return known.getOrDefault(entry, false);
  }

  /**
   * Reports what a method changes, and returns whether its result is shared. Where paths join, that
   * takes a shared value on all of them: code may be branching in order to copy one.
   */
  private boolean read(Entry entry) {
    ClassModel type = entry.method().parent().orElseThrow();
    var flow = new ValueFlow(entry.shared());
    // An iterator is the task's own, but what it gives may be shared.
    var iterators = new ValueFlow(new BitSet());
    int line = 0;
    Set<Boolean> results = new HashSet<>();
    for (CodeElement element :
        entry.method().code().map(body -> body.elementList()).orElse(List.of())) {
      if (element instanceof LineNumber number) {
        line = number.line();
      }
      boolean sharedResult = false;
      boolean overShared = false;
      if (element instanceof Instruction instruction) {
        BitSet shared = flow.operands(instruction);
        reportChanges(instruction, shared, ProgramCode.where(type, line));
        sharedResult = givesShared(instruction, shared);
      }
      if (element instanceof InvokeInstruction call) {
        overShared = call.name().equalsString("iterator") && flow.operands(call).get(0);
        sharedResult |= call.name().equalsString("next") && iterators.operands(call).get(0);
      }
      if (element instanceof ReturnInstruction) {
        results.add(flow.top().get(0));
      }
      flow.step(element, sharedResult);
      iterators.step(element, overShared);
    }
    return results.equals(Set.of(true));
  }

  private void reportChanges(Instruction instruction, BitSet shared, String where) {
    switch (instruction) {
      case FieldInstruction field
          when field.opcode() == Opcode.PUTFIELD && isOfShared(field, shared) ->
          report(where, "sets the field " + MemberRef.of(field.field()));
      case ArrayStoreInstruction _ when shared.get(0) ->
          report(where, "changes an array from outside the rule");
      case InvokeInstruction call ->
          follow(MemberRef.of(call.method()), call.opcode() == Opcode.INVOKESTATIC, shared, where);
      case InvokeDynamicInstruction lambda -> follow(lambda, shared, where);
      default -> {}
    }
  }

  private boolean givesShared(Instruction instruction, BitSet shared) {
    return switch (instruction) {
      case FieldInstruction field when field.opcode() == Opcode.GETSTATIC ->
          code.classes().containsKey(field.owner().asInternalName());
      case FieldInstruction field when field.opcode() == Opcode.GETFIELD ->
          isOfShared(field, shared);
      case ArrayLoadInstruction _ -> shared.get(0);
      case InvokeInstruction call -> {
        MemberRef callee = MemberRef.of(call.method());
        yield returnsShared(callee, shared)
            || inJdk(callee).stream().anyMatch(it -> givesPart(it) && shared.get(0));
      }
      default -> false;
    };
  }

  private boolean isOfShared(FieldInstruction field, BitSet shared) {
    return shared.get(0) || setupOnlyClasses.contains(field.owner().asInternalName());
  }

  private boolean returnsShared(MemberRef callee, BitSet shared) {
    return code.resolve(callee)
        .filter(_ -> !callee.descriptor().endsWith(")V"))
        .map(it -> readOnce(new Entry(it, shared)))
        .orElse(false);
  }

  private static boolean givesPart(MemberRef method) {
    return method.owner().startsWith("java/util/")
        && !method.owner().startsWith("java/util/function/")
        && (PARTS.matcher(method.name()).matches() || VIEWS.matcher(method.name()).matches());
  }

  /** The method itself if it is not the program's, or else those that it may be inherited as. */
  private List<MemberRef> inJdk(MemberRef method) {
    return code.classes().containsKey(method.owner()) ? code.inherited(method) : List.of(method);
  }

  private void follow(InvokeDynamicInstruction lambda, BitSet captured, String where) {
    MemberRef.usedBy(lambda).forEach(callee -> follow(callee, false, captured, where));
  }

  private void follow(MemberRef callee, boolean isStatic, BitSet shared, String where) {
    if (code.classes().containsKey(callee.owner())) {
      var passed = (BitSet) shared.clone();
      // An object that is being constructed is never shared.
      if (callee.name().equals("<init>")) passed.clear(0);
      targets.computeIfAbsent(callee, code::targets).forEach(method -> enter(method, passed));
    }
    for (MemberRef method : inJdk(callee)) {
      if (shared.stream().anyMatch(slot -> Mutators.changes(method, isStatic, slot))) {
        report(where, callee + " changes an object from outside the rule");
      }
    }
  }

  private void report(String where, String change) {
    problems.add(where + ": " + change + ADVICE);
  }
}
