package meridian.rules;

/** Work that waits for a cell. */
public record Change(long cell, Edit edit) {}
