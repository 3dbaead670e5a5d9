package com.caravel.adrollup.testing.history.check;

import com.caravel.adrollup.testing.history.record.Block;
import com.caravel.adrollup.testing.history.record.HistoryEntry;
import com.caravel.adrollup.testing.history.record.Variant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Every attempt to send one slice of a block. */
final class SliceHistory {
  /** One request. The client sees an acknowledgement no earlier than the site gives it. */
  static final class Attempt {
    final long writeId;
    final String site;
    final long sentTimeMs;
    final int eventCount;
    final long maxClockOffsetMs;
    long acknowledgedTimeMs = Long.MAX_VALUE;

    Attempt(long writeId, String site, long sentTimeMs, int eventCount, long maxClockOffsetMs) {
      this.writeId = writeId;
      this.maxClockOffsetMs = maxClockOffsetMs;
      this.site = site;
      this.sentTimeMs = sentTimeMs;
      this.eventCount = eventCount;
    }

    /** Returns the earliest time at which the request was sent, by the reading client's clock. */
    long getEarliestSentTimeMs() {
      return sentTimeMs - getReaderOffsetMs();
    }

    /** Returns whether the request was acknowledged before timeMs of the reading client's clock. */
    boolean isAcknowledgedBefore(long timeMs) {
      return acknowledgedTimeMs < timeMs - getReaderOffsetMs();
    }

    private long getReaderOffsetMs() {
      return writeId < HistoryEntry.Write.IDS_PER_WRITER ? 0 : maxClockOffsetMs;
    }

    boolean precedesWatermark(Map<String, Long> watermarksBySite) {
      return acknowledgedTimeMs < watermarksBySite.getOrDefault(site, 0L) - maxClockOffsetMs;
    }
  }

  /**
   * What an answer may show for each event of the slice, independently of the other events.
   *
   * @param variants the bodies with which the event may be counted; never {@link Variant#VOID}
   * @param mayBeAbsent whether the event may be uncounted
   */
  record Outcomes(Set<Variant> variants, boolean mayBeAbsent) {}

  private record Copy(Variant variant, Attempt attempt) {
    /**
     * Returns whether this copy, once acknowledged, wins against other at any possible times of
     * saving.
     */
    boolean displaces(Copy other) {
      if (variant.getRevision() != other.variant.getRevision() || attempt == other.attempt) {
        return variant.getRank() > other.variant.getRank();
      }
      return attempt.acknowledgedTimeMs
          < other.attempt.sentTimeMs - attempt.maxClockOffsetMs - other.attempt.maxClockOffsetMs;
    }
  }

  final Block block;
  final int index;
  private final List<Copy> copies = new ArrayList<>(1);
  private @Nullable Sums originalSums;

  SliceHistory(Block block, int index) {
    this.block = block;
    this.index = index;
  }

  void addCopy(Variant variant, Attempt attempt) {
    copies.add(new Copy(variant, attempt));
  }

  /**
   * Returns the outcomes for an answer that must include isRequired and arrived at answerTimeMs.
   */
  Outcomes getOutcomes(Predicate<Attempt> isRequired, long answerTimeMs) {
    List<Copy> required = copies.stream().filter(copy -> isRequired.test(copy.attempt)).toList();
    Set<Variant> variants = findPossibleWinners(required, answerTimeMs);
    boolean mayBeVoid = variants.remove(Variant.VOID);
    return new Outcomes(variants, mayBeVoid || required.isEmpty());
  }

  /** Returns whether answer must show this slice as it is once every copy is saved. */
  boolean isFinalIn(Answer answer) {
    Variant winner = getWinner();
    return getOutcomes(answer::coversAttempt, answer.read().response().timeMs())
        .equals(
            winner == Variant.VOID
                ? new Outcomes(Set.of(), true)
                : new Outcomes(Set.of(winner), false));
  }

  Stream<Attempt> listAttempts() {
    return copies.stream().map(Copy::attempt);
  }

  long getTimeMs() {
    return block.getSliceTimeMs(index);
  }

  /** Returns when a variant that meets condition was first sent. */
  OptionalLong findFirstSentTimeMs(Predicate<Variant> condition) {
    return copies.stream()
        .filter(copy -> condition.test(copy.variant))
        .mapToLong(copy -> copy.attempt.sentTimeMs)
        .min();
  }

  /** Returns the request that sent this slice, or null unless there is exactly one. */
  @Nullable Attempt findOnlyAttempt() {
    return copies.size() == 1 ? copies.getFirst().attempt : null;
  }

  /** Returns the body that counts once every copy is saved; VOID if none does. */
  Variant getWinner() {
    Set<Variant> winners = findFinalWinners();

    return winners.isEmpty() ? Variant.VOID : Collections.max(winners);
  }

  /**
   * Returns whether conflicting requests overlapped, so that the client cannot know which was saved
   * first.
   */
  boolean hasUnknownWinner() {
    Set<Variant> winners = findFinalWinners();
    return winners.size() > 1 && Collections.max(winners).getRevision() == 0;
  }

  private Set<Variant> findFinalWinners() {
    return findPossibleWinners(
        copies.stream().filter(copy -> copy.attempt.acknowledgedTimeMs != Long.MAX_VALUE).toList(),
        Long.MAX_VALUE);
  }

  private Set<Variant> findPossibleWinners(List<Copy> required, long answerTimeMs) {
    Set<Variant> variants = EnumSet.noneOf(Variant.class);
    for (Copy copy : copies) {
      if (copy.attempt.getEarliestSentTimeMs() <= answerTimeMs
          && required.stream().noneMatch(other -> other.displaces(copy))) {
        variants.add(copy.variant);
      }
    }
    return variants;
  }

  Set<Variant> getSentVariants() {
    Set<Variant> variants = EnumSet.noneOf(Variant.class);
    copies.forEach(copy -> variants.add(copy.variant));
    return variants;
  }

  /**
   * Returns whether timeMs is between the first request and the first acknowledgement of variant.
   */
  boolean mayBeFirstSavedAt(Variant variant, long timeMs) {
    List<Attempt> attempts =
        copies.stream().filter(copy -> copy.variant == variant).map(Copy::attempt).toList();
    return attempts.stream()
            .anyMatch(attempt -> attempt.sentTimeMs <= timeMs + attempt.maxClockOffsetMs)
        && attempts.stream()
            .allMatch(attempt -> timeMs - attempt.maxClockOffsetMs <= attempt.acknowledgedTimeMs);
  }

  /** Returns the variants that were sent but never acknowledged. */
  Set<Variant> findUnacknowledgedVariants() {
    Set<Variant> variants = getSentVariants();
    copies.stream()
        .filter(copy -> copy.attempt.acknowledgedTimeMs != Long.MAX_VALUE)
        .forEach(copy -> variants.remove(copy.variant));
    return variants;
  }

  Sums getOriginalSums() {
    if (originalSums == null) {
      Sums sums = Sums.ZERO;
      for (int offset = 0; offset < block.sliceSize(); offset++) {
        sums =
            sums.plus(Sums.ofEvent(block, index * block.sliceSize() + offset, Variant.ORIGINAL, 0));
      }
      originalSums = sums;
    }
    return originalSums;
  }
}
