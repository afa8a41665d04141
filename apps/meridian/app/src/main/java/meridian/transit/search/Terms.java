package meridian.transit.search;

import meridian.transit.network.Footways;

/**
 * What a rider accepts.
 *
 * @param changeSeconds the least time for a change of which the feed says nothing
 * @param walkMetres the longest walk between two stops that the feed does not join
 */
public record Terms(int changeSeconds, int walkMetres, int mostChanges, Footways footways) {}
