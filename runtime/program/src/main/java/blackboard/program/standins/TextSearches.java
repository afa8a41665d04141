package blackboard.program.standins;

import blackboard.program.budget.Checks;
import java.util.function.IntUnaryOperator;

/**
 * What a program gets in place of the JDK's searches for one text in another. Those cannot be
 * stopped, and may take the product of both lengths; these give the same results in their sum.
 * Public only because the code that {@link StandIns} rewrites calls it.
 */
public final class TextSearches {
  /** For so short a part, the JDK's worst case is harmless. */
  private static final int SHORT_CHARS = 64;

  /** One of the JDK's searches, which find a long part's beginning far faster than a loop does. */
  private interface Finder {
    int find(String part, int from);
  }

  private TextSearches() {}

  public static boolean contains(String text, CharSequence part) {
    return indexOf(text, part.toString()) >= 0;
  }

  public static int indexOf(String text, String part) {
    return indexOf(text, part, 0);
  }

  public static int indexOf(String text, String part, int from) {
    return isShort(part)
        ? text.indexOf(part, from)
        : first(text, text::indexOf, part, from, text.length());
  }

  public static int indexOf(String text, String part, int from, int end) {
    boolean outOfBounds = from < 0 || from > end || end > text.length();
    return outOfBounds || isShort(part)
        ? text.indexOf(part, from, end)
        : first(text, text::indexOf, part, from, end);
  }

  public static int indexOf(StringBuilder text, String part) {
    return indexOf(text, part, 0);
  }

  public static int indexOf(StringBuilder text, String part, int from) {
    return isShort(part)
        ? text.indexOf(part, from)
        : first(text, text::indexOf, part, from, text.length());
  }

  public static int lastIndexOf(String text, String part) {
    return lastIndexOf(text, part, text.length());
  }

  public static int lastIndexOf(String text, String part, int from) {
    return isShort(part) ? text.lastIndexOf(part, from) : last(text, text::lastIndexOf, part, from);
  }

  public static int lastIndexOf(StringBuilder text, String part) {
    return lastIndexOf(text, part, text.length());
  }

  public static int lastIndexOf(StringBuilder text, String part, int from) {
    return isShort(part) ? text.lastIndexOf(part, from) : last(text, text::lastIndexOf, part, from);
  }

  public static String replace(String text, CharSequence target, CharSequence replacement) {
    String part = target.toString();
    String other = replacement.toString();
    if (isShort(part)) return text.replace(part, other);
    var result = new StringBuilder();
    int from = 0;
    for (int at = indexOf(text, part); at >= 0; at = indexOf(text, part, from)) {
      Stoppable.Steps.check();
      result.append(text, from, at).append(other);
      from = at + part.length();
    }
    return from == 0 ? text : result.append(text, from, text.length()).toString();
  }

  private static boolean isShort(String part) {
    return part.length() <= SHORT_CHARS;
  }

  private static int first(CharSequence text, Finder jdk, String part, int from, int end) {
    String head = part.substring(0, SHORT_CHARS);
    int at = jdk.find(head, from);
    for (long tries = tries(text, part); at >= 0 && at <= end - part.length(); tries--) {
      if (isAt(text, part, at)) return at;
      if (tries == 0) {
        int start = at;
        int found = search(i -> text.charAt(start + i), end - start, part::charAt, part.length());
        return found < 0 ? -1 : start + found;
      }
      at = jdk.find(head, at + 1);
    }
    return -1;
  }

  private static int last(CharSequence text, Finder jdk, String part, int from) {
    String head = part.substring(0, SHORT_CHARS);
    int size = part.length();
    int at = jdk.find(head, Math.min(from, text.length() - size));
    for (long tries = tries(text, part); at >= 0; tries--) {
      if (isAt(text, part, at)) return at;
      if (tries == 0) {
        int end = at + size;
        int found =
            search(i -> text.charAt(end - 1 - i), end, i -> part.charAt(size - 1 - i), size);
        return found < 0 ? -1 : end - size - found;
      }
      at = jdk.find(head, at - 1);
    }
    return -1;
  }

  /** At how many places the whole part may be compared, before a slower but linear search. */
  private static long tries(CharSequence text, String part) {
    return 16L * text.length() / part.length();
  }

  private static boolean isAt(CharSequence text, String part, int at) {
    return part.contentEquals(text.subSequence(at, at + part.length()));
  }

  /** The search of Knuth, Morris and Pratt. */
  private static int search(IntUnaryOperator text, int length, IntUnaryOperator part, int size) {
    int[] borders = new int[Checks.length(size, Integer.BYTES)];
    for (int i = 1; i < size; i++) {
      borders[i] = extend(borders[i - 1], part.applyAsInt(i), part, borders);
    }
    int matched = 0;
    for (int i = 0; i < length; i++) {
      matched = extend(matched, text.applyAsInt(i), part, borders);
      if (matched == size) return i + 1 - size;
    }
    return -1;
  }

  /** How much of the part is matched after one more character. */
  private static int extend(int matched, int next, IntUnaryOperator part, int[] borders) {
    int kept = matched;
    while (kept > 0 && part.applyAsInt(kept) != next) kept = borders[kept - 1];
    return part.applyAsInt(kept) == next ? kept + 1 : 0;
  }
}
