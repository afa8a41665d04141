package blackboard.core.agent;

import blackboard.core.limits.Limits;
import blackboard.core.limits.Tuning;
import blackboard.wire.FormatLevel;
import java.util.List;

/**
 * What an operator chooses.
 *
 * @param id 0 to take the data folder's, or else to be given one
 * @param create whether an empty data folder starts a new cluster
 * @param acceptsLoss whether to go on from a folder that has lost what no peer can give back
 * @param firstLevel that of the cluster, if this node creates it
 * @param join addresses of other nodes, for an empty data folder or when all known ones fail
 * @param address where others reach this node, as {@code host:port}
 * @param http the URL of its HTTP service, or empty
 * @param queueBytes what one partition may keep queued, for each purpose
 * @param oldVersionBytes what all partitions together may hold for readers who might come
 */
public record NodeConfig(
    int id,
    boolean create,
    boolean acceptsLoss,
    FormatLevel firstLevel,
    List<String> join,
    String address,
    String http,
    String host,
    String zone,
    int cores,
    long queueBytes,
    long oldVersionBytes,
    Limits limits,
    Tuning tuning) {}
