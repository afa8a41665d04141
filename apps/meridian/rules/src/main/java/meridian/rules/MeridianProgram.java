package meridian.rules;

import blackboard.api.OpenToWriters;
import blackboard.api.Program;

/**
 * Lets the role {@code write} send what a service sends, and keeps the map itself from it. A
 * regional service, which also writes an {@link Outpost}, has a member's key.
 */
@OpenToWriters({
  Change.class,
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
  SideRows.class,
  SideMove.class,
  PlacedRows.class,
  PlacedMove.class,
  LastPlaces.class,
  FeedCopy.class,
  GrowthClaim.class,
  HelpCall.class
})
public abstract class MeridianProgram implements Program {}
