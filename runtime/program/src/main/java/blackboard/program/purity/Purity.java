package blackboard.program.purity;

import blackboard.program.bytecode.MemberRef;
import blackboard.program.bytecode.ProgramCode;
import blackboard.program.error.ProgramException;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.LineNumber;
import java.lang.classfile.instruction.MonitorInstruction;
import java.lang.reflect.AccessFlag;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Refuses a program whose tasks could depend on anything but their inputs. It catches mistakes; it
 * is no sandbox for hostile code.
 */
public final class Purity {
  private static final int MAX_REPORTED = 10;
  private static final String NO_LOCKS = "synchronized is for threads; a task has its inputs alone";

  /** What the compiler uses for lambdas, strings, records and switches. */
  private static final List<String> BOOTSTRAPS =
      List.of("LambdaMetafactory", "StringConcatFactory", "ObjectMethods", "SwitchBootstraps");

  private final ProgramCode code;
  private final boolean deploying;
  private final Set<String> problems = new LinkedHashSet<>();

  private Purity(ProgramCode code, boolean deploying) {
    this.deploying = deploying;
    this.code = code;
  }

  public static void check(ProgramCode code) {
    var purity = new Purity(code, false);
    purity.checkAll();
    purity.report();
  }

  /** Also refuses what only a deploy may: a stored program must load however strict this gets. */
  public static void checkToDeploy(ProgramCode code) {
    var purity = new Purity(code, true);
    purity.checkAll();
    purity.problems.addAll(HiddenState.find(code));
    purity.problems.addAll(IdentityHashes.inKeys(code));
    purity.report();
  }

  private void checkAll() {
    code.classes().values().forEach(this::checkClass);
    code.methods().forEach(this::checkMethod);
  }

  private void report() {
    if (!problems.isEmpty()) {
      throw new ProgramException(
          problems.stream()
              .limit(MAX_REPORTED)
              .map(new RuleLines(code)::label)
              .collect(Collectors.joining("\n")));
    }
  }

  private void checkClass(ClassModel type) {
    for (String parent : ProgramCode.supertypes(type)) {
      if (!code.classes().containsKey(parent) && !Allowed.type(parent)) {
        problems.add(
            "%s: %s is built on %s, which a program cannot use"
                .formatted(
                    ProgramCode.where(type, 0),
                    ProgramCode.shortName(type.thisClass().asInternalName()),
                    parent.replace('/', '.')));
      }
    }
  }

  private void checkMethod(MethodModel method) {
    ClassModel type = method.parent().orElseThrow();
    MemberRef self = ProgramCode.memberOf(method);
    if (method.flags().has(AccessFlag.NATIVE) || self.name().equals("finalize")) {
      problems.add(ProgramCode.where(type, 0) + ": " + self + " would run outside any task");
    } else if (method.flags().has(AccessFlag.SYNCHRONIZED)) {
      problems.add(ProgramCode.where(type, 0) + ": " + self + ": " + NO_LOCKS);
    }
    int line = 0;
    for (CodeElement element : method.code().map(body -> body.elementList()).orElse(List.of())) {
      if (element instanceof LineNumber number) {
        line = number.line();
      } else if (element instanceof Instruction instruction) {
        checkInstruction(instruction, self, ProgramCode.where(type, line) + ": ");
      }
    }
  }

  private void checkInstruction(Instruction instruction, MemberRef self, String where) {
    switch (instruction) {
      case MonitorInstruction _ -> problems.add(where + NO_LOCKS);
      case FieldInstruction field when field.opcode() == Opcode.PUTSTATIC -> {
        if (!self.name().equals("<clinit>")) {
          problems.add(
              where + "sets the static field " + MemberRef.of(field.field()) + HiddenState.ADVICE);
        }
      }
      case InvokeDynamicInstruction dynamic -> {
        MemberRef bootstrap = MemberRef.of(dynamic.bootstrapMethod());
        if (!BOOTSTRAPS.contains(ProgramCode.shortName(bootstrap.owner()))) {
          problems.add(where + bootstrap + " links code at run time, which a program cannot do");
        }
      }
      default -> {}
    }
    for (MemberRef member : MemberRef.usedBy(instruction)) {
      List<MemberRef> outside =
          !code.classes().containsKey(member.owner())
              ? List.of(member)
              : deploying ? code.inherited(member) : List.of();
      for (MemberRef each : outside) {
        (deploying ? Allowed.refusalToDeploy(each) : Allowed.refusal(each))
            .ifPresent(reason -> problems.add(where + member + " " + reason));
      }
    }
  }
}
