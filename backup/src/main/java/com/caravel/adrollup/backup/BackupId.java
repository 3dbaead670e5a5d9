package com.caravel.adrollup.backup;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Comparator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Names a backup, as {@code SHARD.SEQUENCE.NODE}.
 *
 * @param sequence orders the backups of one shard, so that no clock decides which one is deleted
 * @param node the replica that wrote the backup
 */
public record BackupId(int shard, long sequence, String node) {
  static final Pattern TEXT_FORM = Pattern.compile("(\\d{1,9})\\.(\\d{1,18})\\.([\\w-]+)");
  static final Comparator<BackupId> ORDER =
      Comparator.comparingInt(BackupId::shard)
          .thenComparingLong(BackupId::sequence)
          .thenComparing(BackupId::node);

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static BackupId parse(String text) {
    Matcher match = TEXT_FORM.matcher(text);
    if (!match.matches()) {
      throw new IllegalArgumentException("backup=%s is not SHARD.SEQUENCE.NODE".formatted(text));
    }
    return new BackupId(
        Integer.parseInt(match.group(1)), Long.parseLong(match.group(2)), match.group(3));
  }

  @JsonValue
  @Override
  public String toString() {
    return shard + "." + sequence + "." + node;
  }
}
