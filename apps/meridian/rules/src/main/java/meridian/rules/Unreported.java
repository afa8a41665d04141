package meridian.rules;

/**
 * A retired map whose leftovers no loader has saved yet. It is kept for as long as this is, so the
 * next release can make up for a loader that stopped after its switch.
 */
public record Unreported(long map) {}
