package meridian.rules;

/**
 * A loader's change with {@link Edit.Traffic#UNLOAD} rows. They alter the map itself, so they count
 * only in this type, which no feed may write.
 */
public record Unloading(Change change) {}
