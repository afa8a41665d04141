package blackboard.program.purity;

import blackboard.program.bytecode.MemberRef;
import blackboard.program.bytecode.ProgramCode;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LineNumber;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Which rules reach each line of a program, for messages. A program that is refused is never run,
 * so this reads {@code rule("name", ...)} up to {@code fire(...)} from its code. A name that is
 * computed is left out.
 */
final class RuleLines {
  private static final String API = "blackboard/api/";

  private final ProgramCode code;
  private final Map<String, Set<String>> rulesByLine = new HashMap<>();

  RuleLines(ProgramCode code) {
    this.code = code;
    code.methods().forEach(this::findRules);
  }

  /** Adds the rules' names to a problem that starts with its file and line. */
  String label(String problem) {
    String where = problem.substring(0, Math.max(0, problem.indexOf(": ")));
    Set<String> rules = rulesByLine.get(where);
    if (rules == null) return problem;
    String names = rules.stream().map(name -> '"' + name + '"').collect(Collectors.joining(", "));
    return where
        + (rules.size() == 1 ? ": rule " : ": rules ")
        + names
        + problem.substring(where.length());
  }

  private void findRules(MethodModel method) {
    String text = null;
    String rule = null;
    for (CodeElement element : elements(method)) {
      switch (element) {
        case ConstantInstruction constant when constant.constantValue() instanceof String found ->
            text = found;
        case InvokeInstruction call when !call.owner().asInternalName().startsWith(API) -> {
          if (call.typeSymbol().returnType().displayName().equals("String")) text = null;
        }
        case InvokeInstruction call when call.name().equalsString("rule") -> rule = text;
        case InvokeInstruction call when call.name().equalsString("fire") -> rule = text = null;
        case InvokeDynamicInstruction lambda -> {
          if (lambda.name().equalsString("makeConcatWithConstants")) text = null;
          if (rule != null) follow(lambda, rule, new HashSet<>());
        }
        default -> {}
      }
    }
  }

  private void follow(Instruction use, String rule, Set<MemberRef> seen) {
    for (MemberRef member : MemberRef.usedBy(use)) {
      if (code.classes().containsKey(member.owner()) && seen.add(member)) {
        code.resolve(member).ifPresent(method -> mark(method, rule, seen));
      }
    }
  }

  private void mark(MethodModel method, String rule, Set<MemberRef> seen) {
    for (CodeElement element : elements(method)) {
      if (element instanceof LineNumber number) {
        String where = ProgramCode.where(method.parent().orElseThrow(), number.line());
        rulesByLine.computeIfAbsent(where, _ -> new TreeSet<>()).add(rule);
      } else if (element instanceof Instruction instruction) {
        follow(instruction, rule, seen);
      }
    }
  }

  private static List<CodeElement> elements(MethodModel method) {
    return method.code().map(CodeModel::elementList).orElse(List.of());
  }
}
