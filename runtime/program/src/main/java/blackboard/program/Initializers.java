package blackboard.program;

import java.lang.classfile.ClassModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Chooses the order in which a program's classes are initialized. Java begins with whichever is
 * used first, which would differ between nodes. Where initializers need each other, a wrong
 * beginning makes one read a field that is not yet set, so each beginning is walked through first.
 */
final class Initializers {
  private final ProgramCode code;
  private final Set<String> begun;
  private final Set<Member> unset = new HashSet<>();
  private final Set<MethodModel> walked = new HashSet<>();
  private boolean readsUnset;

  private Initializers(ProgramCode code, Set<String> done) {
    this.code = code;
    this.begun = new HashSet<>(done);
  }

  /** The classes to initialize in turn; each brings on those that it uses. */
  static List<String> order(ProgramCode code) {
    var order = new ArrayList<String>();
    Set<String> done = Set.of();
    for (int before = -1; before < order.size(); ) {
      before = order.size();
      for (ClassModel type : code.classes().values()) {
        String name = type.thisClass().asInternalName();
        if (done.contains(name) || initializer(type).isEmpty()) continue;
        var trial = new Initializers(code, done);
        trial.initialize(name);
        if (!trial.readsUnset) {
          order.add(name);
          done = trial.begun;
        }
      }
    }
    return order;
  }

  private static Optional<MethodModel> initializer(ClassModel type) {
    return type.methods().stream()
        .filter(method -> method.methodName().equalsString("<clinit>"))
        .findAny();
  }

  private void initialize(String name) {
    ClassModel type = code.classes().get(name);
    if (type == null || !begun.add(name)) return;
    for (Instruction next : initializer(type).map(ProgramCode::instructions).orElse(List.of())) {
      if (next instanceof FieldInstruction field
          && field.opcode() == Opcode.PUTSTATIC
          && field.owner().asInternalName().equals(name)) {
        unset.add(Member.of(field.field()));
      }
    }
    if (!type.flags().has(AccessFlag.INTERFACE)) {
      code.ancestors(name).reversed().stream()
          .filter(this::comesWithHeirs)
          .forEach(this::initialize);
    }
    initializer(type).ifPresent(this::walk);
  }

  /** An interface is initialized with its classes only if it has a method for them to inherit. */
  private boolean comesWithHeirs(String name) {
    ClassModel type = code.classes().get(name);
    return type != null
        && (!type.flags().has(AccessFlag.INTERFACE)
            || type.methods().stream()
                .anyMatch(
                    method -> method.code().isPresent() && !method.flags().has(AccessFlag.STATIC)));
  }

  private void walk(MethodModel method) {
    if (!walked.add(method)) return;
    for (Instruction next : ProgramCode.instructions(method)) {
      switch (next) {
        case NewObjectInstruction created -> initialize(created.className().asInternalName());
        case FieldInstruction field when field.opcode() == Opcode.GETSTATIC -> {
          Member declared = declared(Member.of(field.field()));
          initialize(declared.owner());
          readsUnset |= unset.contains(declared);
        }
        case FieldInstruction field -> unset.remove(Member.of(field.field()));
        // A lambda is mostly kept for later, when all is set.
        case InvokeDynamicInstruction _ -> {}
        default -> Member.usedBy(next).forEach(this::call);
      }
    }
  }

  private void call(Member callee) {
    for (MethodModel method : code.targets(callee)) {
      if (method.flags().has(AccessFlag.STATIC)) {
        initialize(ProgramCode.memberOf(method).owner());
      }
      walk(method);
    }
  }

  private Member declared(Member field) {
    for (String name : code.ancestors(field.owner())) {
      ClassModel type = code.classes().get(name);
      if (type != null
          && type.fields().stream().anyMatch(own -> own.fieldName().equalsString(field.name()))) {
        return new Member(name, field.name(), field.descriptor());
      }
    }
    return field;
  }
}
