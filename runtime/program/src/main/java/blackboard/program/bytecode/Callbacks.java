package blackboard.program.bytecode;

import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** The methods of a program that the JDK may call, and that can so be the body of a loop there. */
public final class Callbacks {
  /** For each class, the names of the JDK's methods that its own may implement. */
  private final Map<String, Set<String>> inherited = new HashMap<>();

  /** By name and descriptor, since a reference also reaches the methods that override its own. */
  private final Set<String> referenced;

  public Callbacks(ProgramCode code) {
    var ofJdk = new HashMap<String, Set<String>>();
    for (String type : code.classes().keySet()) {
      List<String> ancestors = code.ancestors(type);
      var names = new HashSet<String>();
      ancestors.forEach(name -> names.addAll(ofJdk.computeIfAbsent(name, JdkClasses::methodsOf)));
      // A class may implement an interface with a method that it inherits.
      ancestors.forEach(
          name -> inherited.computeIfAbsent(name, _ -> new HashSet<>()).addAll(names));
    }
    referenced =
        code.methods().stream()
            .flatMap(method -> ProgramCode.instructions(method).stream())
            .filter(InvokeDynamicInstruction.class::isInstance)
            .flatMap(instruction -> MemberRef.usedBy(instruction).stream())
            .map(member -> member.name() + member.descriptor())
            .collect(Collectors.toSet());
  }

  public boolean includes(MethodModel method) {
    MemberRef member = ProgramCode.memberOf(method);
    return referenced.contains(member.name() + member.descriptor()) || implementsJdk(member);
  }

  public boolean implementsJdk(MemberRef method) {
    return inherited.getOrDefault(method.owner(), Set.of()).contains(method.name());
  }
}
