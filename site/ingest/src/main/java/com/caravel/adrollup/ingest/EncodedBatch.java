package com.caravel.adrollup.ingest;

import com.caravel.adrollup.model.batch.BatchCodec;
import java.nio.ByteBuffer;

/** Valid events in the format of {@link BatchCodec}, ready to append to a site log. */
public record EncodedBatch(ByteBuffer bytes, int eventCount) {}
