package blackboard.program.standins;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Has the format {@code %h} show the hashes of {@link Identities}. */
public final class HashFormats {
  /** A specifier that takes a value: its index, flags, size and conversion. Or else any other. */
  private static final Pattern SPECIFIER =
      Pattern.compile("%(?:(\\d+)\\$)?([-#+ 0,(<]*)([\\d.]*)(?:([tT].|[^%n])|.)");

  private HashFormats() {}

  /** The text of a pattern that the JDK has accepted, if it shows any hash. */
  static Optional<String> withoutIdentities(Locale locale, String pattern, Object[] values) {
    if (pattern.indexOf('h') < 0 && pattern.indexOf('H') < 0) return Optional.empty();
    // A value can be shown twice, so each hash is a further one, and every specifier gets an index.
    List<@Nullable Object> all = new ArrayList<>(Arrays.asList(values));
    var indexed = new StringBuilder();
    int next = 0;
    int last = 0;
    Matcher found = SPECIFIER.matcher(pattern);
    while (found.find()) {
      String conversion = found.group(4);
      if (conversion == null) continue;
      String flags = found.group(2);
      if (!flags.contains("<")) {
        last = found.group(1) == null ? ++next : Integer.parseInt(found.group(1));
      }
      boolean isHash = conversion.equalsIgnoreCase("h") && values[last - 1] != null;
      if (isHash) all.add(Identities.hashCode(values[last - 1]));
      int index = isHash ? all.size() : last;
      found.appendReplacement(
          indexed, "%" + index + "\\$" + flags.replace("<", "") + found.group(3) + conversion);
    }
    if (all.size() == values.length) return Optional.empty();
    return Optional.of(String.format(locale, found.appendTail(indexed).toString(), all.toArray()));
  }
}
