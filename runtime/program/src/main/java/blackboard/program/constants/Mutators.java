package blackboard.program.constants;

import blackboard.program.bytecode.MemberRef;
import java.lang.constant.ClassDesc;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Which methods from outside a program change their receiver or an argument, or lead into it. */
public final class Mutators {
  /** Objects that keep a position or a running state, with the few methods that leave it alone. */
  private static final Map<String, String> READERS_OF_MACHINES =
      Map.of(
          "java/security/MessageDigest", "(clone|getAlgorithm|getDigestLength)\\(.*",
          "java/util/regex/Matcher", "(pattern|groupCount|namedGroups)\\(.*",
          "java/util/((Splittable)?Random|random/.*)", "isDeprecated\\(.*",
          "java/util/(StringTokenizer|.*Iterator(\\$.*)?)", "(has\\w+|countTokens)\\(.*",
          "java/util/Spliterator(\\$.*)?", "(characteristics|estimateSize|get\\w+|has\\w+)\\(.*",
          "java/(util/stream/\\w*Stream\\$|time/format/DateTimeFormatter)Builder",
              "toFormatter\\(.*",
          "java/util/zip/.*", "getValue\\(.*",
          "java/nio/charset/Charset(En|De)coder", "(charset|\\w+Per(Char|Byte))\\(.*",
          "java/nio/\\w*Buffer",
              "get\\w*\\(I.*|(position|limit|order)\\(\\).*|(capacity|remaining|has\\w+|is\\w+|as\\w+"
                  + "|array\\w*|slice|duplicate|compareTo|mismatch|charAt|chars|length|subSequence)\\(.*");

  private static final Pattern ALWAYS_READS =
      Pattern.compile("<init>|equals|hashCode|toString|getClass");
  private static final Pattern CHANGES_THROWABLE =
      Pattern.compile("addSuppressed|initCause|setStackTrace");
  private static final Pattern CONTAINER =
      Pattern.compile(
          "java/(lang/(Appendable|StringBu(ilder|ffer))|util/(?!Optional|function/|stream/|regex/).*)");
  private static final Pattern CHANGES_CONTAINER =
      Pattern.compile(
          """
          add(All|First|Last|Element)? | put\\w* | remove\\w* | set\\w* | clear | offer\\w* | poll\\w*
          | push | pop | sort | merge | compute\\w* | replace(All)? | retainAll | flip | and | andNot
          | x?or | append\\w* | insert\\w* | delete\\w* | accept | combine | reverse | repeat
          | ensureCapacity | trimToSize
          """,
          Pattern.COMMENTS);

  /** Methods that change an argument, by its slot among the operands. */
  private static final List<Pattern> CHANGE_SLOT =
      Stream.of(
              """
              java/util/(Arrays|Collections)\\.(fill|sort|setAll|reverse|shuffle|swap|addAll|rotate|copy|replaceAll)\\(.*
              | java/util/(Random\\.from|Spliterators\\.iterator|stream/StreamSupport\\.\\w+)\\(Ljava/util/(?!function).*
              | java/util/Spliterators\\.\\w+\\(Ljava/util/\\w*Iterator.*
              | blackboard/api/Vectors\\.(minPlus\\w*|plusTimes)\\(.*
              """,
              """
              java/util/Collections\\.shuffle\\(.* | java/math/BigInteger\\.probablePrime\\(.*
              | java/(nio/\\w*Buffer\\.get|util/.*\\.nextBytes|security/MessageDigest\\.digest(?=\\(\\[BII))\\(\\[.*
              | java/.*\\.(put|read|update|encode|decode|flush)\\(Ljava/nio/\\w+Buffer;.*
              | java/util/(regex/Matcher\\.append\\w+\\(|HexFormat\\.\\w+\\(Ljava/lang/Appendable;).*
              | java/lang/Character\\.toChars\\(I\\[.* | java/util/Stack\\.copyInto\\(.*
              | blackboard/api/.*\\.copyTo\\(\\[.*
              """,
              """
              java/lang/System\\.arraycopy\\(.* | java/nio/\\w*Buffer\\.get\\(I\\[.*
              | java/util/Base64\\$\\w+\\.(en|de)code\\(\\[B\\[B.* | java/nio/charset/Charset\\w+\\.(en|de)code\\(L\\w+/nio/\\w+;L.*
              | java/time/format/DateTimeFormatter\\.formatTo\\(.* | java/math/BigInteger\\.<init>\\(IL.*
              | blackboard/api/.*\\.copy(To|Into)\\(I\\[.*
              """,
              "java/(lang|nio)/\\w+\\.get(Chars|Bytes)\\(II.* | java/math/BigInteger\\.<init>\\(IIL.*",
              "",
              "blackboard/api/Vectors\\.atMost\\(.*")
          .map(text -> Pattern.compile(text, Pattern.COMMENTS))
          .toList();

  private static final Pattern ENTRIES = Pattern.compile("entrySet|sequencedEntrySet");
  private static final Pattern VIEWS =
      Pattern.compile(
          """
          values | (navigableK|k)eySet | entrySet | subList | reversed | (sub|head|tail)(Map|Set)
          | (descending|sequenced)\\w+ | (listI|i)terator
          """,
          Pattern.COMMENTS);

  /** Other ways into a receiver or a first argument. */
  private static final Pattern WRAPS =
      Pattern.compile(
          """
          java/util/Arrays\\.asList | java/nio/\\w*Buffer\\.(wrap|slice|duplicate|as\\w+Buffer|subSequence)
          | java/util/Collections\\.((synchronized|checked)\\w+|new\\w*SetFromMap|asLifoQueue)
          """,
          Pattern.COMMENTS);

  private Mutators() {}

  /** Whether a call is meant to change the operand in a slot. */
  public static boolean changes(MemberRef method, boolean isStatic, int slot) {
    return (!isStatic && slot == 0 && changesReceiver(method))
        || (slot < CHANGE_SLOT.size()
            && CHANGE_SLOT.get(slot).matcher(nameOf(method) + method.descriptor()).matches());
  }

  /** The array that {@code toArray} gets is often an empty constant, and then stays as it is. */
  static boolean mayChange(MemberRef method, boolean isStatic, int slot) {
    return changes(method, isStatic, slot) || (slot == 1 && method.name().equals("toArray"));
  }

  /** Whether a call fills or uses up what its argument of this type makes. */
  static boolean fillsResultOf(MemberRef method, ClassDesc function) {
    return switch (function.descriptorString()) {
      case "Ljava/util/function/Supplier;" ->
          method.owner().equals("java/util/stream/StreamSupport");
      case "Ljava/util/function/IntFunction;" -> method.name().equals("toArray");
      default -> false;
    };
  }

  static boolean changesContainer(String method) {
    return CHANGES_CONTAINER.matcher(method).matches();
  }

  /** Whether a call's first operand can be changed through its result. */
  static boolean givesView(MemberRef method, boolean isStatic) {
    return (!isStatic && givesView(method.name())) || WRAPS.matcher(nameOf(method)).matches();
  }

  static boolean givesView(String method) {
    return VIEWS.matcher(method).matches();
  }

  static boolean givesEntries(String method) {
    return ENTRIES.matcher(method).matches();
  }

  private static String nameOf(MemberRef method) {
    return method.owner() + "." + method.name();
  }

  private static boolean changesReceiver(MemberRef method) {
    if (ALWAYS_READS.matcher(method.name()).matches()) return false;
    if (CHANGES_THROWABLE.matcher(method.name()).matches()) return true;
    for (Map.Entry<String, String> machine : READERS_OF_MACHINES.entrySet()) {
      if (method.owner().matches(machine.getKey())) {
        return !(method.name() + method.descriptor()).matches(machine.getValue());
      }
    }
    return CONTAINER.matcher(method.owner()).matches() && changesContainer(method.name());
  }
}
