package blackboard.node.program;

import blackboard.program.Layout;
import blackboard.program.Schema;
import blackboard.program.TupleType;
import java.util.List;

/**
 * Names the stored types that a space's new program lacks. A deploy to the wrong space, or a
 * rollback past a conversion, would otherwise look like any other.
 */
final class HiddenTypes {
  private HiddenTypes() {}

  static void warn(Schema program, Layout stored) {
    List<String> declared = program.types().stream().map(TupleType::name).toList();
    List<String> leftOut =
        stored.types().stream()
            .map(Layout.Type::name)
            .filter(name -> !declared.contains(name))
            .toList();
    if (!leftOut.isEmpty()) {
      System.err.printf(
          "This program leaves out %s. Any such tuples are kept, but hidden until you deploy or roll back to a program that has them.%n",
          String.join(", ", leftOut));
    }
  }
}
