package blackboard.program.purity;

import blackboard.program.bytecode.MemberRef;
import java.util.Optional;
import java.util.regex.Pattern;

/** The parts of the JDK that a program may use: those that compute from their arguments alone. */
final class Allowed {
  private static final Pattern CLASSES =
      Pattern.compile(
          """
          \\[.* | blackboard/api/.*
          | java/lang/( Object | Record | Enum | String | StringBuilder | StringBuffer | CharSequence | Appendable
              | Boolean | Byte | Short | Character | Integer | Long | Float | Double | Number | Void
              | Math | StrictMath | Comparable | Iterable | Cloneable | AutoCloseable
              | Throwable | \\w*Exception | \\w*Error )
          | java/util/( Arrays | Objects | Collections | Comparator | Optional\\w* | BitSet
              | \\w*Collection | \\w*List | \\w*Set | \\w*Queue | \\w*Deque | Stack
              | (Abstract|Sorted|Navigable|Sequenced|Hash|LinkedHash|Tree|Enum)?Map
              | \\w*Iterator | Spliterators? | \\w*SummaryStatistics | \\w*Exception
              | StringJoiner | StringTokenizer | HexFormat | Base64 | Locale | UUID | Currency
              | RandomAccess | Random | SplittableRandom | random/RandomGenerator | concurrent/TimeUnit
              | function/\\w+ | stream/\\w+ | regex/\\w+ | zip/CRC32C? )
          | java/math/\\w+ | java/time/(format/|temporal/)?(?!Clock|InstantSource)\\w+
          | java/time/( chrono/Chrono(LocalDate|LocalDateTime|ZonedDateTime|Period)
              | zone/Zone(Rules|OffsetTransition) )
          | java/nio/( (Byte|Char|Short|Int|Long|Float|Double)?Buffer | ByteOrder | charset/\\w+ )
          | java/io/Serializable | java/security/MessageDigest | java/text/Normalizer
          """,
          Pattern.COMMENTS);

  /** Allowed members of classes that are otherwise refused. */
  private static final Pattern EXCEPTIONS =
      Pattern.compile(
          """
          java/lang/System\\.arraycopy
          | java/net/(URI\\.(?!toURL).* | URISyntaxException\\..* | URL(De|En)coder\\.\\w+)
          | java/lang/Class\\.(getName|getSimpleName|isInstance|cast|desiredAssertionStatus)
          """,
          Pattern.COMMENTS);

  private static final Pattern CLOCKS =
      Pattern.compile(
          ".*/(System\\.(nanoTime|currentTimeMillis)|Clock\\.|Date\\.).*|java/time/\\w+\\.(now|systemDefault)\\(.*");
  private static final Pattern RANDOMNESS =
      Pattern.compile(
          """
          java/.*( Math\\.random | Random\\.<init>\\(\\) | randomUUID | shuffle\\(Ljava/util/List;\\)
            | ThreadLocalRandom\\. | SecureRandom\\. | RandomGenerator\\.(of|getDefault)
            | identityHashCode ).*
          """,
          Pattern.COMMENTS);
  private static final Pattern THREADS =
      Pattern.compile(
          """
          java/lang/(Thread|Process).* | java/util/concurrent/(?!TimeUnit).* | java/util/Timer.*
          | java/.*\\.(parallel\\w*|sleep|timedWait|timedJoin)\\(.*
          | java/lang/Object\\.(wait|notify|notifyAll)\\(.*
          """,
          Pattern.COMMENTS);
  private static final Pattern OUTSIDE =
      Pattern.compile(
          """
          java/(io|net|nio/file|nio/channels|sql)/.* | java/lang/(System|Runtime|IO)\\..*
          | .*\\.printStackTrace\\(.* | java/.*\\.(setDefault|allocateDirect)\\(.*
          | java/lang/(Integer\\.getInteger|Long\\.getLong|Boolean\\.getBoolean).*
          """,
          Pattern.COMMENTS);
  private static final Pattern REFLECTION = Pattern.compile("java/lang/(Class|reflect/|invoke/).*");

  private Allowed() {}

  static boolean type(String internalName) {
    int nested = internalName.indexOf('$');
    return CLASSES.matcher(nested < 0 ? internalName : internalName.substring(0, nested)).matches();
  }

  /** Also refuses the collectors whose maps no {@code SteadyMap} can stand in for. */
  static Optional<String> refusalToDeploy(MemberRef member) {
    return member.owner().equals("java/util/stream/Collectors")
            && member.name().contains("Concurrent")
        ? Optional.of("is for threads; use toMap or groupingBy")
        : refusal(member);
  }

  /** Why a member from outside the program is refused, and what to do instead. */
  static Optional<String> refusal(MemberRef member) {
    String name = member.owner() + "." + member.name();
    if (EXCEPTIONS.matcher(name).matches()) {
      return Optional.empty();
    }
    String whole = name + member.descriptor();
    if (CLOCKS.matcher(whole).matches()) {
      return Optional.of("reads a clock; put the time in a tuple, or use after(...)");
    } else if (RANDOMNESS.matcher(whole).matches()) {
      return Optional.of("is random; seed a Random from a field of the tuple");
    } else if (THREADS.matcher(whole).matches()) {
      return Optional.of("is for threads; emit tuples, and their tasks run in parallel");
    } else if (OUTSIDE.matcher(whole).matches()) {
      return Optional.of("reaches outside the space; emit a tuple, and let a client act on it");
    } else if (REFLECTION.matcher(whole).matches()) {
      return Optional.of("is reflection, which a program cannot use");
    } else if (!type(member.owner())) {
      return Optional.of(
          "is not in the program's jar, nor among the JDK classes that rules may use");
    }
    return Optional.empty();
  }
}
