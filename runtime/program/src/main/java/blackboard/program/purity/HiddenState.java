package blackboard.program.purity;

import blackboard.program.bytecode.MemberRef;
import blackboard.program.bytecode.ProgramCode;
import blackboard.program.bytecode.ValueFlow;
import blackboard.program.purity.Doubts.Site;
import blackboard.program.purity.Wrappers.Path;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ArrayLoadInstruction;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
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
 * only what it made itself. A program is refused only where a value is certainly shared. Where a
 * shared object is only its default, the task has to be checked as it runs: see {@link Doubts}. So
 * some state escapes notice, but honest code is not refused.
 */
final class HiddenState {
  static final String ADVICE =
      ", which outlives the task and would be lost in a failover; keep it in a table";

  /** Methods that give a part of their receiver, and those that give a way through its parts. */
  private static final Pattern PARTS =
      Pattern.compile("get(First|Last|OrDefault|Key|Value)?|peek\\w*|element|orElse(Throw)?");

  private static final Pattern VIEWS =
      Pattern.compile("values|keySet|entrySet|subList|reversed|(sub|head|tail)(Map|Set)");

  /** Methods that give their last argument, or its result, if they have nothing else to give. */
  private static final Pattern WITH_DEFAULT =
      Pattern.compile(
          "java/util/.*\\.(orElse(Get)?|getOrDefault|computeIfAbsent|requireNonNullElse(Get)?)\\(.*"
              + "|blackboard/api/.*\\.(orElse\\(|get\\(JL).*");

  private static final Pattern RUNS_LAMBDAS =
      Pattern.compile(
          "java/lang/Iterable|java/util/(stream/)?\\w*(Stream|Map|List|Set|Collection|Arrays|Optional)");

  private static final Pattern CALLBACKS =
      Pattern.compile(
          "accept|apply\\w*|test|run|get|getAs\\w+|compare(To)?|iterator|next|hasNext|equals|hashCode|toString");

  private static final int MOST_DEPTH = 32;
  private static final BitSet FIRST = BitSet.valueOf(new long[] {1});

  /** A method entered with these argument slots. */
  private record Entry(MethodModel method, Arguments arguments) {}

  /** The slots that are shared, and those that lead to a shared object. */
  private record Arguments(BitSet shared, Map<Path, BitSet> paths) {
    static final Arguments NONE = firstShared(0);

    static Arguments firstShared(int slots) {
      var shared = new BitSet();
      shared.set(0, slots);
      return new Arguments(shared, slots == 0 ? Map.of() : Map.of(Path.ITSELF, shared));
    }

    /** An object that is being constructed is never shared. */
    Arguments passedTo(MemberRef callee) {
      var slots = (BitSet) shared.clone();
      if (callee.name().equals("<init>")) slots.clear(0);
      return new Arguments(slots, paths);
    }
  }

  private record Result(boolean isShared, Set<Path> paths) {
    static final Result OWN = new Result(false, Set.of());
  }

  /** An instruction, and its file and line. */
  private record Place(Site site, String where) {}

  private final ProgramCode code;
  private final Constants constants;
  private final Map<Entry, Result> known = new HashMap<>();
  private final Map<MemberRef, List<MethodModel>> targets = new HashMap<>();
  private final Set<MethodModel> setup = new LinkedHashSet<>();
  private final Set<String> setupOnlyClasses = new HashSet<>();
  private final Set<Entry> entered = new HashSet<>();
  private final ArrayDeque<Entry> unread = new ArrayDeque<>();
  private final Set<String> problems = new LinkedHashSet<>();
  private final Map<Site, BitSet> changes = new HashMap<>();
  private final Set<Site> views = new HashSet<>();
  private int depth;
  private boolean followsDefaults;

  private HiddenState(ProgramCode code) {
    this.code = code;
    constants = new Constants(code);
  }

  /** The problems, each with its line. */
  static Set<String> find(ProgramCode code) {
    return search(code, false).problems;
  }

  static Doubts findDoubts(ProgramCode code) {
    HiddenState search = search(code, true);
    return new Doubts(search.changes, search.changes.isEmpty() ? Set.of() : search.views);
  }

  private static HiddenState search(ProgramCode code, boolean followsDefaults) {
    var search = new HiddenState(code);
    search.findSetup();
    // The first pass learns which classes tasks create; the second knows that the rest are shared.
    search.followTasks();
    search.findSetupOnlyClasses();
    search.followsDefaults = followsDefaults;
    search.followTasks();
    return search;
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
          var captured = Arguments.firstShared(ValueFlow.argumentSlots(lambda));
          String where = ProgramCode.where(method.parent().orElseThrow(), 0);
          follow(lambda, captured, new Place(new Site(method, i), where));
        }
      }
    }
    for (MethodModel method : code.methods()) {
      if (isCalledFromOutside(method)) {
        enter(method, Arguments.NONE);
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

  private void enter(MethodModel method, Arguments arguments) {
    var entry = new Entry(method, arguments);
    if (entered.add(entry)) {
      unread.add(entry);
    }
  }

  /** A call within its own method counts as giving nothing shared, and so does a very deep one. */
  private Result readOnce(Entry entry) {
    if (depth == MOST_DEPTH) return Result.OWN;
    if (known.putIfAbsent(entry, Result.OWN) == null) {
      depth++;
      known.put(entry, read(entry));
      depth--;
    }
    return known.getOrDefault(entry, Result.OWN);
  }

  /**
   * Reports what a method changes, and returns whether its result is shared. Where paths join, that
   * takes a shared value on all of them, or a constant by name on one: code that has a shared
   * object in a variable may be branching in order to copy it.
   */
  private Result read(Entry entry) {
    ClassModel type = entry.method().parent().orElseThrow();
    var flow = new ValueFlow(entry.arguments().shared());
    // An iterator or a lambda is the task's own, but what it gives may be shared.
    var givers = new ValueFlow(new BitSet());
    int line = 0;
    int index = 0;
    var wrappers = new Wrappers(entry.arguments().paths(), constants);
    boolean isInert = false;
    boolean isConstant = false;
    Set<Label> reachedWithConstant = new HashSet<>();
    Set<Boolean> results = new HashSet<>();
    boolean returnsConstant = false;
    for (CodeElement element :
        entry.method().code().map(body -> body.elementList()).orElse(List.of())) {
      if (element instanceof LineNumber number) {
        line = number.line();
      }
      boolean sharedResult = false;
      boolean overShared = false;
      var operands = Arguments.NONE;
      if (element instanceof Instruction instruction) {
        operands = new Arguments(flow.operands(instruction), wrappers.operands(instruction));
        var site = new Site(entry.method(), index++);
        reportChanges(instruction, operands, new Place(site, ProgramCode.where(type, line)));
        sharedResult = givesShared(instruction, operands, wrappers);
      }
      if (element instanceof InvokeDynamicInstruction lambda) {
        overShared = givesSharedWhenRun(lambda, operands);
      }
      if (element instanceof InvokeInstruction call) {
        overShared = call.name().equalsString("iterator") && flow.operands(call).get(0);
        boolean isSharedItem = call.name().equalsString("next") && givers.operands(call).get(0);
        if (overShared || isSharedItem) views.add(new Site(entry.method(), index - 1));
        sharedResult |= isSharedItem;
        boolean isSupplied = call.type().stringValue().contains("/function/");
        sharedResult |=
            followsDefaults
                && !isInert
                && hasDefault(MemberRef.of(call.method()))
                && (isSupplied ? givers : flow).top().get(0);
      }
      if (element instanceof ReturnInstruction) {
        results.add(!isInert && flow.top().get(0));
        returnsConstant |= isConstant && followsDefaults;
      }
      wrappers.step(
          element,
          followsDefaults && element instanceof Instruction instruction
              ? pathsOf(instruction, operands, wrappers, sharedResult)
              : Set.of());
      flow.step(element, sharedResult);
      givers.step(element, overShared);
      switch (element) {
        case BranchInstruction jump when jump.opcode() == Opcode.GOTO -> {
          if (isConstant) reachedWithConstant.add(jump.target());
          isConstant = false;
        }
        case Instruction other -> {
          isInert =
              other instanceof FieldInstruction field
                  && constants.isInert(MemberRef.of(field.field()));
          isConstant = sharedResult && !isInert && other.opcode() == Opcode.GETSTATIC;
        }
        case LabelTarget target -> {
          isConstant |= reachedWithConstant.contains(target.label());
          if (isConstant && followsDefaults) flow.markTop(true);
        }
        default -> {}
      }
    }
    return new Result(returnsConstant || results.equals(Set.of(true)), wrappers.ofResult());
  }

  /** What leads from an instruction's result to shared objects. A lambda stands for its result. */
  private Set<Path> pathsOf(
      Instruction instruction, Arguments operands, Wrappers wrappers, boolean isShared) {
    Set<Path> plain = isShared ? Set.of(Path.ITSELF) : Set.of();
    if (instruction instanceof FieldInstruction field) {
      MemberRef member = MemberRef.of(field.field());
      if (constants.isInert(member)) return Set.of();
      return !isShared && field.opcode() == Opcode.GETFIELD ? wrappers.within(member) : plain;
    }
    for (MemberRef callee : MemberRef.usedBy(instruction)) {
      if (code.resolve(callee).isPresent()) {
        var paths = new HashSet<>(resultOf(callee, operands).paths());
        if (!isShared) paths.remove(Path.ITSELF);
        return paths;
      } else if (!isShared && hasDefault(callee)) {
        Set<Path> paths = wrappers.top();
        paths.remove(Path.ITSELF);
        return paths;
      }
    }
    return plain;
  }

  private void reportChanges(Instruction instruction, Arguments operands, Place place) {
    switch (instruction) {
      case FieldInstruction field
          when field.opcode() == Opcode.PUTFIELD && isOfShared(field, operands) ->
          report(place, FIRST, "sets the field " + MemberRef.of(field.field()));
      case ArrayStoreInstruction _ when operands.shared().get(0) ->
          report(place, FIRST, "changes an array from outside the rule");
      case InvokeInstruction call ->
          follow(
              MemberRef.of(call.method()), call.opcode() == Opcode.INVOKESTATIC, operands, place);
      case InvokeDynamicInstruction lambda -> follow(lambda, operands, place);
      default -> {}
    }
  }

  private boolean givesShared(Instruction instruction, Arguments operands, Wrappers wrappers) {
    return switch (instruction) {
      case FieldInstruction field when field.opcode() == Opcode.GETSTATIC ->
          code.classes().containsKey(field.owner().asInternalName());
      case FieldInstruction field when field.opcode() == Opcode.GETFIELD ->
          isOfShared(field, operands)
              || wrappers.within(MemberRef.of(field.field())).contains(Path.ITSELF);
      case ArrayLoadInstruction _ -> operands.shared().get(0);
      case InvokeInstruction call -> {
        MemberRef callee = MemberRef.of(call.method());
        yield resultOf(callee, operands).isShared()
            || inJdk(callee).stream().anyMatch(it -> givesPart(it) && operands.shared().get(0));
      }
      default -> false;
    };
  }

  private boolean givesSharedWhenRun(InvokeDynamicInstruction lambda, Arguments captured) {
    return MemberRef.usedBy(lambda).stream().anyMatch(it -> resultOf(it, captured).isShared());
  }

  private boolean isOfShared(FieldInstruction field, Arguments operands) {
    return operands.shared().get(0) || setupOnlyClasses.contains(field.owner().asInternalName());
  }

  private Result resultOf(MemberRef callee, Arguments arguments) {
    return code.resolve(callee)
        .filter(_ -> callee.name().equals("<init>") || !callee.descriptor().endsWith(")V"))
        .map(it -> readOnce(new Entry(it, arguments.passedTo(callee))))
        .orElse(Result.OWN);
  }

  private static boolean hasDefault(MemberRef method) {
    return WITH_DEFAULT
        .matcher(method.owner() + "." + method.name() + method.descriptor())
        .matches();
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

  private void follow(InvokeDynamicInstruction lambda, Arguments captured, Place place) {
    MemberRef.usedBy(lambda).forEach(callee -> follow(callee, false, captured, place));
  }

  private void follow(MemberRef callee, boolean isStatic, Arguments arguments, Place place) {
    if (code.classes().containsKey(callee.owner())) {
      targets
          .computeIfAbsent(callee, code::targets)
          .forEach(method -> enter(method, arguments.passedTo(callee)));
    }
    for (MemberRef method : inJdk(callee)) {
      BitSet changed = Mutators.changed(method, isStatic, arguments.shared());
      if (!changed.isEmpty()) {
        report(place, changed, callee + " changes an object from outside the rule");
      } else if (!isStatic && arguments.shared().get(0) && VIEWS.matcher(method.name()).matches()) {
        views.add(place.site());
      }
    }
  }

  private void report(Place place, BitSet slots, String change) {
    changes.computeIfAbsent(place.site(), _ -> new BitSet()).or(slots);
    problems.add(place.where() + ": " + change + ADVICE);
  }
}
