package blackboard.core.agent;

import blackboard.core.log.FolderNote;
import blackboard.core.log.Storage;
import blackboard.wire.codec.Codec;
import blackboard.wire.codec.Since;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.NodeReply;
import blackboard.wire.control.NodeRequest;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Keeps the tokens of other nodes' {@link CleanStopNote}s, and lets one process redeem each. It
 * forgets them all when its own folder is not trusted, since an old copy would redeem them again.
 */
final class TokenKeeper {
  @Since(5)
  record Tokens(long bootId, Map<Integer, Long> byNode) {}

  private static final FolderNote<Tokens> NOTE = new FolderNote<>(-6, Codec.of(Tokens.class));

  private final Storage storage;
  private final RandomGenerator random;
  private final Map<Integer, Long> byNode = new TreeMap<>();

  TokenKeeper(Storage storage, RandomGenerator random) {
    this.storage = storage;
    this.random = random;
    NOTE.read(storage)
        .filter(saved -> saved.bootId() == storage.bootId())
        .ifPresent(saved -> byNode.putAll(saved.byNode()));
  }

  /** The keeper draws the token, so that a late copy of the request cannot renew a spent one. */
  void issue(int node, ClusterMap map, Consumer<NodeReply> then) {
    long token = random.nextLong();
    byNode.keySet().removeIf(each -> map.member(each).isEmpty());
    keep(node, token, () -> then.accept(new NodeReply.StopToken(token)));
  }

  /** The claim takes the token's place, so only that process can ask again if the reply is lost. */
  void redeem(NodeRequest.RedeemStopToken request, Consumer<NodeReply> then) {
    Long kept = byNode.get(request.node());
    if (kept != null && (kept == request.token() || kept == request.claim())) {
      keep(request.node(), request.claim(), () -> then.accept(new NodeReply.Redeemed(true)));
    } else {
      then.accept(new NodeReply.Redeemed(false));
    }
  }

  private void keep(int node, long value, Runnable whenDurable) {
    byNode.put(node, value);
    NOTE.write(storage, new Tokens(storage.bootId(), byNode));
    storage.sync(whenDurable);
  }
}
