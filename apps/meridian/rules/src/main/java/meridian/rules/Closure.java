package meridian.rules;

/**
 * An edge that someone has closed, and that no speed may open.
 *
 * @param beneath the weight that it has once the closure is lifted, or -1
 */
public record Closure(long from, long to, int beneath) {}
