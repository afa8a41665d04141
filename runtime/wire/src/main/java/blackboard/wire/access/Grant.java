package blackboard.wire.access;

import blackboard.wire.codec.Since;
import java.util.List;

/**
 * What the cluster keeps of a named token.
 *
 * @param spaces their names, or none for all spaces. The map marks those that have been {@link
 *     #dropped}.
 * @param digest see {@link Token#digest}
 */
@Since(5)
public record Grant(String name, Role role, List<String> spaces, String digest) {
  /** Stands for the cluster's own token, and for everyone where there are no credentials. */
  public static final Grant OWNER = new Grant("", Role.ADMIN, List.of(), "");

  /** No space's name can end so. */
  private static final String DROPPED = " (dropped)";

  /** How a grant names a space that was dropped while the token held for it. */
  public static String dropped(String space) {
    return space + DROPPED;
  }

  public Grant withSpaces(List<String> others) {
    return new Grant(name, role, others, digest);
  }

  /** As calls are judged. A dropped space's token still holds for its name, as a restore needs. */
  public Grant unmarked() {
    return spaces.stream().anyMatch(it -> it.endsWith(DROPPED))
        ? withSpaces(spaces.stream().map(it -> it.replace(DROPPED, "")).toList())
        : this;
  }

  /** Whether it may make a call. The space is ignored by the needs that concern none. */
  public boolean allows(Need need, String space) {
    return switch (need) {
      case NO_TOKEN, ANY_TOKEN -> true;
      case MONITOR -> covers(space);
      case READ -> role.includes(Role.READ) && covers(space);
      case WRITE -> role.includes(Role.WRITE) && covers(space);
      case ADMIN -> role == Role.ADMIN && covers(space);
      case ANY_ADMIN -> role == Role.ADMIN;
      case CLUSTER_ADMIN -> role == Role.ADMIN && spaces.isEmpty();
      case NODE -> false;
    };
  }

  private boolean covers(String space) {
    return spaces.isEmpty() || spaces.contains(space);
  }

  /** Why it may not make a call, in words for a user. */
  public String refusal(Need need, String space) {
    String wanted =
        switch (need) {
          case NO_TOKEN, ANY_TOKEN, MONITOR -> "the role monitor for " + space;
          case READ -> "the role read for " + space;
          case WRITE -> "the role write for " + space;
          case ADMIN -> "the role admin for " + space;
          case ANY_ADMIN -> "the role admin";
          case CLUSTER_ADMIN -> "the role admin for all spaces";
          case NODE -> "a node's key";
        };
    return "this needs %s, and %s has %s".formatted(wanted, holder(), rights());
  }

  /** Who this is, for a log. */
  public String holder() {
    return equals(OWNER) ? "the cluster's owner" : "the token " + name;
  }

  /** Such as "read for bank, shop". */
  public String rights() {
    return role + " for " + (spaces.isEmpty() ? "all spaces" : String.join(", ", spaces));
  }
}
