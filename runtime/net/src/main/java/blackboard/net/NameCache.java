package blackboard.net;

import java.security.Security;

/** The JVM's cache of host names. It is the whole process's, so only a command may set it. */
public final class NameCache {
  private NameCache() {}

  /**
   * By default a node that returns at a new address is missed for 30 s, which is when its replicas
   * begin to be rebuilt. This must run before the first name is looked up.
   */
  public static void shorten() {
    Security.setProperty("networkaddress.cache.ttl", "1");
    Security.setProperty("networkaddress.cache.negative.ttl", "1");
    // The last known address serves while lookups fail.
    Security.setProperty("networkaddress.cache.stale.ttl", "3600");
  }
}
