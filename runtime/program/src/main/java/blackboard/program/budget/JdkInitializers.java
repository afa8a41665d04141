package blackboard.program.budget;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.module.ModuleFinder;
import java.lang.module.ModuleReader;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Runs the initializers of all JDK classes that a program's calls can lead to. The JVM never runs
 * one again, so a stack that overflowed in it would break its class for the whole process. They
 * take 10 MB, which only a process that has seen an overflow pays.
 */
final class JdkInitializers {
  private static final Pattern COMPUTING =
      Pattern.compile(
          """
          ( java/(math|text|time|nio/charset|util/(function|random|regex|stream))/.*
          | java/util/[^/]* | java/util/zip/CRC.* | java/nio/\\w*Buffer[^/]* | java/net/UR(I|L(De|En)coder).*
          | java/lang/( Abstract|Boolean|Byte|Char|Conditional|Double|Enum|FdLibm|Float|Integer|Long
              |Math|Short|StrictMath|String )[^/]*
          | java/security/MessageDigest.* | sun/security/provider/(DigestBase|MD|SHA|ByteArray)[^/]*
          | jdk/internal/(icu|math|util)/.* | sun/(nio/cs|text|util/(calendar|cldr|locale))/.*
          )\\.class
          """,
          Pattern.COMMENTS);

  private static boolean haveRun;

  private JdkInitializers() {}

  /** The stack must be shallow. Other threads that have overflowed wait until it is done. */
  static synchronized void runOnce() {
    if (!haveRun) {
      haveRun = true;
      computingClasses().forEach(JdkInitializers::initialize);
    }
  }

  private static List<String> computingClasses() {
    try (ModuleReader base = ModuleFinder.ofSystem().find("java.base").orElseThrow().open()) {
      return base.list()
          .filter(COMPUTING.asMatchPredicate())
          .map(file -> file.substring(0, file.lastIndexOf('.')).replace('/', '.'))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void initialize(String name) {
    try {
      var _ = Class.forName(name, true, null);
    } catch (ClassNotFoundException | LinkageError _) {
      // It cannot be used here at all, and the others still can.
    }
  }
}
