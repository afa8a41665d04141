package meridian.rules;

import blackboard.api.OpenToWriters;

/**
 * A report that applies only if no feed has spoken of its incident since it was marked.
 *
 * @param onlyMarks whether it is the first step, which changes no incident
 */
public record IncidentMend(long token, boolean onlyMarks, IncidentReport report)
    implements OpenToWriters.Partly {
  /** It lasts until the incident's next report. */
  public record MendMark(long id, long token) {}

  @Override
  public boolean isOpenToWriters() {
    return report.isOpenToWriters();
  }
}
