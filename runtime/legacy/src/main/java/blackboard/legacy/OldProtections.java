package blackboard.legacy;

import blackboard.program.Discards;

/**
 * The bags that shipped up to 0.4.0, before a program could declare {@code neverDiscard}. An old
 * folder or backup brings them back, until their application has deployed its newer rules.
 */
public final class OldProtections implements Discards.Undeclared {
  @Override
  public boolean protects(String recordClass) {
    return recordClass.equals("meridian.rules.Change");
  }
}
