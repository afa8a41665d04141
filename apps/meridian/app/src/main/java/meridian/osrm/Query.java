package meridian.osrm;

import blackboard.web.Response;
import meridian.index.RoadIndex;

/** A request to one of OSRM's services, parsed and checked as far as it can be without the map. */
public interface Query {
  Request request();

  /** Whether it would hold up the other connections of an HTTP thread. */
  boolean isLong();

  Response answer(RoadIndex index, long run);
}
