package meridian.service;

import blackboard.wire.FormatChange;
import blackboard.wire.FormatLevel;
import blackboard.wire.codec.Codec;
import java.util.Optional;
import meridian.index.region.Errand;

/** A frame between two regional services. The one that asks opens the connection. */
sealed interface Talk {
  Codec<Talk> CODEC = Codec.of(Talk.class);

  /** Raised with any change to these frames, or to how regions are drawn, and with each level. */
  int VERSION = 4;

  /** A service of the last release knows no later version, so it is down once it is shut out. */
  static int versionAt(FormatLevel level) {
    return level.has(FormatChange.NEW_GREETING_OF_SERVICES) ? VERSION : VERSION - 1;
  }

  /** The asker's first frame, with the tokens under which their space lists them both. */
  record Hello(int version, long from, long to) implements Talk {}

  /** The newest run that the answerer holds. It says so at each, and ten times a second. */
  record Shown(long run) implements Talk {}

  /** An errand, for exactly this run unless it is negative. */
  record Ask(long number, long run, Errand errand) implements Talk {}

  /** A whole lookup, for this run or, unless {@code exactly}, the next one that is held. */
  record Forward(
      long number,
      long run,
      boolean exactly,
      Optional<String> origin,
      Place from,
      Place to,
      int radius,
      boolean path,
      boolean geometry)
      implements Talk {}

  /** The reply to a numbered frame. */
  sealed interface Reply extends Talk {
    long number();
  }

  record Found(long number, Errand.Finding finding) implements Reply {}

  record Answered(long number, byte[] json) implements Reply {}

  /** The asker is to do it itself, and so also meets any error that there is. */
  record Declined(long number) implements Reply {}

  /** The answerer is overloaded. The asker refuses too, since doing it itself costs far more. */
  record Busy(long number) implements Reply {}

  /** The answerer does not hold that run, and this is the next that it does. */
  record Missed(long number, long run) implements Reply {}
}
