package meridian.index;

import meridian.index.position.Located;

/**
 * One directed edge as it is in one run.
 *
 * @param weight its weight now, or -1 if it is closed
 * @param loaded its weight in the loaded file, or -1 if it was added since
 */
public record Road(Located from, Located to, int weight, int loaded) {}
