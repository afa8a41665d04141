package meridian.rules;

/** Adds or replaces an origin or, if it has no members, removes it. */
public record Define(Standing origin, long map) {}
