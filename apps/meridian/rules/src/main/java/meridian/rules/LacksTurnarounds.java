package meridian.rules;

/** A map of 0.5.0 or before that a service is giving its {@link Turnarounds}. No rule reads it. */
public record LacksTurnarounds(long map) {}
