package com.caravel.adrollup.model.topology;

import com.caravel.adrollup.model.coverage.Coverage;
import org.jspecify.annotations.Nullable;

/**
 * An operator's declaration that saved batches cannot be recovered. Every later answer lists it.
 *
 * @param ranges the lost batches that the central site knew of
 * @param wholeGroup whether the group was removed, with any batches that no mirror had seen
 * @param watermarkMs the group's watermark at the declaration, or null if it had none; every event
 *     that the group acknowledged earlier is counted
 */
public record DataLoss(
    String site,
    String group,
    Coverage ranges,
    boolean wholeGroup,
    @Nullable Long watermarkMs,
    long declaredAtMs,
    String reason) {}
