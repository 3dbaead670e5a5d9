package com.caravel.adrollup.ingest;

/** The reason for rejecting one record: a stable code, and a detail that names field and value. */
record Rejection(String code, String detail) {}
