package meridian.rules;

/**
 * A map of 0.5.0 or before that gets its {@link Turnarounds} without knowing the signs. No rule
 * reads it.
 */
public record LacksTurnarounds(long map) {}
