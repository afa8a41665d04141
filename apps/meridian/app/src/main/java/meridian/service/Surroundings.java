package meridian.service;

import blackboard.client.MirrorView;
import java.util.List;
import java.util.Optional;
import meridian.index.NotLoadedException;
import meridian.index.RoadIndex;
import meridian.rules.Catalog;
import meridian.transit.network.Footways;
import meridian.transit.network.Live;
import meridian.transit.street.StreetWalks;
import meridian.transit.street.Tiles;

/**
 * What a rider moves through: one run of the timetables, and one of the roads, if there are any.
 */
record Surroundings(Live live, Footways footways, Optional<MirrorView> roads) {
  static Surroundings withoutMap(Live live) {
    return new Surroundings(live, Footways.STRAIGHT, Optional.empty());
  }

  /** Walks follow the foot profile's map if there is one, and else the car's. */
  static Surroundings of(Live live, MirrorView roads, Optional<MirrorView> paths, Tiles tiles) {
    if (roads.get(Catalog.class, Catalog.KEY) == null) return withoutMap(live);
    MirrorView view = paths.orElse(roads);
    RoadIndex map = RoadIndex.of(view);
    map.refuseAfterLoss();
    // An accepted loss may take a release back, whose number another map then gets.
    Object ground =
        List.of(view.space().id(), view.space().lossesBefore(view.version()), map.catalog().map());
    Footways footways = map.hasStreets() ? new StreetWalks(map, ground, tiles) : Footways.STRAIGHT;
    return new Surroundings(live, footways, Optional.of(roads));
  }

  RoadIndex map() {
    return RoadIndex.of(roads.orElseThrow(NotLoadedException::new));
  }
}
