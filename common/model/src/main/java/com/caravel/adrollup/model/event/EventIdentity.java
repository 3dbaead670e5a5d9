package com.caravel.adrollup.model.event;

/** The fields that identify an event. Each identity counts once, however many copies arrive. */
public record EventIdentity(long advertiser, EventType type, long eventTimeMs, String eventId) {}
