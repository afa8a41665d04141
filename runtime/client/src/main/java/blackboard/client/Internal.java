package blackboard.client;

import java.lang.annotation.Documented;

/**
 * Marks what is public only for Blackboard's own servers, commands and tools. It may show the
 * protocol's types, and may change in any release.
 */
@Documented
public @interface Internal {}
