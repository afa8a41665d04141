package meridian.command;

import blackboard.client.Blackboard;
import blackboard.client.Companions;
import blackboard.client.SpaceInfo;
import java.util.ArrayList;
import java.util.List;
import meridian.index.MeridianSpace;
import meridian.index.load.ProfileList;
import meridian.transit.store.TransitSpace;

/** Tells {@code blackboard protect} of a car's profiles and timetables. */
public final class FamilyMembers implements Companions {
  @Override
  public List<String> of(Blackboard cluster, SpaceInfo car) {
    List<String> members = new ArrayList<>();
    if (MeridianSpace.hasRecentRules(car)) {
      var profiles = new ProfileList(cluster, car.name(), _ -> {});
      profiles.served().forEach(it -> members.add(profiles.spaceOf(it.name())));
      cluster
          .find(TransitSpace.beside(car.name()))
          .filter(TransitSpace::isTransit)
          .ifPresent(it -> members.add(it.name()));
    }
    return members;
  }
}
