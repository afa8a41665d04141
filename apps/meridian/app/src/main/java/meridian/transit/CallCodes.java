package meridian.transit;

import static meridian.rules.transit.Entry.NONE;

import java.util.OptionalLong;
import meridian.rules.transit.TripReport.Basis;
import meridian.rules.transit.TripReport.Call;
import meridian.rules.transit.TripReport.Moment;

/**
 * A reported call's doors and scheduled times. A stored record cannot gain a field, so they lie
 * where services of 0.7.0 do not look: in the upper half of {@link Call#sequence}, and in the
 * seconds of an unknown {@link Moment}.
 */
public final class CallCodes {
  private static final long NO_SEQUENCE = 0xFFFF_FFFFL;
  private static final int OPEN_SHIFT = 32;
  private static final int SHUT_SHIFT = 34;
  private static final int DOOR_MASK = 3;
  private static final int LATENESS_SHIFT = 36;
  private static final int LATENESS_BITS = 14;
  private static final int LATENESS_MASK = (1 << LATENESS_BITS) - 1;

  /** Zero stands for none, and the rest for 34 minutes early to four hours late. */
  private static final int ON_TIME = 2048;

  private CallCodes() {}

  public static boolean hasSequence(Call call) {
    return (int) call.sequence() != NONE;
  }

  /** Whether a service of 0.7.0 would look for a sequence that is not given. */
  public static boolean needsSequence(Call call) {
    return !hasSequence(call) && call.sequence() != NONE;
  }

  public static Call withSequence(Call call, int sequence) {
    return coded(call, (codes(call) & ~NO_SEQUENCE) | Integer.toUnsignedLong(sequence));
  }

  /** Takes the doors that the report opens and shuts, as a pattern's bits. */
  public static Call withDoors(Call call, int open, int shut) {
    return with(call, ((long) open << OPEN_SHIFT) | ((long) shut << SHUT_SHIFT));
  }

  public static byte doors(Call call, byte planned) {
    long open = (codes(call) >>> OPEN_SHIFT) & DOOR_MASK;
    long shut = (codes(call) >>> SHUT_SHIFT) & DOOR_MASK;
    return call.skipped() ? 0 : (byte) ((planned | open) & ~shut);
  }

  /** Adds the scheduled time of an event, which is even for the arrival. */
  public static Call withScheduled(Call call, int event, long scheduled) {
    Moment moment = moment(call, event);
    return switch (moment.basis()) {
      case UNKNOWN -> timed(call, event, new Moment(Basis.UNKNOWN, scheduled));
      case PLAN ->
          withScheduled(
              timed(call, event, new Moment(Basis.EPOCH, scheduled + moment.seconds())),
              event,
              scheduled);
      case EPOCH -> {
        long code = moment.seconds() - scheduled + ON_TIME;
        yield code > 0 && code < LATENESS_MASK ? with(call, code << latenessShift(event)) : call;
      }
    };
  }

  /** In seconds since 1970. */
  public static OptionalLong scheduled(Call call, int event) {
    Moment moment = moment(call, event);
    if (moment.basis() == Basis.UNKNOWN && moment.seconds() != 0) {
      return OptionalLong.of(moment.seconds());
    }
    long code = (codes(call) >>> latenessShift(event)) & LATENESS_MASK;
    return code == 0 ? OptionalLong.empty() : OptionalLong.of(moment.seconds() - code + ON_TIME);
  }

  public static Moment moment(Call call, int event) {
    return event % 2 == 0 ? call.arrival() : call.departure();
  }

  public static Call timed(Call call, int event, Moment moment) {
    return new Call(
        call.sequence(),
        call.stop(),
        call.movedTo(),
        call.skipped(),
        event % 2 == 0 ? moment : call.arrival(),
        event % 2 == 0 ? call.departure() : moment);
  }

  private static int latenessShift(int event) {
    return LATENESS_SHIFT + LATENESS_BITS * (event % 2);
  }

  private static long codes(Call call) {
    return call.sequence() == NONE ? NO_SEQUENCE : call.sequence();
  }

  private static Call with(Call call, long bits) {
    return bits == 0 ? call : coded(call, codes(call) | bits);
  }

  private static Call coded(Call call, long codes) {
    return new Call(
        codes, call.stop(), call.movedTo(), call.skipped(), call.arrival(), call.departure());
  }
}
