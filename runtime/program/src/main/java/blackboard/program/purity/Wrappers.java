package blackboard.program.purity;

import blackboard.program.bytecode.MemberRef;
import blackboard.program.bytecode.ValueFlow;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Follows, through one method, the objects of a task's own whose final fields hold shared ones, as
 * in {@code new Cart(user, NO_ITEMS)}.
 */
final class Wrappers {
  /** The fields that lead from a value to a shared object in which something may change. */
  record Path(List<MemberRef> fields) {
    static final Path ITSELF = new Path(List.of());

    Path behind(MemberRef field) {
      return new Path(Stream.concat(Stream.of(field), fields.stream()).toList());
    }
  }

  /** A record that holds its own kind would else have paths without end. */
  private static final int MOST_FIELDS = 3;

  private final Constants constants;
  private final ValueFlow unmarked = new ValueFlow(new BitSet());
  private final Map<Path, ValueFlow> flows = new HashMap<>();
  private final Map<Label, Set<Path>> madeInArm = new HashMap<>();
  private final Map<MemberRef, Set<Path>> stored = new HashMap<>();
  private final Set<Path> given = new HashSet<>();
  private final Set<Set<Path>> returned = new HashSet<>();
  private Set<Path> justMade = Set.of();
  private int unconstructed;

  Wrappers(Map<Path, BitSet> arguments, Constants constants) {
    this.constants = constants;
    arguments.forEach((path, slots) -> flows.put(path, new ValueFlow(slots)));
  }

  /** The slots with each path, among those that an instruction is about to consume. */
  Map<Path, BitSet> operands(Instruction instruction) {
    var slots = new HashMap<Path, BitSet>();
    flows.forEach((path, flow) -> slots.put(path, flow.operands(instruction)));
    slots.values().removeIf(BitSet::isEmpty);
    return slots;
  }

  Set<Path> top() {
    return flows.entrySet().stream()
        .filter(it -> it.getValue().top().get(0))
        .map(Map.Entry::getKey)
        .collect(Collectors.toCollection(HashSet::new));
  }

  /** Those of a field of the value on top of the stack. */
  Set<Path> within(MemberRef field) {
    return top().stream()
        .map(Path::fields)
        .filter(fields -> fields.indexOf(field) == 0)
        .map(fields -> new Path(fields.subList(1, fields.size())))
        .collect(Collectors.toSet());
  }

  /** Those of the method's result, or of the object that it constructs. */
  Set<Path> ofResult() {
    var paths = new HashSet<>(given);
    stored.forEach((field, inner) -> inner.forEach(path -> paths.add(path.behind(field))));
    returned.stream().reduce(Wrappers::common).ifPresent(paths::addAll);
    paths.removeIf(path -> path.fields.size() > MOST_FIELDS);
    return paths;
  }

  /** Passes one element, whose result or newly constructed object has these paths. */
  void step(CodeElement element, Set<Path> result) {
    noteWhatLeaves(element);
    result.forEach(path -> flows.computeIfAbsent(path, _ -> unmarked.copy()));
    unmarked.step(element, false);
    flows.forEach((path, flow) -> flow.step(element, result.contains(path)));
    switch (element) {
      case NewObjectInstruction _ -> unconstructed++;
      case InvokeInstruction call when call.name().equalsString("<init>") -> constructed(result);
      case InvokeInstruction _ -> justMade = result;
      case BranchInstruction jump when jump.opcode() == Opcode.GOTO -> {
        madeBefore(jump.target()).addAll(justMade);
        justMade = Set.of();
      }
      case Instruction _ -> justMade = Set.of();
      case LabelTarget target -> {
        madeBefore(target.label()).addAll(justMade);
        markMade(madeBefore(target.label()));
      }
      default -> {}
    }
  }

  private void noteWhatLeaves(CodeElement element) {
    if (element instanceof ReturnInstruction) {
      returned.add(top());
      given.addAll(justMade);
    } else if (element instanceof FieldInstruction field
        && field.opcode() == Opcode.PUTFIELD
        && constants.isFinal(MemberRef.of(field.field()))) {
      stored.merge(MemberRef.of(field.field()), top(), Wrappers::common);
    }
  }

  private void constructed(Set<Path> paths) {
    if (unconstructed == 0) {
      // One constructor has called another.
      given.addAll(paths);
      justMade = Set.of();
    } else {
      unconstructed--;
      markMade(paths);
    }
  }

  private void markMade(Set<Path> paths) {
    justMade = paths;
    flows.forEach((path, flow) -> {
      if (paths.contains(path)) flow.markTop(true);
    });
  }

  private Set<Path> madeBefore(Label label) {
    return madeInArm.computeIfAbsent(label, _ -> new HashSet<>());
  }

  private static Set<Path> common(Set<Path> some, Set<Path> others) {
    return some.stream().filter(others::contains).collect(Collectors.toSet());
  }
}
