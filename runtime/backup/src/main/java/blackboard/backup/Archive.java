package blackboard.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import blackboard.wire.FormatLevel;
import blackboard.wire.codec.Codec;
import blackboard.wire.codec.Input;
import blackboard.wire.codec.MalformedException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/**
 * The files of a continuous backup in its target. Creating a <i>step</i> commits the point of its
 * number. A <i>base</i> has a committed point's state again, from nothing, so that earlier files
 * can go. Either keeps most of its rows in <i>parts</i> if it has many. Every name begins with its
 * point's number.
 */
final class Archive {
  private static final String STEPS = "steps";
  private static final String BASES = "bases";
  private static final String PARTS = "parts";

  private static final int DIGITS = 12;
  private static final String NUMBER = "\\d{" + DIGITS + "}";
  private static final String PAST_NUMBERS = ":";
  private static final byte[] MARK = "blackboard continuous backup\n".getBytes(UTF_8);
  private static final Codec<Point> POINTS = Codec.of(Point.class);
  private static final Codec<Point.Part> PAGES = Codec.of(Point.Part.class);

  /** What a base's name says. */
  record Base(long number, long epochMillis) {
    private String name() {
      return nameOf(number) + "-" + epochMillis;
    }
  }

  /** What a part's name says. It may be that of a file which was never finished. */
  record Part(String name, long number, long attempt) {
    private static final Pattern NAME = Pattern.compile(NUMBER + "-(\\p{XDigit}{16})-.+");

    static Optional<Part> named(String name) {
      Matcher match = NAME.matcher(name);
      return match.matches()
          ? Optional.of(
              new Part(name, numberIn(name), HexFormat.fromHexDigitsToLong(match.group(1))))
          : Optional.empty();
    }
  }

  private final Target target;

  Archive(Target target) {
    this.target = target;
  }

  @Override
  public String toString() {
    return target.toString();
  }

  private static String nameOf(long number) {
    String digits = Long.toString(number);
    return "0".repeat(DIGITS - digits.length()) + digits;
  }

  /** Oldest first. */
  List<Base> bases() throws IOException {
    return target.list(BASES, "", PAST_NUMBERS).stream()
        .filter(name -> name.matches(NUMBER + "-\\d{1,18}"))
        .map(name -> new Base(numberIn(name), Long.parseLong(name.substring(DIGITS + 1))))
        .toList();
  }

  /** The numbers of the steps after one, or of all after -1. */
  List<Long> stepsAfter(long number) throws IOException {
    return target.list(STEPS, number < 0 ? "" : nameOf(number), PAST_NUMBERS).stream()
        .filter(name -> name.matches(NUMBER))
        .map(Archive::numberIn)
        .toList();
  }

  /** The highest number of any of these bases, or of any step, and at least a given one. */
  long lastNumber(long least, List<Base> bases) throws IOException {
    long known = bases.isEmpty() ? least : Math.max(least, bases.getLast().number());
    return stepsAfter(known).stream().reduce(known, Math::max);
  }

  List<String> partsOf(long number) throws IOException {
    return target.list(PARTS, nameOf(number), nameOf(number + 1));
  }

  /** The names of the parts of a point and of later ones. */
  List<String> partsFrom(long number) throws IOException {
    return target.list(PARTS, nameOf(number), PAST_NUMBERS);
  }

  private static long numberIn(String name) {
    return Long.parseLong(name.substring(0, DIGITS));
  }

  Point step(long number) throws IOException {
    return read(STEPS, nameOf(number), POINTS);
  }

  Optional<Point> stepIfAny(long number) throws IOException {
    Optional<byte[]> file = target.read(STEPS, nameOf(number));
    return file.isEmpty()
        ? Optional.empty()
        : Optional.of(decode(STEPS, nameOf(number), file.get(), POINTS));
  }

  Optional<Point> stepIfSound(long number) throws IOException {
    try {
      return stepIfAny(number);
    } catch (DamageException _) {
      return Optional.empty();
    }
  }

  void requireToFollow(Point step, Point before) throws DamageException {
    if (!step.isOfSameSpace(before) || step.since().orElse(before.id()) != before.id()) {
      throw new DamageException(pathOfStep(step.number()) + " belongs to another backup");
    }
  }

  Point base(Base base) throws IOException {
    return read(BASES, base.name(), POINTS);
  }

  List<Point.Page> part(String name) throws IOException {
    return read(PARTS, name, PAGES).pages();
  }

  /**
   * False if another follower has taken its number, or has gone past it. That one may have deleted
   * its own step of this number, but only behind a later base. It may be repeated.
   */
  boolean commit(Point step) throws IOException {
    return create(STEPS, nameOf(step.number()), step.level(), POINTS.encode(step))
        && target.list(BASES, nameOf(step.number() + 1), PAST_NUMBERS).isEmpty();
  }

  Base addBase(Point whole) throws IOException {
    var base = new Base(whole.number(), whole.epochMillis());
    // Any other of this name has the same state.
    var _ = create(BASES, base.name(), whole.level(), POINTS.encode(whole));
    return base;
  }

  static String partName(long number, long attempt, int index) {
    return nameOf(number) + "-" + HexFormat.of().toHexDigits(attempt) + "-" + index;
  }

  void addPart(String name, List<Point.Page> pages) throws IOException {
    // Whoever reads it has met the level of its rows in its point.
    if (!create(PARTS, name, FormatLevel.FLOOR, PAGES.encode(new Point.Part(pages)))) {
      throw new IOException(path(PARTS, name) + " exists already");
    }
  }

  void deletePart(String name) throws IOException {
    target.delete(PARTS, name);
  }

  void deleteBase(Base base, List<String> parts) throws IOException {
    target.delete(BASES, base.name());
    for (String name : parts) deletePart(name);
  }

  /** The bases go first, so that no restore begins with one that has lost its steps. */
  void deleteBefore(long number) throws IOException {
    for (String folder : List.of(BASES, STEPS, PARTS)) {
      for (String name : target.list(folder, "", nameOf(number))) {
        if (name.matches(NUMBER + "([-.].*)?")) target.delete(folder, name);
      }
    }
  }

  /** An attempt whose reply was lost may have made the file. */
  private boolean create(String folder, String name, FormatLevel level, byte[] body)
      throws IOException {
    var file = ByteBuffer.allocate(MARK.length + body.length + 2 * Integer.BYTES);
    file.put(MARK).putInt(level.number()).put(body);
    file.putInt(checksum(folder, name, file.array()));
    return target.create(folder, name, file.array())
        || Arrays.equals(
            file.array(),
            target
                .read(folder, name)
                .orElseThrow(() -> new IOException(path(folder, name) + " is being written")));
  }

  private <T> T read(String folder, String name, Codec<T> codec) throws IOException {
    byte[] file =
        target
            .read(folder, name)
            .orElseThrow(() -> new DamageException(path(folder, name) + " is missing"));
    return decode(folder, name, file, codec);
  }

  private <T> T decode(String folder, String name, byte[] file, Codec<T> codec) throws IOException {
    int start = MARK.length + Integer.BYTES;
    int end = file.length - Integer.BYTES;
    if (end < start || ByteBuffer.wrap(file).getInt(end) != checksum(folder, name, file)) {
      throw new DamageException(path(folder, name) + " is damaged");
    }
    int level = ByteBuffer.wrap(file).getInt(MARK.length);
    if (!FormatLevel.NEWEST.isAtLeast(new FormatLevel(level))) {
      throw new IOException(path(folder, name) + " is from a later release; use that one");
    }
    try {
      return codec.readAll(new Input(file, start, end - start));
    } catch (MalformedException e) {
      throw new DamageException(path(folder, name) + " is damaged: " + e.getMessage());
    }
  }

  /** It covers the name, so that a file which has been put in another's place shows. */
  private static int checksum(String folder, String name, byte[] file) {
    var sum = new CRC32C();
    sum.update((folder + "/" + name).getBytes(UTF_8));
    sum.update(file, 0, file.length - Integer.BYTES);
    return (int) sum.getValue();
  }

  String pathOfPart(String name) {
    return path(PARTS, name);
  }

  String pathOfStep(long number) {
    return path(STEPS, nameOf(number));
  }

  private String path(String folder, String name) {
    return target + "/" + folder + "/" + name;
  }
}
