package blackboard.wire.access;

import java.util.List;
import java.util.Optional;

/** The named tokens of one version of a cluster's map. */
public record Grants(long cluster, long mapVersion, List<Grant> all) {
  /** What a server makes of a token. */
  public sealed interface Verdict {}

  public record Admitted(Grant grant) implements Verdict {}

  /** The server cannot tell yet, so the caller should try again or elsewhere. */
  public record Undecided() implements Verdict {}

  /** The token is of no use, and never will be. */
  public record Rejected(String reason) implements Verdict {}

  /** For a server that has no map, or none that it trusts. */
  public static final Grants UNKNOWN = new Grants(0, 0, List.of());

  /** Why a good token does not allow a call, if it does not. */
  public Optional<String> refusal(String token, Need need, String space) {
    return judge(token) instanceof Admitted(Grant grant) && !grant.allows(need, space)
        ? Optional.of(grant.refusal(need, space))
        : Optional.empty();
  }

  public Verdict judge(String text) {
    Token token = Token.parse(text).orElse(null);
    if (token == null) return new Rejected("that is no token from 'blackboard access add'");
    if (mapVersion == 0) return new Undecided();
    if (token.cluster() != cluster) return new Rejected("the token is of another cluster");
    String digest = Token.digest(token.secret());
    for (Grant grant : all) {
      if (grant.digest().equals(digest)) return new Admitted(grant);
    }
    return token.mapVersion() > mapVersion
        ? new Undecided()
        : new Rejected("the token has been revoked, or is mistyped, or was for a dropped space");
  }
}
