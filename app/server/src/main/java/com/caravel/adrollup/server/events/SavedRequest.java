package com.caravel.adrollup.server.events;

import com.caravel.adrollup.ingest.IngestResult;

/** A request whose accepted events are saved, and a log position that includes them. */
record SavedRequest(IngestResult result, String position) {}
