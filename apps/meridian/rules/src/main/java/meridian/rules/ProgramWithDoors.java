package meridian.rules;

import blackboard.api.OpenToWriters;

/**
 * The rules of a space in which all traffic passes a door. A feed may write no bare {@link Change}
 * there, since that would overtake the rows which are still at the door.
 */
@OpenToWriters({
  Edit.Traffic.class,
  Delivery.class,
  Define.class,
  IncidentReport.class,
  Steer.class,
  Steer.Nothing.class,
  FeedTime.class,
  FeedEnd.class,
  FeedMark.Raise.class,
  Consignment.class,
  GrowthClaim.class
})
public abstract class ProgramWithDoors extends MeridianProgram {}
