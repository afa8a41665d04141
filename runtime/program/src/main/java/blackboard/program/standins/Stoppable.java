package blackboard.program.standins;

import blackboard.program.budget.Budget;
import blackboard.program.budget.Checks;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * What a program gets in place of the JDK's methods that can make endless work of a small input.
 * These give the same results, and check the {@link Budget} as they go. Public only because the
 * code that {@link StandIns} rewrites calls it.
 */
public final class Stoppable {
  /** A power of fewer bits takes milliseconds. */
  private static final int QUICK_BITS = 1 << 18;

  private Stoppable() {}

  /** Counts the steps of one long call. */
  static class Steps {
    private int count;

    /** For a step that keeps a few bytes at most. */
    final void step() {
      if ((++count & 1023) == 0) check();
    }

    /** For one that makes an object, of any size. */
    final void largeStep() {
      if ((++count & 15) == 0) check();
    }

    static void check() {
      Checks.allocating();
      Budget.check();
    }
  }

  /** A regular expression reads its text again whenever it backtracks. */
  private static final class Text extends Steps implements CharSequence {
    private final CharSequence text;

    Text(CharSequence text) {
      this.text = text;
    }

    @Override
    public char charAt(int index) {
      step();
      return text.charAt(index);
    }

    @Override
    public int length() {
      return text.length();
    }

    @Override
    public CharSequence subSequence(int start, int end) {
      return text.subSequence(start, end);
    }

    @Override
    public String toString() {
      return text.toString();
    }
  }

  /** Follows each call that gives a stream of elements which the JDK makes. */
  public static <T> Stream<T> checked(Stream<T> stream) {
    var steps = new Steps();
    return stream.peek(_ -> steps.largeStep());
  }

  /** The same for ints. */
  public static IntStream checked(IntStream stream) {
    var steps = new Steps();
    return stream.peek(_ -> steps.step());
  }

  /** The same for longs. */
  public static LongStream checked(LongStream stream) {
    var steps = new Steps();
    return stream.peek(_ -> steps.step());
  }

  /** The same for doubles. */
  public static DoubleStream checked(DoubleStream stream) {
    var steps = new Steps();
    return stream.peek(_ -> steps.step());
  }

  /** For {@link Pattern#matcher}. */
  public static Matcher matcher(Pattern pattern, CharSequence text) {
    return pattern.matcher(new Text(text));
  }

  /** For {@link Matcher#reset(CharSequence)}. */
  public static Matcher reset(Matcher matcher, CharSequence text) {
    return matcher.reset(new Text(text));
  }

  /** For {@link Pattern#matches}. */
  public static boolean matches(String regex, CharSequence text) {
    return Pattern.matches(regex, new Text(text));
  }

  /** For {@link String#matches}. */
  public static boolean matches(String text, String regex) {
    return Pattern.matches(regex, new Text(text));
  }

  /** For {@link Pattern#asPredicate}. */
  public static Predicate<String> asPredicate(Pattern pattern) {
    return text -> matcher(pattern, text).find();
  }

  /** For {@link Pattern#asMatchPredicate}. */
  public static Predicate<String> asMatchPredicate(Pattern pattern) {
    return text -> matcher(pattern, text).matches();
  }

  /** For {@link String#replaceAll}. */
  public static String replaceAll(String text, String regex, String replacement) {
    return matcher(Pattern.compile(regex), text).replaceAll(replacement);
  }

  /** For {@link String#replaceFirst}. */
  public static String replaceFirst(String text, String regex, String replacement) {
    return matcher(Pattern.compile(regex), text).replaceFirst(replacement);
  }

  /** For {@link String#split(String)}. */
  public static String[] split(String text, String regex) {
    return split(text, regex, 0);
  }

  /** For {@link String#split(String, int)}, which has a quick way for a single character. */
  public static String[] split(String text, String regex, int limit) {
    return regex.length() <= 2
        ? text.split(regex, limit)
        : split(Pattern.compile(regex), text, limit);
  }

  /** For {@link Pattern#split(CharSequence)}. */
  public static String[] split(Pattern pattern, CharSequence text) {
    return split(pattern, text, 0);
  }

  /** For {@link Pattern#split(CharSequence, int)}. */
  public static String[] split(Pattern pattern, CharSequence text, int limit) {
    return pattern.split(new Text(text), limit);
  }

  /** For {@link String#splitWithDelimiters}. */
  public static String[] splitWithDelimiters(String text, String regex, int limit) {
    return splitWithDelimiters(Pattern.compile(regex), text, limit);
  }

  /** For {@link Pattern#splitWithDelimiters}. */
  public static String[] splitWithDelimiters(Pattern pattern, CharSequence text, int limit) {
    return pattern.splitWithDelimiters(new Text(text), limit);
  }

  /** For {@link Pattern#splitAsStream}. */
  public static Stream<String> splitAsStream(Pattern pattern, CharSequence text) {
    return pattern.splitAsStream(new Text(text));
  }

  /** For {@link String#repeat}, whose result is one array. */
  public static String repeat(String text, int count) {
    Checks.length(count, text.length());
    return text.repeat(count);
  }

  /** For {@link BigInteger#pow}. Each squaring takes about twice as long as all before it. */
  public static BigInteger pow(BigInteger base, int exponent) {
    if (base.getClass() != BigInteger.class || !isSlow(base, exponent)) {
      return base.pow(exponent);
    }
    int zeros = base.getLowestSetBit();
    BigInteger odd = base.shiftRight(zeros);
    BigInteger half = pow(odd, exponent / 2);
    Budget.check();
    return half.pow(2).multiply(odd.pow(exponent % 2)).shiftLeft(zeros * exponent);
  }

  /** For {@link BigDecimal#pow(int)}. */
  public static BigDecimal pow(BigDecimal base, int exponent) {
    long scale = (long) base.scale() * exponent;
    return base.getClass() != BigDecimal.class
            || scale != (int) scale
            || exponent > 999_999_999
            || !isSlow(base.unscaledValue(), exponent)
        ? base.pow(exponent)
        : new BigDecimal(pow(base.unscaledValue(), exponent), (int) scale);
  }

  /** The JDK refuses at once a power that is sure to be too large. */
  private static boolean isSlow(BigInteger base, int exponent) {
    long leastBits = (base.abs().bitLength() - 1L) * exponent;
    return exponent > 2 && leastBits > QUICK_BITS && leastBits < Integer.MAX_VALUE;
  }
}
