package meridian.service;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import meridian.graph.BadInputException;

/**
 * The part of the map that a service holds.
 *
 * @param index from 0, though users count from 1
 * @param advertise the name by which others reach this machine, if not the one that it listens on
 * @param peerPort where the other regions' services reach it; 0 for any free one
 */
public record Region(int index, int count, Optional<String> advertise, int peerPort) {
  private static final int MAX_COUNT = 256;
  private static final Pattern FORM = Pattern.compile("(\\d{1,3})/(\\d{1,3})");

  public static Region parse(String text, Optional<String> advertise, int peerPort) {
    Matcher parts = FORM.matcher(text);
    int number = parts.matches() ? Integer.parseInt(parts.group(1)) : 0;
    int count = number == 0 ? 0 : Integer.parseInt(parts.group(2));
    if (number < 1 || number > count || count > MAX_COUNT) {
      throw new BadInputException(
          "--region must be I/N, such as 2/4, with I from 1 to N and N at most %d, not %s"
              .formatted(MAX_COUNT, text));
    }
    return new Region(number - 1, count, advertise, peerPort);
  }

  @Override
  public String toString() {
    return (index + 1) + "/" + count;
  }
}
