package blackboard.program.standins;

import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.FormatStyle;
import java.util.Arrays;
import java.util.Collection;
import java.util.Currency;
import java.util.Locale;
import java.util.Spliterator;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.DoubleStream;
import java.util.stream.Gatherer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/**
 * What a program gets in place of the JDK's methods that use other threads or the machine's locale.
 * These stay on the task's thread, and give the same on every machine. Public only because the code
 * that {@link StandIns} rewrites calls it.
 */
public final class Portable {
  /** Not the root locale, which shortens the names of months and days. */
  private static final Locale LOCALE = Locale.US;

  private Portable() {}

  /** For {@link StreamSupport}. */
  public static <T> Stream<T> stream(Spliterator<T> source, boolean parallel) {
    return StreamSupport.stream(source, false);
  }

  /** For {@link StreamSupport}. */
  public static <T> Stream<T> stream(
      Supplier<? extends Spliterator<T>> source, int traits, boolean parallel) {
    return StreamSupport.stream(source, traits, false);
  }

  /** For {@link StreamSupport}. */
  public static IntStream intStream(Spliterator.OfInt source, boolean parallel) {
    return StreamSupport.intStream(source, false);
  }

  /** For {@link StreamSupport}. */
  public static IntStream intStream(
      Supplier<? extends Spliterator.OfInt> source, int traits, boolean parallel) {
    return StreamSupport.intStream(source, traits, false);
  }

  /** For {@link StreamSupport}. */
  public static LongStream longStream(Spliterator.OfLong source, boolean parallel) {
    return StreamSupport.longStream(source, false);
  }

  /** For {@link StreamSupport}. */
  public static LongStream longStream(
      Supplier<? extends Spliterator.OfLong> source, int traits, boolean parallel) {
    return StreamSupport.longStream(source, traits, false);
  }

  /** For {@link StreamSupport}. */
  public static DoubleStream doubleStream(Spliterator.OfDouble source, boolean parallel) {
    return StreamSupport.doubleStream(source, false);
  }

  /** For {@link StreamSupport}. */
  public static DoubleStream doubleStream(
      Supplier<? extends Spliterator.OfDouble> source, int traits, boolean parallel) {
    return StreamSupport.doubleStream(source, traits, false);
  }

  /** For {@link Collection#parallelStream}. */
  public static <T> Stream<T> parallelStream(Collection<T> all) {
    return all.stream();
  }

  /** For {@link java.util.stream.Gatherers#mapConcurrent}. */
  public static <T, R> Gatherer<T, ?, R> mapConcurrent(int threads, Function<T, R> mapper) {
    return Gatherer.ofSequential((_, item, next) -> next.push(mapper.apply(item)));
  }

  /** For {@link Locale#getDefault()}. */
  public static Locale getDefault() {
    return LOCALE;
  }

  /** For {@link Locale#getDefault(Locale.Category)}. */
  public static Locale getDefault(Locale.Category category) {
    return LOCALE;
  }

  /** For {@link String#format(String, Object...)}. */
  public static String format(String pattern, Object[] values) {
    String text = String.format(LOCALE, pattern, values);
    if (values == null) return text;
    String shown = HashFormats.withoutIdentities(LOCALE, pattern, values).orElse(text);
    return Identities.masked(shown, Arrays.asList(values));
  }

  /** For {@link String#formatted}. */
  public static String formatted(String pattern, Object[] values) {
    return format(pattern, values);
  }

  /** For {@link String#toLowerCase()}. */
  public static String toLowerCase(String text) {
    return text.toLowerCase(LOCALE);
  }

  /** For {@link String#toUpperCase()}. */
  public static String toUpperCase(String text) {
    return text.toUpperCase(LOCALE);
  }

  /** For {@link Currency#getSymbol()}. */
  public static String getSymbol(Currency currency) {
    return currency.getSymbol(LOCALE);
  }

  /** For {@link Currency#getDisplayName()}. */
  public static String getDisplayName(Currency currency) {
    return currency.getDisplayName(LOCALE);
  }

  /** For {@link DateTimeFormatterBuilder#toFormatter()}. */
  public static DateTimeFormatter toFormatter(DateTimeFormatterBuilder builder) {
    return builder.toFormatter(LOCALE);
  }

  /** For {@link DateTimeFormatter#ofPattern(String)}. */
  public static DateTimeFormatter ofPattern(String pattern) {
    return DateTimeFormatter.ofPattern(pattern, LOCALE);
  }

  /** For {@link DateTimeFormatter}. */
  public static DateTimeFormatter ofLocalizedDate(FormatStyle style) {
    return DateTimeFormatter.ofLocalizedDate(style).withLocale(LOCALE);
  }

  /** For {@link DateTimeFormatter}. */
  public static DateTimeFormatter ofLocalizedTime(FormatStyle style) {
    return DateTimeFormatter.ofLocalizedTime(style).withLocale(LOCALE);
  }

  /** For {@link DateTimeFormatter}. */
  public static DateTimeFormatter ofLocalizedDateTime(FormatStyle style) {
    return DateTimeFormatter.ofLocalizedDateTime(style).withLocale(LOCALE);
  }

  /** For {@link DateTimeFormatter}. */
  public static DateTimeFormatter ofLocalizedDateTime(FormatStyle date, FormatStyle time) {
    return DateTimeFormatter.ofLocalizedDateTime(date, time).withLocale(LOCALE);
  }

  /** For {@link DateTimeFormatter}. */
  public static DateTimeFormatter ofLocalizedPattern(String template) {
    return DateTimeFormatter.ofLocalizedPattern(template).withLocale(LOCALE);
  }
}
