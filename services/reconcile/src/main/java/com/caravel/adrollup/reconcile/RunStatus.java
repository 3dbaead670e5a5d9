package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.query.result.Timestamp;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The progress or outcome of one reconciliation run. Its JSON form is that of the API.
 *
 * @param progress the share of the replicas' work that is done, which follows the log audit
 * @param differences the first 1,000 of differenceCount; the coordinator logs all of them
 * @param repaired whether a further pass, after the repairs, found no difference
 * @param errors why parts of the run could not be done
 */
public record RunStatus(
    String id,
    String coordinator,
    Timestamp startedAt,
    @Nullable Timestamp finishedAt,
    Timestamp updatedAt,
    double progress,
    long logEventCount,
    long rowCount,
    long differenceCount,
    List<Difference> differences,
    boolean repaired,
    List<String> errors) {}
