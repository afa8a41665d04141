package meridian.service;

import java.util.ArrayList;
import java.util.List;
import meridian.index.release.Leftovers;

/** Keeps what loaders report. */
final class HeardLeftovers implements Leftovers {
  final List<Left> traffic = new ArrayList<>();
  final List<String> origins = new ArrayList<>();
  final List<String> incidents = new ArrayList<>();

  @Override
  public void traffic(Left left) {
    traffic.add(left);
  }

  @Override
  public void members(String origin, List<Long> vertices, boolean removed) {
    origins.add(origin + " loses " + vertices);
  }

  @Override
  public void failedOrigin(String origin, List<Long> vertices) {
    origins.add(origin + " is not " + vertices);
  }

  @Override
  public void failedIncident(String incident, boolean wasEnd) {
    incidents.add(incident + (wasEnd ? " is not ended" : " is not put"));
  }
}
