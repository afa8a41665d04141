package meridian.service;

import blackboard.client.Blackboard;
import blackboard.client.MirrorView;
import blackboard.client.Space;
import blackboard.wire.access.Need;
import blackboard.wire.control.ClusterMap;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import meridian.index.Family;
import meridian.index.MeridianSpace;
import meridian.rules.Catalog;
import meridian.rules.FeedTime;
import meridian.rules.ProfileRow;
import meridian.transit.store.TransitSpace;

/**
 * A service's part in keeping the {@link Family} together. It passes on the protection that the
 * car's space gets after the others are loaded, and tells a loader if its token lacks a new
 * profile.
 */
final class FamilyWatch {
  private record Members(List<String> served, List<ProfileRow> unjudged) {}

  private final Blackboard cluster;
  private final String car;
  private final Family family;

  /** The spaces that have shared the car's protection, so that an operator may lift theirs. */
  private final Set<Integer> shared = new HashSet<>();

  private CompletableFuture<?> looking = CompletableFuture.completedFuture(true);
  private volatile Optional<String> warning = Optional.empty();
  private volatile boolean takesTraffic;
  private boolean knowsRole;

  FamilyWatch(Blackboard cluster, String carSpace) {
    this.cluster = cluster;
    this.car = carSpace;
    family = new Family(cluster, carSpace);
  }

  /** One thread calls it again and again, so a failure is tried again. It never waits. */
  void look(Space space, MirrorView latest) {
    if (looking.isDone()) {
      looking =
          latest
              .compute(this::members)
              .thenAcceptAsync(members -> tend(members, space), Thread::startVirtualThread);
    }
  }

  private Members members(MirrorView view) {
    var members =
        new Members(new ArrayList<>(List.of(TransitSpace.beside(car))), new ArrayList<>());
    for (ProfileRow row : view.at(ProfileRow.class, Catalog.KEY)) {
      if (row.served()) {
        members.served.add(MeridianSpace.ofProfile(car, row.name()));
      } else if (!Profiles.isCar(row.name())
          && view.get(FeedTime.class, Catalog.KEY, FeedTime.shutOutOf(row)) == null) {
        members.unjudged.add(row);
      }
    }
    return members;
  }

  private void tend(Members members, Space space) {
    if (!knowsRole) takesTraffic = Family.allows(cluster, Need.WRITE, car);
    knowsRole = true;
    for (ProfileRow row : members.unjudged) {
      String member = MeridianSpace.ofProfile(car, row.name());
      if (takesTraffic && !Family.allows(cluster, Need.WRITE, member)) {
        space.write(new FeedTime(FeedTime.shutOutOf(row), System.currentTimeMillis()));
      }
    }
    shareProtection(members.served);
  }

  private void shareProtection(List<String> members) {
    ClusterMap map = cluster.client().map().join();
    if (!family.isProtected(map)) shared.clear();
    List<String> exposed = new ArrayList<>();
    for (String member : members) {
      Optional<Integer> id = map.space(member).map(it -> it.spec().id());
      if (id.isEmpty() || !family.isProtected(map) || shared.contains(id.get())) continue;
      if (!family.lacksProtection(map, member)) {
        shared.add(id.get());
      } else if (Family.allows(cluster, Need.ADMIN, member)) {
        family.shareProtection(member);
        shared.add(id.get());
      } else {
        exposed.add(member);
      }
    }
    warning =
        exposed.stream()
            .findFirst()
            .map(it ->
                "the space %s is protected, and %s is not; run 'blackboard protect --space %s'"
                    .formatted(car, it, it));
  }

  /** Whether this service's token lets it save traffic. */
  boolean takesTraffic() {
    return takesTraffic;
  }

  Optional<String> warning() {
    return warning;
  }
}
