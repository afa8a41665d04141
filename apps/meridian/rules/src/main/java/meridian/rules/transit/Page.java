package meridian.rules.transit;

import java.util.List;

/** Some of an {@link Edition}'s entries. It never changes. */
public record Page(long key, List<Entry> entries) {}
