package blackboard.wire.codec;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The JDK's times, decimals and ids. Values have equal bytes just when they are {@code equals}, and
 * each type's default is all zeros.
 */
final class ValueCodec extends Codec<Object> {
  /** Adding 1 to 1e999999999, which is a few bytes, would fill a heap. */
  private static final int MAX_DIGITS = 500;

  private static final int NANOS_PER_SECOND = 1_000_000_000;

  private enum Kind {
    INSTANT(Instant.class),
    DURATION(Duration.class),
    DATE(LocalDate.class),
    DECIMAL(BigDecimal.class),
    ID(UUID.class);

    final Class<?> type;

    Kind(Class<?> type) {
      this.type = type;
    }
  }

  private final Kind kind;

  private final int objectBytes;

  private ValueCodec(Kind kind) {
    this.kind = kind;
    objectBytes = ObjectSizes.of(kind.type);
  }

  static @Nullable ValueCodec find(Class<?> type) {
    for (Kind kind : Kind.values()) {
      if (kind.type == type) {
        return new ValueCodec(kind);
      }
    }
    return null;
  }

  @Override
  @SuppressWarnings({"JavaInstantGetSecondsGetNano", "JavaDurationGetSecondsGetNano"}) // Both are.
  public void write(Object value, Output out) {
    switch (kind) {
      case INSTANT -> {
        var instant = (Instant) value;
        out.varLong(instant.getEpochSecond());
        out.unsigned(instant.getNano());
      }
      case DURATION -> {
        var duration = (Duration) value;
        out.varLong(duration.toSeconds());
        out.unsigned(duration.getNano());
      }
      case DATE -> out.varLong(((LocalDate) value).toEpochDay());
      case DECIMAL -> {
        var decimal = bounded((BigDecimal) value);
        out.varInt(decimal.scale());
        out.bytes(decimal.signum() == 0 ? new byte[0] : decimal.unscaledValue().toByteArray());
      }
      case ID -> {
        var id = (UUID) value;
        out.fixedLong(id.getMostSignificantBits());
        out.fixedLong(id.getLeastSignificantBits());
      }
    }
  }

  @Override
  public Object read(Input in) {
    in.allocates(objectBytes);
    try {
      return switch (kind) {
        case INSTANT -> Instant.ofEpochSecond(in.varLong(), in.below(NANOS_PER_SECOND));
        case DURATION -> Duration.ofSeconds(in.varLong(), in.below(NANOS_PER_SECOND));
        case DATE -> LocalDate.ofEpochDay(in.varLong());
        case DECIMAL -> {
          int scale = in.varInt();
          byte[] digits = in.raw(in.below(MAX_DIGITS));
          yield bounded(
              new BigDecimal(digits.length == 0 ? BigInteger.ZERO : new BigInteger(digits), scale));
        }
        case ID -> new UUID(in.fixedLong(), in.fixedLong());
      };
    } catch (DateTimeException | IllegalArgumentException e) {
      throw new MalformedException("not a " + kind.type.getSimpleName() + ": " + e.getMessage(), e);
    }
  }

  static BigDecimal bounded(BigDecimal decimal) {
    if (decimal.precision() > MAX_DIGITS || Math.abs((long) decimal.scale()) > MAX_DIGITS) {
      throw new PastLimitException(
          "a BigDecimal's precision and scale are limited to %d, but one has %d and %d"
              .formatted(MAX_DIGITS, decimal.precision(), decimal.scale()));
    }
    return decimal;
  }
}
