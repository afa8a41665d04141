package blackboard.program.purity;

import blackboard.program.bytecode.Callbacks;
import blackboard.program.bytecode.MemberRef;
import blackboard.program.bytecode.ProgramCode;
import java.lang.classfile.ClassModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Chooses the order in which a program's classes are initialized. Java begins with whichever is
 * used first, which would differ between nodes. Where initializers need each other, a wrong
 * beginning makes one read a field that is not yet set, so each beginning is walked through first.
 */
public final class Initializers {
  /**
   * Which lambdas a walk takes to run where they are made. Any may be kept for later instead. An
   * object's methods that implement the JDK's, as in an anonymous class, count as lambdas.
   */
  private enum Lambdas {
    NONE,
    OF_STREAMS,
    ALL
  }

  private final ProgramCode code;
  private final Callbacks callbacks;
  private final Lambdas lambdas;
  private final Set<String> begun;
  private final Set<MemberRef> unset = new HashSet<>();
  private final Set<MethodModel> walked = new HashSet<>();
  private boolean readsUnset;

  private Initializers(ProgramCode code, Callbacks callbacks, Set<String> done, Lambdas lambdas) {
    this.code = code;
    this.callbacks = callbacks;
    this.begun = new HashSet<>(done);
    this.lambdas = lambdas;
  }

  /** The classes to initialize in turn; each brings on those that it uses. */
  public static List<String> order(ProgramCode code) {
    var order = new ArrayList<String>();
    var done = new HashSet<String>();
    var callbacks = new Callbacks(code);
    // A beginning that is safe whichever lambdas run goes before one that needs some to wait.
    List<Lambdas> all = List.of(Lambdas.values());
    for (int cases = all.size(); cases > 0; ) {
      int before = order.size();
      for (ClassModel type : code.classes().values()) {
        String name = type.thisClass().asInternalName();
        if (done.contains(name) || initializer(type).isEmpty()) continue;
        Function<Lambdas, Initializers> trial =
            run -> new Initializers(code, callbacks, done, run).beginWith(name);
        if (all.stream().limit(cases).noneMatch(run -> trial.apply(run).readsUnset)) {
          order.add(name);
          done.addAll(trial.apply(Lambdas.NONE).begun);
          if (cases < all.size()) break;
        }
      }
      cases = order.size() > before ? all.size() : cases - 1;
    }
    return order;
  }

  private Initializers beginWith(String first) {
    initialize(first);
    return this;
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
        unset.add(MemberRef.of(field.field()));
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
    List<Instruction> body = ProgramCode.instructions(method);
    for (int i = 0; i < body.size(); i++) {
      Instruction next = body.get(i);
      switch (next) {
        case NewObjectInstruction created -> initialize(created.className().asInternalName());
        case FieldInstruction field when field.opcode() == Opcode.GETSTATIC -> {
          MemberRef declared = declared(MemberRef.of(field.field()));
          initialize(declared.owner());
          readsUnset |= unset.contains(declared);
        }
        case FieldInstruction field -> unset.remove(MemberRef.of(field.field()));
        case InvokeDynamicInstruction _ -> {
          if (runs(body, i)) MemberRef.usedBy(next).forEach(this::call);
        }
        case InvokeInstruction call when call.name().equalsString("<init>") -> {
          call(MemberRef.of(call.method()));
          if (runs(body, i)) walkCallbacks(call.owner().asInternalName());
        }
        default -> MemberRef.usedBy(next).forEach(this::call);
      }
    }
  }

  private boolean runs(List<Instruction> body, int lambda) {
    return lambdas == Lambdas.ALL
        || (lambdas == Lambdas.OF_STREAMS && HiddenState.isRunByNext(body, lambda));
  }

  /** No call names these methods' class, so only its objects lead to them. */
  private void walkCallbacks(String made) {
    for (String name : code.ancestors(made)) {
      Stream.ofNullable(code.classes().get(name))
          .flatMap(type -> type.methods().stream())
          .filter(method -> !method.flags().has(AccessFlag.STATIC))
          .filter(method -> callbacks.implementsJdk(ProgramCode.memberOf(method)))
          .forEach(this::walk);
    }
  }

  private void call(MemberRef callee) {
    for (MethodModel method : code.targets(callee)) {
      if (method.flags().has(AccessFlag.STATIC) || callee.name().equals("<init>")) {
        initialize(ProgramCode.memberOf(method).owner());
      }
      walk(method);
    }
  }

  private MemberRef declared(MemberRef field) {
    for (String name : code.ancestors(field.owner())) {
      ClassModel type = code.classes().get(name);
      if (type != null
          && type.fields().stream().anyMatch(own -> own.fieldName().equalsString(field.name()))) {
        return new MemberRef(name, field.name(), field.descriptor());
      }
    }
    return field;
  }
}
