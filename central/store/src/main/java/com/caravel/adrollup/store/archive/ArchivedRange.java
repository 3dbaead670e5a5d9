package com.caravel.adrollup.store.archive;

import com.caravel.adrollup.store.ArchiveId;
import java.util.List;

/** The stored form of the {@link ArchivedFile} of a segment that release 0.1.0 has archived. */
public record ArchivedRange(ArchiveId id, long sizeBytes, List<Integer> pageChecksums) {}
