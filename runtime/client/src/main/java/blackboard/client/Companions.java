package blackboard.client;

import java.util.List;
import java.util.ServiceLoader;

/** An application that spreads its data over several spaces says so, as a service provider. */
@Internal
public interface Companions {
  /** The other spaces that belong to this one. Empty if it is not this application's. */
  List<String> of(Blackboard cluster, SpaceInfo space);

  static List<String> allOf(Blackboard cluster, SpaceInfo space) {
    return ServiceLoader.load(Companions.class).stream()
        .flatMap(provider -> provider.get().of(cluster, space).stream())
        .toList();
  }
}
