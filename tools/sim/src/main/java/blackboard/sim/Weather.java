package blackboard.sim;

import static blackboard.sim.Timeline.MICROS;
import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;

/** The speeds of one simulation, and the rates of its small, constant faults. */
final class Weather {
  private final Timeline timeline;
  private final Dice dice;
  private final long latencyNanos;
  private final long syncNanos;
  private final long workNanos;
  private final double lateRate;
  private final double resetRate;
  private final double stallRate;
  private final double mischiefRate;
  private double skewRate = 0.2;
  private double usualClockRate = 1;
  private double slowestClockRate = Double.MAX_VALUE;
  private boolean stormy;
  private boolean clocksAgree;

  /** For how long clocks had run at their own rates when they last began to agree. */
  private long driftedNanos;

  private long agreedNanos;
  private long latestWallMillis;

  Weather(Timeline timeline, Dice dice) {
    this.timeline = timeline;
    this.dice = dice;
    latencyNanos = dice.spread(500 * MICROS, 10 * MILLIS);
    syncNanos = dice.spread(500 * MICROS, 15 * MILLIS);
    workNanos = dice.spread(50 * MICROS, 3 * MILLIS);
    lateRate = dice.rate(0.01);
    resetRate = dice.rate(0.01);
    stallRate = dice.rate(0.01);
    mischiefRate = dice.rate(0.2);
  }

  /** From now on, processes start with clocks that keep good time. */
  void keepClocksTrue() {
    startClocksAt(1);
  }

  void startClocksAt(double rate) {
    skewRate = 0;
    usualClockRate = rate;
  }

  double clockRate() {
    double rate = dice.chance(skewRate) ? dice.nextDouble(0.7, 1.4) : usualClockRate;
    slowestClockRate = Math.min(slowestClockRate, rate);
    return rate;
  }

  /** The rate of the slowest clock that any process has had. */
  double slowestClockRate() {
    return slowestClockRate;
  }

  /** Has all clocks run at the true rate until the result is run. */
  Runnable makeClocksAgree() {
    driftedNanos = driftingNanos();
    clocksAgree = true;
    return () -> {
      clocksAgree = false;
      agreedNanos = timeline.nanos() - driftedNanos;
    };
  }

  boolean clocksAgree() {
    return clocksAgree;
  }

  /** The part of the world's time in which each clock has run at its own rate. */
  long driftingNanos() {
    return clocksAgree ? driftedNanos : timeline.nanos() - agreedNanos;
  }

  void setStormy(boolean stormy) {
    this.stormy = stormy;
  }

  long latencyNanos() {
    return about(latencyNanos);
  }

  long syncNanos() {
    return about(syncNanos) + stallNanos();
  }

  long workNanos() {
    return about(workNanos) + stallNanos();
  }

  /** Whether a connection's next frames are held up for {@link #longDelayNanos}. */
  boolean isLate() {
    return stormy && dice.chance(lateRate);
  }

  boolean resets() {
    return stormy && dice.chance(resetRate);
  }

  /** Whether a message between two groups is lost, late or repeated. */
  boolean makesMischief() {
    return stormy && dice.chance(mischiefRate);
  }

  /** For how long the network keeps what a connection had sent when it closed; usually 0. */
  long lingerNanos() {
    return stormy && dice.chance(0.3) ? dice.spread(5 * MILLIS, 120 * SECONDS) : 0;
  }

  long longDelayNanos() {
    return dice.spread(5 * MILLIS, 2 * SECONDS);
  }

  private long stallNanos() {
    return stormy && dice.chance(stallRate) ? dice.spread(5 * MILLIS, SECONDS) : 0;
  }

  private long about(long nanos) {
    return dice.nextLong(nanos / 4, 2 * nanos);
  }

  void noteWallMillis(long millis) {
    latestWallMillis = Math.max(latestWallMillis, millis);
  }

  /** No process has read a later time from its wall clock. */
  long latestWallMillis() {
    return latestWallMillis;
  }
}
