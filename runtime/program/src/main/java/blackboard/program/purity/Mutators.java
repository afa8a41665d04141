package blackboard.program.purity;

import blackboard.program.bytecode.MemberRef;
import java.util.BitSet;
import java.util.Map;
import java.util.regex.Pattern;

/** Which methods from outside a program change their receiver or an argument. */
final class Mutators {
  /** Objects that keep a position or a running state, with the few methods that leave it alone. */
  private static final Map<String, String> READERS_OF_MACHINES =
      Map.of(
          "java/security/MessageDigest", "(clone|getAlgorithm|getDigestLength)\\(.*",
          "java/util/regex/Matcher", "(pattern|groupCount|namedGroups)\\(.*",
          "java/util/((Splittable)?Random|random/.*)", "isDeprecated\\(.*",
          "java/util/(StringTokenizer|.*Iterator(\\$.*)?)", "(has\\w+|countTokens)\\(.*",
          "java/util/zip/.*", "getValue\\(.*",
          "java/nio/charset/Charset(En|De)coder", "(charset|\\w+Per(Char|Byte))\\(.*",
          "java/nio/\\w*Buffer",
              "get\\w*\\(I.*|(position|limit|order)\\(\\).*|(capacity|remaining|has\\w+|is\\w+|as\\w+"
                  + "|array\\w*|slice|duplicate|compareTo|mismatch|charAt|chars|length|subSequence)\\(.*");

  private static final Pattern ALWAYS_READS = Pattern.compile("<init>|equals|hashCode|toString");
  private static final Pattern CONTAINER =
      Pattern.compile(
          "java/(lang/StringBu(ilder|ffer)|util/(?!Optional|function/|stream/|regex/).*)");
  private static final Pattern CHANGES_CONTAINER =
      Pattern.compile(
          """
          add(All|First|Last|Element)? | put\\w* | remove\\w* | set\\w* | clear | offer\\w* | poll\\w*
          | push | pop | sort | merge | compute\\w* | replace(All)? | retainAll | flip | and | andNot
          | x?or | append\\w* | insert\\w* | delete\\w* | accept | combine | reverse | repeat
          """,
          Pattern.COMMENTS);

  /** Methods that change an argument, with its slot among the operands. */
  private static final Map<String, Integer> CHANGED_SLOTS =
      Map.of(
          "java/util/(Arrays|Collections)\\.(fill|sort|setAll|reverse|shuffle|swap|addAll|rotate|copy|replaceAll)\\(.*",
              0,
          "java/util/Collections\\.shuffle\\(.*", 1,
          "java/(nio/\\w*Buffer\\.get|util/.*\\.nextBytes|security/MessageDigest\\.digest(?=\\(\\[BII))\\(\\[.*",
              1,
          "java/lang/System\\.arraycopy\\(.*|java/nio/\\w*Buffer\\.get\\(I\\[.*", 2,
          "java/lang/\\w+\\.getChars\\(.*", 3,
          "blackboard/api/Vectors\\.(minPlus\\w*|plusTimes)\\(.*", 0,
          "blackboard/api/Vectors\\.atMost\\(.*", 5,
          "blackboard/api/.*\\.copyTo\\(\\[.*", 1,
          "blackboard/api/.*\\.copyTo\\(I\\[.*", 2);

  private Mutators() {}

  /** Whether a call changes one of the marked operands. */
  private static boolean changes(MemberRef method, boolean isStatic, BitSet marked) {
    String whole = method.owner() + "." + method.name() + method.descriptor();
    return (!isStatic && marked.get(0) && changesReceiver(method))
        || CHANGED_SLOTS.entrySet().stream()
            .anyMatch(entry -> marked.get(entry.getValue()) && whole.matches(entry.getKey()));
  }

  /** Those of the marked operands that a call changes. */
  static BitSet changed(MemberRef method, boolean isStatic, BitSet marked) {
    var changed = new BitSet();
    marked.stream()
        .forEach(slot -> {
          var one = new BitSet();
          one.set(slot);
          changed.set(slot, changes(method, isStatic, one));
        });
    return changed;
  }

  private static boolean changesReceiver(MemberRef method) {
    if (ALWAYS_READS.matcher(method.name()).matches()) return false;
    for (Map.Entry<String, String> machine : READERS_OF_MACHINES.entrySet()) {
      if (method.owner().matches(machine.getKey())) {
        return !(method.name() + method.descriptor()).matches(machine.getValue());
      }
    }
    return CONTAINER.matcher(method.owner()).matches()
        && CHANGES_CONTAINER.matcher(method.name()).matches();
  }
}
