package blackboard.program;

import blackboard.api.Out;
import blackboard.program.budget.Budget;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Small programs from text. Their members are on line 2, and their declarations on line 4. */
public final class Sources {
  static final String BAG = "var jobs = p.bag(Job.class, p.hashed(Long.class), Job::id); ";

  private Sources() {}

  public static byte[] jar(Path folder, String members, String define) {
    String text =
        """
        import blackboard.api.*; import java.util.*; import java.util.function.*; import java.util.stream.*;
        public class P implements Program { %s
          public void define(Rules p) {
            %s
          }
        }
        """
            .formatted(members.replace('\n', ' '), define.replace('\n', ' '));
    try {
      return ProgramJar.read(Files.writeString(folder.resolve("P.java"), text));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A program with one rule, whose trigger {@code j} is a {@code Job(long id)}. */
  public static byte[] rule(Path folder, String members, String setup, String body) {
    return jar(
        folder,
        "record Job(long id) {} " + members,
        BAG + setup + " p.rule(\"r\", jobs).fire((j, out) -> { " + body + " });");
  }

  /** Runs the first rule once, as the engine does. */
  public static void run(Schema schema, Object... inputs) {
    run(schema, inputs, null);
  }

  public static void runWith(Schema schema, Out out) {
    run(schema, new Object[0], out);
  }

  private static void run(Schema schema, Object[] inputs, @Nullable Out out) {
    RuleDef rule = schema.rules().getFirst();
    Object trigger = rule.trigger().codec().decode(new byte[] {2});
    Budget.current().begin();
    try {
      rule.body().run(trigger, inputs, out);
    } finally {
      Budget.current().end();
    }
  }
}
