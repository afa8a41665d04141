package blackboard.backup;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/** Gathers one point's pages from several threads, and saves them in parts as they pile up. */
final class PartWriter {
  private final Archive archive;
  private final long number;
  private final long attempt;
  private final int partBytes;
  private final List<String> parts = new ArrayList<>();
  private List<Point.Page> pages = new ArrayList<>();
  private long unsavedBytes;
  private long bytes;

  PartWriter(Archive archive, long number, long attempt, int partBytes) {
    this.archive = archive;
    this.number = number;
    this.attempt = attempt;
    this.partBytes = partBytes;
  }

  /** Each partition's pages must come one at a time. */
  void add(Point.Page page) {
    List<Point.Page> full;
    String name;
    synchronized (this) {
      pages.add(page);
      bytes += page.rows().length;
      unsavedBytes += page.rows().length;
      if (unsavedBytes < partBytes) return;
      full = pages;
      pages = new ArrayList<>();
      unsavedBytes = 0;
      name = Archive.partName(number, attempt, parts.size());
      parts.add(name);
    }
    try {
      archive.addPart(name, full);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Comes once every {@link #add} has returned. */
  synchronized Point.Rows rows() {
    return new Point.Rows(List.copyOf(parts), List.copyOf(pages), bytes);
  }

  /** For a point that will never be committed. */
  void discard() {
    try {
      for (String name : rows().parts()) archive.deletePart(name);
    } catch (IOException _) {
      // A later sweep finds them.
    }
  }
}
