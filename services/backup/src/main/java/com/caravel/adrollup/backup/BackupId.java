package com.caravel.adrollup.backup;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Comparator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Names a backup, as {@code SHARD.LINEAGE.SEQUENCE.NODE}.
 *
 * @param lineage keeps a node from touching the objects of its namesake in another lineage
 * @param sequence orders the backups of one shard, so that no clock decides which one is deleted
 * @param node the replica that wrote the backup
 */
public record BackupId(int shard, int lineage, long sequence, String node) {
  static final Pattern TEXT_FORM =
      Pattern.compile("(\\d{1,9})\\.(\\d{1,9})\\.(\\d{1,18})\\.([\\w-]+)");
  static final Comparator<BackupId> ORDER =
      Comparator.comparingInt(BackupId::shard)
          .thenComparingInt(BackupId::lineage)
          .thenComparingLong(BackupId::sequence)
          .thenComparing(BackupId::node);

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static BackupId parse(String text) {
    Matcher match = TEXT_FORM.matcher(text);
    if (!match.matches()) {
      throw new IllegalArgumentException(
          "backup=%s is not SHARD.LINEAGE.SEQUENCE.NODE".formatted(text));
    }
    return new BackupId(
        Integer.parseInt(match.group(1)),
        Integer.parseInt(match.group(2)),
        Long.parseLong(match.group(3)),
        match.group(4));
  }

  /** The node of one lineage, which alone writes and prunes its backups. */
  record Author(int lineage, String node) {}

  Author getAuthor() {
    return new Author(lineage, node);
  }

  @JsonValue
  @Override
  public String toString() {
    return shard + "." + lineage + "." + sequence + "." + node;
  }
}
