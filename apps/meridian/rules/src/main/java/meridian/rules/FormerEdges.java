package meridian.rules;

import java.util.List;

/**
 * The edges that a release of the car's map takes from an incident, because it gives their ids to
 * other roads. They stay closed for a profile whose map still has them. All are rows at {@link
 * Catalog#KEY}, and no rule reads them.
 *
 * @param before the {@linkplain NextBlocks#numberOf hash} of the incident's edges with these
 * @param after the same without them
 */
public record FormerEdges(long incident, long before, long after, List<FormerEdge> edges) {
  public record FormerEdge(long from, long to, RoadPlace place) {}

  /** False if a feed has replaced the incident since. */
  public boolean areOf(Incident listed, Catalog served) {
    long number = NextBlocks.numberOf(listed.id(), listed.ends());
    return (number == before || number == after) && !listed.wasSentTo(served);
  }
}
