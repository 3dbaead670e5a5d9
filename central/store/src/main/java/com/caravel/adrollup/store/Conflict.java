package com.caravel.adrollup.store;

import com.caravel.adrollup.model.event.Event;

/** The best body of one identity and revision, and a different one. */
public record Conflict(Event winner, Event loser) {}
